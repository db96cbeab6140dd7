#include "controller/recovery/testimony.h"

#include <algorithm>
#include <optional>
#include <tuple>

#include "common/base/codec.h"
#include "controller/policy/evidence.h"
#include "controller/state/seal.h"

namespace tercet::controller {
namespace {

using Holdings = std::map<HostId, ReplicaOnDisk>;
using Seals = std::set<HostId>;  // The hosts whose replica configs bear true ones.

// An old copy of etcd hands out high epochs for a lineage that has been left behind.
auto age_of(const ReplicaConfig& config) {
  return std::tuple(config.lineage.forced_recoveries, config.lineage.swaps, config.epoch,
                    config.version);
}

bool are_seats_of(const GuestSpec& spec, const std::vector<HostId>& seats) {
  return spec.timing.can_have_seats(seats.size()) &&
         std::set(seats.begin(), seats.end()).size() == seats.size();
}

// What no upgrade changes.
auto identity_of(const GuestSpec& spec) {
  return std::tie(spec.name, spec.tenant, spec.host_name, spec.seed, spec.born);
}

// Without a seal, settings are only as new as the second newest disk that has them.
std::optional<ReplicaConfig> newest_attested(const Holdings& holdings, const Seals& seals) {
  std::map<Bytes, std::vector<const ReplicaConfig*>> by_spec;
  const ReplicaConfig* newest = nullptr;
  const auto consider = [&](const ReplicaConfig* config) {
    if (!newest || age_of(*config) > age_of(*newest)) newest = config;
  };
  for (const auto& [host, holding] : holdings) {
    by_spec[encode(holding.config.spec)].push_back(&holding.config);
    if (seals.contains(host)) consider(&holding.config);
  }
  for (auto& [spec, configs] : by_spec) {
    std::ranges::sort(configs, std::greater(), [](const auto* each) { return age_of(*each); });
    if (configs.size() > 1) consider(configs[1]);
  }
  return newest ? std::optional(*newest) : std::nullopt;
}

std::vector<KnownToken> attested_tokens(const Holdings& holdings, const Seals& seals) {
  const ReplicaConfig* newest = nullptr;
  for (const auto& [host, holding] : holdings) {
    const std::vector<KnownToken> tokens = tokens_in(holding.config);
    const auto agrees = [&](const auto& other) { return tokens_in(other.second.config) == tokens; };
    const bool is_attested = seals.contains(host) || std::ranges::count_if(holdings, agrees) > 1;
    if (!tokens.empty() && is_attested && (!newest || age_of(holding.config) > age_of(*newest)))
      newest = &holding.config;
  }
  return newest ? tokens_in(*newest) : std::vector<KnownToken>{};
}

bool is_disputed(const ReplicaConfig& config, const Holdings& holdings) {
  return std::ranges::any_of(holdings, [&](const auto& item) {
    const ReplicaConfig& other = item.second.config;
    return age_of(other) > age_of(config) && encode(other.spec) != encode(config.spec);
  });
}

bool is_a_possible_change(const GuestSpec& spec, const SwapNotice& notice) {
  if (std::ranges::count(notice.seats, notice.learner) > 0) return false;
  std::vector<HostId> after = notice.seats;
  if (notice.leaver != HostId{} && std::erase(after, notice.leaver) == 0) return false;
  if (notice.learner != HostId{}) after.push_back(notice.learner);
  return are_seats_of(spec, after);
}

// No seal covers a notice or a log's end. Numbers near their largest would leave none for later.
bool is_plausible(const ReplicaOnDisk& holding) {
  const ReplicaConfig& config = holding.config;
  const auto is_near = [](uint64_t number, uint64_t sealed) {
    return number <= sealed || number - sealed < kLeap;
  };
  if (!are_seats_of(config.spec, config.seats)) return false;
  if (!is_near(holding.last_epoch.value, config.epoch.value)) return false;
  const std::optional<SwapNotice>& notice = holding.notice;
  return !notice ||
         (is_near(notice->epoch.value, config.epoch.value) &&
          is_near(notice->version, config.version) && are_seats_of(config.spec, notice->seats) &&
          is_a_possible_change(config.spec, *notice));
}

// A former seat that missed its tombstone takes any replica config of an old copy of etcd, and then
// has the highest epoch. That says nothing of the guest unless it has logged something since.
void put_former_seats_in_their_place(Holdings& holdings) {
  const ReplicaConfig latest = std::ranges::max_element(holdings, {}, [](const auto& item) {
                                 return age_of(item.second.config);
                               })->second.config;
  for (auto& [host, holding] : holdings) {
    ReplicaConfig& config = holding.config;
    const bool is_former = config.lineage != latest.lineage &&
                           latest.lineage.continues(config.lineage) &&
                           std::ranges::count(latest.seats, host) == 0;
    const bool seems_later =
        std::pair(config.epoch, config.version) >= std::pair(latest.epoch, latest.version);
    if (!is_former || !seems_later || holding.last_epoch > latest.epoch) continue;
    config.epoch = holding.last_epoch;
    config.version = 0;
    holding.notice.reset();
  }
}

}  // namespace

VerifiedClaims weigh_claims(ByteView seal_key, Holdings claims) {
  Seals seals;
  for (const auto& [host, claim] : claims) {
    if (is_wholly_sealed(seal_key, host, claim.config)) seals.insert(host);
  }

  VerifiedClaims testimony{.holdings = claims};
  const auto discredit_unless = [&](const auto& holds) {
    std::erase_if(testimony.holdings, [&](const auto& item) {
      return !holds(item.first, item.second) && testimony.discredited.insert(item.first).second;
    });
  };
  discredit_unless([&](const HostId& host, const ReplicaOnDisk&) {
    return seals.empty() || seals.contains(host);
  });
  const std::optional<ReplicaConfig> believed = newest_attested(testimony.holdings, seals);
  discredit_unless([&](const HostId&, const ReplicaOnDisk& holding) {
    return !believed || identity_of(holding.config.spec) == identity_of(believed->spec);
  });
  const bool is_proven = believed && !is_disputed(*believed, testimony.holdings);
  if (believed) {
    for (auto& [host, holding] : testimony.holdings) holding.config.spec = believed->spec;
  }
  discredit_unless(
      [](const HostId&, const ReplicaOnDisk& holding) { return is_plausible(holding); });
  if (testimony.holdings.empty()) return {.holdings = std::move(claims)};
  testimony.is_proven = is_proven;
  testimony.tokens = attested_tokens(testimony.holdings, seals);
  put_former_seats_in_their_place(testimony.holdings);
  return testimony;
}

}  // namespace tercet::controller
