#include "controller/commands/spec_check.h"

#include "cluster/membership/record_checks.h"
#include "common/base/codec.h"
#include "common/base/format_rules.h"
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

Result<> check_fits_format(const GuestSpec& spec, Format format) {
  if (spec.key_headers.value && !format_rules::identifies_callers(format)) {
    return fail(
        "--key-scope, and a change of the headers that are compared, need format {}, and this "
        "cluster still uses {}: finish its upgrade first",
        number_of(format_rules::identifies_callers.first), number_of(format));
  }
  if (spec.asks_for_four_replicas.value && !format_rules::has_fourth_seats(format)) {
    return fail(
        "--replicas needs format {}, and this cluster still uses {}: finish its upgrade first",
        number_of(format_rules::has_fourth_seats.first), number_of(format));
  }
  if (ReplicaMemory(spec).cold_pages > 0 && !format_rules::has_cold_pages(format)) {
    return fail(
        "a --data-mib of over {}, or a --key-history of over {}, needs format {}, and this cluster "
        "still uses {}: finish its upgrade first",
        kMaxDataMibInMemory, kMaxKeyHistoryInMemory, number_of(format_rules::has_cold_pages.first),
        number_of(format));
  }
  if (spec.machine_code.value && !format_rules::places_by_engine(format)) {
    return fail(
        "--machine-code needs format {}, and this cluster still uses {}: finish its upgrade first",
        number_of(format_rules::places_by_engine.first), number_of(format));
  }
  const auto is_new_kind = [](ByteView origin) {
    return origin.find('*') != ByteView::npos || sibling_in(origin);
  };
  if (!format_rules::has_partner_settings(format) &&
      (spec.calls.value != CallSettings{} || !spec.secrets.value.empty() ||
       std::ranges::any_of(spec.allowed_calls, is_new_kind))) {
    return fail(
        "certificates, classes of origins, calls between guests, --open-calls and --reply-timeout "
        "need format {}, and this cluster still uses {}: finish its upgrade first",
        number_of(format_rules::has_partner_settings.first), number_of(format));
  }
  if (spec.idempotent_origins.value.empty() || format_rules::has_idempotent_origins(format))
    return {};
  return fail(
      "--idempotent-origin needs format {}, and this cluster still uses {}: finish its upgrade "
      "first",
      number_of(format_rules::has_idempotent_origins.first), number_of(format));
}

}  // namespace tercet::controller
