#include "guest/lifecycle/time_zone.h"

#include <algorithm>
#include <array>

#include "guest/binary/definition.h"

namespace tercet::replica {
namespace {

// Each library that gives a local time has the name of its only zone among its data. No optimiser
// drops that, as it does the names of functions.
constexpr std::string_view kSignOfLocalTime = "UTC";
// So begin the messages of sdk/tercet.h and sdk/go, which follow TZ or say that they do not.
constexpr std::string_view kSignOfHeedingTz = "tercet: local time";
constexpr std::string_view kTenantsWord = "TERCET_READS_TZ=1";

bool names_another_zone(std::string_view variable) {
  constexpr std::array<std::string_view, 6> kUtc = {"TZ=",        "TZ=UTC", "TZ=UTC0",
                                                    "TZ=Etc/UTC", "TZ=GMT", "TZ=GMT0"};
  return variable.starts_with("TZ=") && std::ranges::count(kUtc, variable) == 0;
}

bool has_in_its_data(const wasm::Module& module, std::string_view text) {
  return std::ranges::any_of(
      module.definition().data_segments,
      [&](const wasm::DataSegment& segment) { return segment.bytes.find(text) != Bytes::npos; });
}

}  // namespace

Result<> check_time_zone(const wasm::Module& module, const std::vector<std::string>& env) {
  if (std::ranges::none_of(env, names_another_zone) || std::ranges::count(env, kTenantsWord) > 0 ||
      !has_in_its_data(module, kSignOfLocalTime) || has_in_its_data(module, kSignOfHeedingTz)) {
    return {};
  }
  return fail(
      "TZ names a time zone, but this module's library gives UTC as the local time. Unset TZ. Or "
      "set {} too, if the program reads TZ itself or uses no local time",
      kTenantsWord);
}

}  // namespace tercet::replica
