#include "sim/describe.h"

#include <cxxabi.h>

#include <cstdlib>
#include <memory>
#include <typeinfo>

#include "common/base/codec.h"
#include "protocol/core/frame.h"

namespace tercet::sim {
namespace {

std::string short_name(const std::type_info& type) {
  const std::unique_ptr<char, decltype(&std::free)> name(
      abi::__cxa_demangle(type.name(), nullptr, nullptr, nullptr), std::free);
  const std::string_view full = name.get();
  return std::string(full.substr(full.rfind(':') + 1));
}

// Whatever common/base/codec.h can encode.
template <class T>
std::string show(const T& value) {
  if constexpr (requires { T::kFormat; }) {
    return show(value.value);
  } else if constexpr (
      requires { value.value.size(); } || requires { value.value + 1; }) {
    return fmt::format("{}", value.value);
  } else if constexpr (std::is_enum_v<T>) {
    return std::to_string(static_cast<int>(value));
  } else if constexpr (std::is_integral_v<T>) {
    return std::to_string(value);
  } else if constexpr (std::is_same_v<T, Duration>) {
    return fmt::format("{}ms", to_milliseconds(value));
  } else if constexpr (requires { value.time_since_epoch(); }) {
    return show(value.time_since_epoch());
  } else if constexpr (std::is_same_v<T, std::string>) {
    return value.size() < 200 ? value : fmt::format("<{} bytes>", value.size());
  } else if constexpr (requires { value.has_value(); }) {
    return value ? show(*value) : "-";
  } else if constexpr (requires { value.valueless_by_exception(); }) {
    return std::visit([](const auto& one) { return short_name(typeid(one)) + show(one); }, value);
  } else if constexpr (HasFields<T>) {
    std::string text;
    std::string_view names = T::kFieldNames;
    const auto add = [&](const auto& field) {
      const size_t end = std::min(names.find(','), names.size());
      text += fmt::format("{}={}", names.substr(0, end), show(field));
      names.remove_prefix(std::min(end + 1, names.size()));
    };
    std::apply([&](const auto&... field) { (add(field), ...); }, value.fields());
    return "{" + text + "}";
  } else if constexpr (requires { value.capacity(); }) {
    std::string text;
    for (const auto& item : value) text += (text.empty() ? "" : " ") + show(item);
    return "[" + text + "]";
  } else {
    return fmt::format("<{} bytes>", value.size());
  }
}

}  // namespace

std::string describe(const trace::Event& event) { return show(event); }
std::string describe(const Assignment& assignment) { return show(assignment); }
std::string describe(const GuestReport& report) { return show(report); }

std::vector<std::string> describe_frame(ByteView frame, bool from_gateway) {
  using namespace protocol;
  std::vector<std::string> lines;
  const auto opened = open_frame(SharedBytes(Bytes(frame)));
  if (!opened) return lines;
  const auto add = [&](const auto& one) {
    lines.push_back(fmt::format("guest {} session {}.{} {}", one.guest, one.session.epoch,
                                one.session.number, show(one.message)));
  };
  std::ignore = from_gateway ? read_messages<ToFollower>(opened->second, add)
                             : read_messages<ToSequencer>(opened->second, add);
  return lines;
}

}  // namespace tercet::sim
