#include "controller/commands/spec_check.h"

#include "cluster/membership/record_checks.h"
#include "common/base/codec.h"
#include "common/exchange/siblings.h"
#include "common/model/caller_identity.h"
#include "common/spec/replica_memory.h"
#include "controller/commands/host_name.h"

namespace tercet::controller {
namespace {

// A spec is written five times in one transaction, and during an upgrade it holds three revisions.
constexpr size_t kMaxSettingsSize = 24 << 10;

// Only what a tenant can make long. What the cluster adds grows with a restore, and must not count.
size_t size_of_settings(const GuestSpec& spec) {
  return encode(spec.env, spec.secrets.value, spec.allowed_calls, spec.idempotent_origins.value,
                spec.calls.value.public_only, spec.data_path, key_headers_of(spec))
      .size();
}

}  // namespace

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
  if (size_of_settings(spec) > kMaxSettingsSize) {
    return fail(
        "its settings take more than {} KiB: shorten --env, or give fewer secrets or certificates",
        kMaxSettingsSize >> 10);
  }
  return {};
}

}  // namespace tercet::controller
