#include "common/spec/spec.h"

#include <algorithm>
#include <set>
#include <tuple>

#include "common/base/format_rules.h"
#include "common/base/hash.h"

namespace tercet {
namespace {

// Beyond those of the last upgrade.
constexpr size_t kOlderOrigins = 64;

// In the order of a Revision's fields.
template <class Spec>
auto revisable_fields(Spec& spec) {
  return std::tie(spec.format, spec.revision, spec.module, spec.program_size, spec.env, spec.mips,
                  spec.memory_mib, spec.data_mib, spec.rate_limit, spec.bandwidth_mib,
                  spec.key_limit, spec.key_history, spec.key_lifetime, spec.key_headers,
                  spec.allowed_calls, spec.caller_token_hash, spec.restart_on_crash, spec.listen,
                  spec.asks_for_four_replicas, spec.idempotent_origins, spec.encrypted_env,
                  spec.calls, spec.secrets, spec.encrypted_secrets);
}

}  // namespace

uint64_t last_ended_upgrade(const GuestSpec& spec) {
  uint64_t last = spec.revision;
  for (const RetiredModule& retired : spec.retired) last = std::max(last, retired.by_upgrade);
  return last;
}

void note_ended_upgrade(GuestSpec& spec, uint64_t number) {
  if (last_ended_upgrade(spec) >= number) return;
  std::erase_if(spec.retired, [&](const RetiredModule& old) { return old.module == spec.module; });
  spec.retired.push_back({spec.module, number});
}

bool knows_upgrades_of(const GuestSpec& spec, const GuestSpec& other) {
  const uint64_t ended = last_ended_upgrade(spec);
  if (ended < last_ended_upgrade(other)) return false;
  return !other.upgrade || other.upgrade->to.number <= ended ||
         (spec.upgrade && spec.upgrade->is_same_order_as(*other.upgrade));
}

std::string instance_of(const GuestSpec& spec) {
  return to_hex(sha256(fmt::format("instance {} {}", spec.id.value, spec.seed)).substr(0, 8));
}

bool has_raised_limits(const GuestSpec& spec) {
  static const GuestSpec usual;
  return spec.timing.seats() == kSeats &&
         (spec.memory_mib > usual.memory_mib || spec.data_mib > usual.data_mib ||
          spec.key_limit > usual.key_limit || spec.key_history > usual.key_history);
}

std::vector<std::string> modules_of(const GuestSpec& spec) {
  std::vector<std::string> modules{spec.module};
  if (spec.upgrade) modules.push_back(spec.upgrade->to.module);
  for (const RetiredModule& retired : spec.retired) {
    if (retired.module != spec.module) modules.push_back(retired.module);
  }
  return modules;
}

std::vector<std::string> caller_token_hashes(const GuestSpec& spec) {
  const std::string& both = spec.caller_token_hash;
  if (both.empty()) return {};
  const size_t comma = both.find(',');
  if (comma == std::string::npos) return {both};
  return {both.substr(0, comma), both.substr(comma + 1)};
}

Revision revision_of(const GuestSpec& spec) {
  Revision revision;
  revision.fields() = revisable_fields(spec);
  return revision;
}

GuestSpec revised(GuestSpec spec, const Revision& revision) {
  revisable_fields(spec) = revision.fields();
  return spec;
}

GuestSpec upgraded(const GuestSpec& spec, const Revision& revision, VirtualTime at) {
  GuestSpec next = revised(spec, revision);
  if (!format_rules::keeps_former_origins(revision.format)) return next;
  if (next.idempotent_origins != spec.idempotent_origins) next.idempotent_since = {at};
  std::vector<FormerOrigin>& former = next.former_calls.value;
  if (former.size() > kOlderOrigins) former.resize(kOlderOrigins);
  const std::set<ByteView> kept(next.allowed_calls.begin(), next.allowed_calls.end());
  const std::vector<std::string>& listed = spec.calls.value.public_only;
  const std::set<ByteView> public_only(listed.begin(), listed.end());
  std::vector<FormerOrigin> dropped;
  for (const std::string& origin : spec.allowed_calls) {
    if (!kept.contains(origin)) dropped.push_back({origin, at, {public_only.contains(origin)}});
  }
  former.insert(former.begin(), dropped.rbegin(), dropped.rend());
  return next;
}

}  // namespace tercet
