#include "controller/commands/spec_check.h"

#include "cluster/membership/record_checks.h"
#include "controller/commands/host_name.h"
#include "controller/state/spec_size.h"

namespace tercet::controller {

Result<> check_spec(const GuestSpec& spec) {
  TERCET_TRY(cluster::check_name("guest", spec.name));
  if (!spec.tenant.empty()) TERCET_TRY(cluster::check_name("tenant", spec.tenant));
  if (!spec.host_name.empty()) TERCET_TRY(check_host_name(spec.host_name));
  TERCET_TRY(cluster::check_runnable(spec));
  if (spec.asks_for_four_replicas.value && !spec.timing.can_have_seats(kMostSeats))
    return fail("--timing none runs a single copy, so it takes no --replicas");
  for (const std::string& setting : spec.env) {
    const size_t equals = setting.find('=');
    if (equals == 0 || equals == std::string::npos || setting.find('\0') != std::string::npos) {
      return fail("--env takes KEY=VALUE, and \"{:.40}\" is not of that form", setting);
    }
  }
  TERCET_TRY(check_size_of_settings(spec));
  return check_size_of_spec(spec);
}

}  // namespace tercet::controller
