#include "controller/commands/shard_checks.h"

#include <algorithm>

#include "common/exchange/header_lines.h"
#include "common/model/caller_identity.h"
#include "common/model/shard_choice.h"

namespace tercet::controller {

Result<> check_shard(const GuestSpec& spec) {
  constexpr size_t kLongestSalt = 64;
  if (!spec.shard.value) return {};
  const Shard& shard = *spec.shard.value;
  if (shard.count < 1 || shard.count > Shard::kMost)
    return fail("--shards must be from 1 to {}", Shard::kMost);
  if (shard.number >= shard.count || spec.name != Shard::name_of(shard.service, shard.number) ||
      shard.salt.empty() || shard.salt.size() > kLongestSalt)
    return fail("a shard is named SERVICE.NUMBER, and has a salt of 1 to {} bytes", kLongestSalt);
  const std::vector<std::string> headers = key_headers_of(spec).scope;
  if (headers.empty()) return fail("--shards needs --shard-by");
  if (std::ranges::any_of(headers, [](ByteView name) {
        return header_lines::is_named(name, "authorization") ||
               header_lines::is_named(name, "cookie");
      }))
    return fail("--shard-by cannot name a credential: a caller's data must outlast its token");
  return {};
}

Outcome<> check_fits_services(const GuestSpec& spec, const Guest* replaced,
                              const ClusterState& state, const HeldNames* held) {
  const auto with_guest = [&](const auto& each) {
    return &each.second != replaced && clash_over_a_service(spec, each.second.record.spec);
  };
  const auto with_quarantined = [&](const auto& each) {
    return clash_over_a_service(spec, each.second.spec);
  };
  const std::string& name = spec.shard.value ? spec.shard.value->service : spec.name;
  if (std::ranges::any_of(state.guests(), with_guest) ||
      std::ranges::any_of(state.quarantined(), with_quarantined)) {
    return refuse(Refusal::Kind::kConflict,
                  "another guest or service has the name {}, or that of one of its shards: stop "
                  "that, or choose another name",
                  name);
  }
  // A service's first shard is the last to be stopped.
  if (held && (held->is_held_from(name, spec.tenant) ||
               held->is_held_from(Shard::name_of(name, 0), spec.tenant)))
    return refuse(Refusal::Kind::kConflict, "that name is taken: choose another");
  return {};
}

}  // namespace tercet::controller
