// JSON for any struct with TERCET_FIELDS, by the fields' names.
//
// Unknown members are ignored and missing ones keep their defaults, so either side may be newer.
// The JSON library is slow to compile, so it stays behind the small tree type below.
#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <variant>
#include <vector>

#include "common/base/codec.h"
#include "common/base/ids.h"
#include "common/base/result.h"

namespace tercet::json {

struct Value;
using Array = std::vector<Value>;
using Object = std::vector<std::pair<std::string, Value>>;

struct Value {
  std::variant<std::monostate, bool, int64_t, uint64_t, double, std::string, Array, Object> held;

  // Null unless this is an object with that member.
  const Value* find(std::string_view name) const;
};

Result<Value> parse_value(std::string_view text);
// Bytes that are not UTF-8 become U+FFFD.
std::string print_value(const Value& value, bool indented);

namespace detail {

// Takes the first name off a list of TERCET_FIELDS.
std::string_view take_name(std::string_view& names);

template <class T, template <class...> class Template>
constexpr bool kIs = false;
template <template <class...> class Template, class... Arguments>
constexpr bool kIs<Template<Arguments...>, Template> = true;

}  // namespace detail

// Durations and times are nanoseconds; enumerations are their numbers.
template <class T>
Value to_value(const T& from) {
  if constexpr (std::same_as<T, Value>) {
    return from;
  } else if constexpr (std::same_as<T, bool> || std::same_as<T, double> ||
                       std::same_as<T, std::string>) {
    return {from};
  } else if constexpr (std::signed_integral<T>) {
    return {int64_t{from}};
  } else if constexpr (std::unsigned_integral<T> || Enumeration<T>) {
    return {static_cast<uint64_t>(from)};
  } else if constexpr (detail::kIs<T, std::chrono::duration>) {
    return to_value(from.count());
  } else if constexpr (detail::kIs<T, std::chrono::time_point>) {
    return to_value(from.time_since_epoch());
  } else if constexpr (detail::kIs<T, Id>) {
    return to_value(from.value);
  } else if constexpr (detail::kIs<T, std::optional>) {
    return from ? to_value(*from) : Value{};
  } else if constexpr (detail::kIs<T, std::vector>) {
    Array array;
    for (const auto& item : from) array.push_back(to_value(item));
    return {std::move(array)};
  } else if constexpr (detail::kIs<T, std::map>) {
    Object object;
    for (const auto& [name, item] : from) object.emplace_back(name, to_value(item));
    return {std::move(object)};
  } else {
    Object object;
    std::string_view names = T::kFieldNames;
    std::apply(
        [&](const auto&... field) {
          (object.emplace_back(detail::take_name(names), to_value(field)), ...);
        },
        from.fields());
    return {std::move(object)};
  }
}

template <class T>
Result<> from_value(const Value& from, T& into) {
  const auto* negative = std::get_if<int64_t>(&from.held);
  const auto* natural = std::get_if<uint64_t>(&from.held);
  if constexpr (std::same_as<T, Value>) {
    into = from;
  } else if constexpr (std::same_as<T, bool> || std::same_as<T, std::string>) {
    const T* held = std::get_if<T>(&from.held);
    if (!held) return fail("expected {}", std::same_as<T, bool> ? "true or false" : "a string");
    into = *held;
  } else if constexpr (std::same_as<T, double>) {
    const auto* real = std::get_if<double>(&from.held);
    if (!real && !negative && !natural) return fail("expected a number");
    into = real ? *real : negative ? static_cast<double>(*negative) : static_cast<double>(*natural);
  } else if constexpr (std::integral<T>) {
    if (!(negative && std::in_range<T>(*negative)) && !(natural && std::in_range<T>(*natural))) {
      return fail("expected a whole number from {} to {}", std::numeric_limits<T>::min(),
                  std::numeric_limits<T>::max());
    }
    into = negative ? static_cast<T>(*negative) : static_cast<T>(*natural);
  } else if constexpr (Enumeration<T>) {
    std::underlying_type_t<T> number{};
    TERCET_TRY(from_value(from, number));
    if (std::same_as<T, Format> && !is_readable_format(number)) {
      return fail("format {} is not one that this release knows", number);
    }
    into = static_cast<T>(number);
  } else if constexpr (detail::kIs<T, std::chrono::duration> ||
                       detail::kIs<T, std::chrono::time_point>) {
    typename T::rep count{};
    TERCET_TRY(from_value(from, count));
    into = T(std::chrono::duration<typename T::rep, typename T::period>(count));
  } else if constexpr (detail::kIs<T, Id>) {
    return from_value(from, into.value);
  } else if constexpr (detail::kIs<T, std::optional>) {
    into.reset();
    if (from.held.index() != 0) return from_value(from, into.emplace());
  } else if constexpr (detail::kIs<T, std::vector>) {
    const auto* array = std::get_if<Array>(&from.held);
    if (!array) return fail("expected an array");
    into.clear();
    for (const Value& item : *array) TERCET_TRY(from_value(item, into.emplace_back()));
  } else {
    if (!std::holds_alternative<Object>(from.held)) return fail("expected an object");
    Result<> outcome;
    std::string_view names = T::kFieldNames;
    const auto read = [&](auto& field) {
      const std::string_view name = detail::take_name(names);
      const Value* member = from.find(name);
      if (!member || !outcome) return;
      if (auto done = from_value(*member, field); !done) {
        outcome = fail("{}: {}", name, done.error().message);
      }
    };
    std::apply([&](auto&... field) { (read(field), ...); }, into.fields());
    return outcome;
  }
  return {};
}

template <class T>
std::string print(const T& value) {
  return print_value(to_value(value), false);
}

template <class T>
std::string print_indented(const T& value) {
  return print_value(to_value(value), true);
}

template <class T>
Result<T> parse(std::string_view text) {
  const Result<Value> value = parse_value(text);
  TERCET_TRY(value);
  T result{};
  TERCET_TRY(from_value(*value, result));
  return result;
}

}  // namespace tercet::json
