#include "controller/core/spec_check.h"

#include "cluster/membership/records.h"
#include "common/base/codec.h"
#include "controller/core/host_name.h"

namespace tercet::controller {
namespace {

// A spec is written five times in one transaction, and during an upgrade it holds three revisions.
constexpr size_t kMaxSpecSize = 24 << 10;
// Well inside the bound on the gap between replicas.
constexpr Duration kMaxTiming = 500ms;

}  // namespace

Result<> check_timing(const Timing& timing) {
  const auto check = [](const char* name, Duration duration, Duration least,
                        Duration most = kMaxTiming) -> Result<> {
    if (duration >= least && duration <= most) return {};
    return fail("the {} must be from {} to {} ms", name, to_milliseconds(least),
                to_milliseconds(most));
  };
  TERCET_TRY(check("tick", timing.tick, 1ms));
  if (timing.tick % 1ms != 0ns) return fail("the tick must be whole milliseconds");
  TERCET_TRY(check("delay", timing.delay, 0ns));
  if (timing.deadline < 1ms || timing.deadline > 4 * kMaxTiming) {
    return fail("the deadline must be from 1 to {} ms", to_milliseconds(4 * kMaxTiming));
  }
  if (timing.slip_burst > 100'000) return fail("the burst of slips must be at most 100,000");
  if (timing.slip_refill < 1s || timing.slip_refill > 24h) {
    return fail("the refill of slips must be from a second to a day");
  }
  return check("grace", timing.grace, 0ns, 2 * kMaxTiming);  // Offers need two ticks of it.
}

Result<> check_spec(const GuestSpec& spec) {
  TERCET_TRY(cluster::check_name("guest", spec.name));
  if (!spec.tenant.empty()) TERCET_TRY(cluster::check_name("tenant", spec.tenant));
  if (!spec.host_name.empty()) TERCET_TRY(check_host_name(spec.host_name));
  TERCET_TRY(check_timing(spec.timing));
  for (const std::string& setting : spec.env) {
    const size_t equals = setting.find('=');
    if (equals == 0 || equals == std::string::npos || setting.find('\0') != std::string::npos) {
      return fail("--env takes KEY=VALUE, and \"{:.40}\" is not of that form", setting);
    }
  }
  if (spec.mips == 0 || spec.memory_mib == 0 || spec.rate_limit == 0 || spec.bandwidth_mib == 0) {
    return fail("--mips, --memory-mib, --rate-limit and --bandwidth-mib must each be at least 1");
  }
  if (encode(spec).size() > kMaxSpecSize) {
    return fail("its settings take more than {} KiB: shorten --env", kMaxSpecSize >> 10);
  }
  return {};
}

}  // namespace tercet::controller
