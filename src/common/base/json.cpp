#include "common/base/json.h"

#include <simdjson.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "common/base/overloaded.h"

namespace tercet::json {
namespace {

// Our own conversions recurse, so hostile text must not choose how deeply.
constexpr size_t kMaxDepth = 32;
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

auto too_deep() { return fail("JSON is nested more than {} deep", kMaxDepth); }

Result<> convert(simdjson::dom::element from, Value& into, size_t depth) {
  if (simdjson::dom::array items; !from.get(items)) {
    if (depth == kMaxDepth) return too_deep();
    Array& array = into.held.emplace<Array>();
    for (const auto item : items) TERCET_TRY(convert(item, array.emplace_back(), depth + 1));
  } else if (simdjson::dom::object members; !from.get(members)) {
    if (depth == kMaxDepth) return too_deep();
    Object& object = into.held.emplace<Object>();
    object.reserve(members.size());
    for (const auto [name, member] : members)
      TERCET_TRY(convert(member, object.emplace_back(name, Value{}).second, depth + 1));
    std::ranges::sort(object, {}, &Object::value_type::first);
    const auto twin = std::ranges::adjacent_find(object, {}, &Object::value_type::first);
    if (twin != object.end()) return fail("the member \"{}\" is given twice", twin->first);
  } else if (from.is_string()) {
    into.held = std::string(from.get_string().value_unsafe());
  } else if (from.is_bool()) {
    into.held = from.get_bool().value_unsafe();
  } else if (from.is_uint64()) {
    into.held = from.get_uint64().value_unsafe();
  } else if (from.is_int64()) {
    into.held = from.get_int64().value_unsafe();
  } else if (from.is_number()) {
    into.held = from.get_double().value_unsafe();
  }
  return {};
}

// The library's own tree costs several times as much to build as to print. So it is given only what
// takes skill: fractions, and strings that need escapes.
class Printer {
 public:
  explicit Printer(bool indented) : indented_(indented) {}

  void print(const Value& value) {
    std::visit(Overloaded{[&](std::monostate) { text_ += "null"; },
                          [&](bool truth) { text_ += truth ? "true" : "false"; },
                          [&](double real) { text_ += nlohmann::json(real).dump(); },
                          [&](std::integral auto whole) { text_ += std::to_string(whole); },
                          [&](const std::string& string) { print_string(string); },
                          [&](const Array& array) { print_array(array); },
                          [&](const Object& object) { print_object(object); }},
               value.held);
  }

  std::string take() { return std::move(text_); }

 private:
  void print_string(const std::string& string) {
    const auto is_plain = [](char c) { return c >= ' ' && c <= '~' && c != '"' && c != '\\'; };
    if (std::ranges::all_of(string, is_plain)) {
      text_.append(1, '"').append(string).append(1, '"');
    } else {
      text_ +=
          nlohmann::json(string).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
    }
  }

  void print_array(const Array& array) {
    open('[');
    for (const Value& item : array) {
      begin_item();
      print(item);
    }
    close(']');
  }

  // Of two members with one name, the last stands.
  void print_object(const Object& object) {
    open('{');
    for (auto next = object.begin(); next != object.end();) {
      const auto& [name, member] = *next++;
      if (std::ranges::find(next, object.end(), name, &Object::value_type::first) != object.end())
        continue;
      begin_item();
      print_string(name);
      text_ += indented_ ? ": " : ":";
      print(member);
    }
    close('}');
  }

  bool is_just_opened() const { return text_.back() == '[' || text_.back() == '{'; }

  void open(char bracket) {
    text_ += bracket;
    ++depth_;
  }

  void begin_item() {
    if (!is_just_opened()) text_ += ',';
    break_line();
  }

  void close(char bracket) {
    --depth_;
    if (!is_just_opened()) break_line();
    text_ += bracket;
  }

  void break_line() {
    if (indented_) text_.append(1, '\n').append(2 * depth_, ' ');
  }

  const bool indented_;
  size_t depth_ = 0;
  std::string text_;
};

}  // namespace

const Value* Value::find(std::string_view name) const {
  const auto* object = std::get_if<Object>(&held);
  if (!object) return nullptr;
  for (const auto& [key, member] : *object) {
    if (key == name) return &member;
  }
  return nullptr;
}

Result<Value> parse_value(std::string_view text) {
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  if (text.empty()) return fail("not valid JSON");
  simdjson::dom::parser parser;
  simdjson::dom::element root;
  const simdjson::error_code error = parser.parse(text.data(), text.size()).get(root);
  if (error == simdjson::DEPTH_ERROR) return too_deep();
  if (error == simdjson::NUMBER_ERROR) return fail("not valid JSON, or a number is too large");
  if (error != simdjson::SUCCESS) return fail("not valid JSON");
  Value value;
  return convert(root, value, 0).map([&] { return std::move(value); });
}

std::string print_value(const Value& value, bool indented) {
  Printer printer(indented);
  printer.print(value);
  return printer.take();
}

std::string_view detail::take_name(std::string_view& names) {
  const std::string_view name = names.substr(0, names.find(','));
  names.remove_prefix(std::min(names.size(), names.find_first_not_of(", ", name.size())));
  return name;
}

}  // namespace tercet::json
