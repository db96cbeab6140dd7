#include "controller/spec_check.h"

#include "base/codec.h"
#include "cluster/records.h"

namespace tercet::controller {
namespace {

// A spec is written five times in one transaction, and JSON may take six bytes for one.
constexpr size_t kMaxSpecSize = 24 << 10;
// Well inside the bound on the gap between replicas.
constexpr Duration kMaxTiming = 500ms;

}  // namespace

Result<> check_timing(const Timing& timing) {
  const auto is_multiple = [](Duration duration, Duration step) {
    return duration >= 0ns && duration <= kMaxTiming && duration % step == 0ns;
  };
  const double most = to_milliseconds(kMaxTiming);
  if (timing.tick < 1ms || !is_multiple(timing.tick, 1ms)) {
    return fail("the tick must be whole milliseconds, from 1 to {}", most);
  }
  if (!is_multiple(timing.delay, timing.tick)) {
    return fail("the delay must be a multiple of the tick, and at most {} ms", most);
  }
  if (timing.release == ReleaseRule::kScheduled && !is_multiple(timing.hold, timing.tick)) {
    return fail("the hold must be a multiple of the tick, and at most {} ms", most);
  }
  if (!is_multiple(timing.quiet_tick, 1ms)) {
    return fail("the quiet tick must be whole milliseconds, and at most {}", most);
  }
  if (!is_multiple(timing.grace, 1ns)) return fail("the grace must be at most {} ms", most);
  return {};
}

Result<> check_spec(const GuestSpec& spec) {
  TERCET_TRY(cluster::check_name("guest", spec.name));
  if (!spec.tenant.empty()) TERCET_TRY(cluster::check_name("tenant", spec.tenant));
  TERCET_TRY(check_timing(spec.timing));
  for (const std::string& setting : spec.env) {
    const size_t equals = setting.find('=');
    if (equals == 0 || equals == std::string::npos || setting.find('\0') != std::string::npos) {
      return fail("--env takes KEY=VALUE, and \"{:.40}\" is not of that form", setting);
    }
  }
  if (spec.mips == 0 || spec.memory_mib == 0 || spec.rate_limit == 0) {
    return fail("--mips, --memory-mib and --rate-limit must each be at least 1");
  }
  if (encode(spec).size() > kMaxSpecSize) {
    return fail("its settings take more than {} KiB: shorten --env", kMaxSpecSize >> 10);
  }
  return {};
}

}  // namespace tercet::controller
