#include "common/base/json.h"

#include <nlohmann/json.hpp>

#include "common/base/overloaded.h"

namespace tercet::json {
namespace {

using Document = nlohmann::ordered_json;

// Our own conversions recurse, so hostile text must not choose how deeply.
constexpr int kMaxDepth = 32;

Result<Value> from_document(nlohmann::json& document, int depth) {
  if (depth > kMaxDepth) return fail("JSON is nested more than {} deep", kMaxDepth);
  if (document.is_boolean()) return Value{document.get<bool>()};
  if (document.is_number_unsigned()) return Value{document.get<uint64_t>()};
  if (document.is_number_integer()) return Value{document.get<int64_t>()};
  if (document.is_number_float()) return Value{document.get<double>()};
  if (document.is_string()) return Value{std::move(document.get_ref<std::string&>())};
  if (document.is_null()) return Value{};

  Array array;
  Object object;
  for (auto item = document.begin(); item != document.end(); ++item) {
    Result<Value> value = from_document(*item, depth + 1);
    TERCET_TRY(value);
    if (document.is_array()) {
      array.push_back(std::move(*value));
    } else {
      object.emplace_back(item.key(), std::move(*value));
    }
  }
  return document.is_array() ? Value{std::move(array)} : Value{std::move(object)};
}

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
  auto document = nlohmann::json::parse(text, nullptr, /*allow_exceptions=*/false);
  if (document.is_discarded()) return fail("not valid JSON");
  return from_document(document, 0);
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
