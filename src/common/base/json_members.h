// For JSON that people write. A member that is misspelt or misplaced would leave its setting at the
// default, which may be "anyone can call" or "send it again". Records between nodes stay lenient.
#pragma once

#include "common/base/json.h"

namespace tercet::json {

// Fails, with its name, for a member of `given` that `understood` lacks, at any depth.
inline Result<> check_members(const Value& given, const Value& understood) {
  if (const auto* object = std::get_if<Object>(&given.held)) {
    for (const auto& [name, member] : *object) {
      const Value* known = understood.find(name);
      if (!known) return fail("unknown member \"{}\"", name);
      if (const Result<> inner = check_members(member, *known); !inner)
        return fail("{}: {}", name, inner.error().message);
    }
  }
  const auto* items = std::get_if<Array>(&given.held);
  const auto* known_items = std::get_if<Array>(&understood.held);
  for (size_t at = 0; items && known_items && at < std::min(items->size(), known_items->size());
       ++at)
    TERCET_TRY(check_members((*items)[at], (*known_items)[at]));
  return {};
}

// Reads one object into all `parts`. Each of its members must belong to one of them.
template <class... Parts>
Result<> read_strictly(const Value& given, Parts&... parts) {
  Result<> read;
  static_cast<void>(((read = from_value(given, parts)) && ...));
  TERCET_TRY(read);
  Object understood;
  const auto add = [&](Value part) {
    for (auto& member : std::get<Object>(part.held)) understood.push_back(std::move(member));
  };
  (add(to_value(parts)), ...);
  return check_members(given, {std::move(understood)});
}

template <class T>
Result<T> parse_strictly(std::string_view text) {
  const Result<Value> value = parse_value(text);
  TERCET_TRY(value);
  T result{};
  TERCET_TRY(read_strictly(*value, result));
  return result;
}

}  // namespace tercet::json
