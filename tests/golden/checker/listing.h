// Bytes as text that a reviewer can read: hexadecimal on the left, and after a '#' what it means.
#pragma once

#include <string>
#include <typeinfo>

#include "common/base/json.h"
#include "golden/checker/sample.h"

namespace tercet::golden {

// Without its namespaces.
std::string name_of(const std::type_info& type);

class Listing {
 public:
  void heading(const std::string& title);
  // A long run of zeros is written as `00*COUNT`.
  void add_bytes(ByteView bytes, const std::string& meaning);

  // One line for each part of the value's encoding.
  template <class T>
  void add(const std::string& name, const T& value) {
    if constexpr (kIs<T, std::variant>) {
      std::visit(
          [&](const auto& chosen) {
            add_bytes(encode(value.index()), name + " is " + name_of(typeid(chosen)));
            add("", chosen);
          },
          value);
    } else if constexpr (kIs<T, std::vector>) {
      add_bytes(encode(value.size()), fmt::format("{} has {}", name, value.size()));
      for (const auto& item : value) add(name + "[]", item);
    } else if constexpr (kIs<T, std::optional>) {
      add_bytes(encode(value.has_value()), name + (value ? " is set" : " is empty"));
      if (value) add(name, *value);
    } else if constexpr (IsSince<T>) {
      add(fmt::format("{} (since format {})", name, number_of(T::kFormat)), value.value);
    } else if constexpr (kIs<T, Id>) {
      add(name, value.value);
    } else if constexpr (HasFields<T>) {
      std::string_view names = T::kFieldNames;
      const auto next_name = [&] {
        return fmt::format("{}{}{}", name, name.empty() ? "" : ".", json::detail::take_name(names));
      };
      std::apply([&](const auto&... field) { (add(next_name(), field), ...); }, value.fields());
    } else if constexpr (std::same_as<T, SharedBytes>) {
      add(name, value.view());
    } else if constexpr (std::same_as<T, ByteView>) {
      add(name, Bytes(value));
    } else {
      add_bytes(encode(value), name + " = " + json::print_value(json::to_value(value), false));
    }
  }

  const std::string& text() const { return text_; }

 private:
  std::string text_;
};

// The bytes that a golden file lists.
Bytes golden_bytes(const std::string& name);

// What to do about a golden file that differs. `version` names the constant that covers it.
std::string advice(const std::string& version);

// Checks the golden file `name` in both directions. `written` is what today's code writes, and
// `read` lists what today's code reads in such bytes. Returns the file's bytes.
Bytes check_golden(const std::string& name, const std::string& version, const Bytes& written,
                   const std::function<void(const SharedBytes&, Listing&)>& read);

}  // namespace tercet::golden
