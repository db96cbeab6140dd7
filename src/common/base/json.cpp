#include "common/base/json.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "common/base/overloaded.h"

namespace tercet::json {
namespace {

using Document = nlohmann::ordered_json;

// Our own conversions recurse, so hostile text must not choose how deeply.
constexpr size_t kMaxDepth = 32;

// Builds a Value from the parser's events. The library's own tree would hide a repeated member, by
// keeping only the last.
class ValueBuilder final : public nlohmann::json_sax<nlohmann::json> {
 public:
  Result<Value> take() { return std::move(result_); }

  bool null() override { return add({}); }
  bool boolean(bool value) override { return add({value}); }
  bool number_integer(int64_t value) override { return add({value}); }
  bool number_unsigned(uint64_t value) override { return add({value}); }
  bool number_float(double value, const std::string&) override { return add({value}); }
  bool string(std::string& value) override { return add({std::move(value)}); }
  bool binary(binary_t&) override { return false; }
  bool start_array(size_t) override { return open({Array()}); }
  bool end_array() override { return close(); }
  bool start_object(size_t) override { return open({Object()}); }

  bool key(std::string& name) override {
    std::get<Object>(open_.back().held).emplace_back(std::move(name), Value{});
    return true;
  }

  bool end_object() override {
    auto& members = std::get<Object>(open_.back().held);
    std::ranges::sort(members, {}, &Object::value_type::first);
    const auto twin = std::ranges::adjacent_find(members, {}, &Object::value_type::first);
    if (twin == members.end()) return close();
    result_ = fail("the member \"{}\" is given twice", twin->first);
    return false;
  }

  bool parse_error(size_t, const std::string&, const nlohmann::json::exception&) override {
    result_ = fail("not valid JSON");
    return false;
  }

 private:
  bool open(Value container) {
    open_.push_back(std::move(container));
    if (open_.size() <= kMaxDepth) return true;
    result_ = fail("JSON is nested more than {} deep", kMaxDepth);
    return false;
  }

  bool close() {
    Value whole = std::move(open_.back());
    open_.pop_back();
    return add(std::move(whole));
  }

  bool add(Value value) {
    if (open_.empty()) {
      result_ = std::move(value);
    } else if (auto* array = std::get_if<Array>(&open_.back().held)) {
      array->push_back(std::move(value));
    } else {
      std::get<Object>(open_.back().held).back().second = std::move(value);
    }
    return true;
  }

  std::vector<Value> open_;  // The innermost is last.
  Result<Value> result_;
};

Document to_document(const Value& value) {
  return std::visit(Overloaded{
                        [](std::monostate) { return Document(); },
                        [](const Array& array) {
                          Document document = Document::array();
                          for (const Value& item : array) document.push_back(to_document(item));
                          return document;
                        },
                        [](const Object& object) {
                          Document document = Document::object();
                          for (const auto& [name, member] : object)
                            document[name] = to_document(member);
                          return document;
                        },
                        [](const auto& scalar) { return Document(scalar); },
                    },
                    value.held);
}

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
  ValueBuilder builder;
  nlohmann::json::sax_parse(text, &builder);
  return builder.take();
}

std::string print_value(const Value& value, bool indented) {
  return to_document(value).dump(indented ? 2 : -1, ' ', false, Document::error_handler_t::replace);
}

std::string_view detail::take_name(std::string_view& names) {
  const std::string_view name = names.substr(0, names.find(','));
  names.remove_prefix(std::min(names.size(), names.find_first_not_of(", ", name.size())));
  return name;
}

}  // namespace tercet::json
