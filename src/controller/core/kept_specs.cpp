#include "controller/core/kept_specs.h"

#include <algorithm>

#include "cluster/membership/keys.h"
#include "cluster/membership/record_checks.h"
#include "common/base/codec.h"
#include "common/base/probe.h"
#include "controller/core/seal.h"
#include "controller/core/testimony.h"
#include "controller/policy/evidence.h"
#include "controller/policy/timings.h"

namespace tercet::controller {
namespace {

using namespace cluster;

// All of it is hashed on the loop whenever any host has news. It is enough for 50 guests with the
// longest settings.
constexpr size_t kMostBytesOfAHost = 4 << 20;

// An upgrade that was only ordered may well have taken over since.
bool is_later(const GuestSpec& kept, const GuestRecord& record) {
  const GuestSpec& listed = record.spec;
  if (kept.revision != listed.revision) return kept.revision > listed.revision;
  return kept.upgrade && kept.upgrade->to.number > record.upgraded.number &&
         (!listed.upgrade || kept.upgrade->to.number > listed.upgrade->to.number);
}

}  // namespace

KeptSpecs::KeptSpecs(const Context& context, const Mirror& mirror, FailureDetector& detector,
                     ClusterState& state, ModuleStore& modules)
    : context_(context),
      mirror_(mirror),
      detector_(detector),
      state_(state),
      modules_(modules),
      retriever_(context, detector, modules) {}

void KeptSpecs::tick() {
  ask_hosts();
  if (std::exchange(has_news_, false)) weigh();
  retriever_.tick();
  if (context_.loop.now() >= next_retrieval_) retrieve_modules();
}

void KeptSpecs::ask_hosts() {
  const RealTime now = context_.loop.now();
  const auto keeps_nothing = [&](const auto& item) {
    return !mirror_.get(keys::kKept + item.first.value).value;
  };
  has_news_ |= std::erase_if(witnesses_, keeps_nothing) > 0;
  for (const Store::Item& item : mirror_.under(keys::kKept)) {
    const HostId host{item.key.substr(keys::kKept.size())};
    Witness& witness = witnesses_[host];
    const bool is_known = witness.has_answered && witness.reported == item.modified;
    if (is_known || now < witness.asked_at + timings::kKeptQuestionGap) continue;
    if (std::exchange(witness.reported, item.modified) != item.modified) {
      witness.guests.clear();
      const KeptRecord record = context_.read<KeptRecord>(item).value_or(KeptRecord{});
      for (const KeptReplica& replica : record.replicas) {
        if (is_sealed(context_.seal_key, host, replica)) witness.guests.insert(replica.guest);
      }
      witness.nonce = static_cast<uint64_t>(item.modified);
    }
    witness.has_answered = false;
    witness.asked_at = now;
    detector_.send(Role::kHost, host.value, WantHoldings{witness.nonce});
  }
}

void KeptSpecs::on_holdings(const HostId& from, const Holdings& holdings) {
  const auto found = witnesses_.find(from);
  if (found == witnesses_.end()) return;
  Witness& witness = found->second;
  if (witness.nonce != holdings.nonce || std::exchange(witness.has_answered, true)) return;
  witness.holdings.clear();
  witness.modules_of_upgrades.clear();
  std::set<GuestId> reported = witness.guests;
  size_t bytes = 0;
  for (const Holding& holding : holdings.replicas) {
    if (!reported.erase(holding.config.spec.id)) continue;
    bytes += encode(holding).size();
    if (bytes > kMostBytesOfAHost) break;
    witness.holdings.push_back(holding);
    const std::optional<Upgrade>& upgrade = holding.config.spec.upgrade;
    if (upgrade && std::ranges::count(holdings.modules, upgrade->to.module) > 0) {
      witness.modules_of_upgrades.insert(upgrade->to.module);
    }
  }
  has_news_ = true;
}

void KeptSpecs::weigh() {
  std::map<GuestId, std::map<HostId, Holding>> claims;
  for (const auto& [host, witness] : witnesses_) {
    for (const Holding& holding : witness.holdings) {
      const Guest* guest = state_.find(holding.config.spec.id);
      // Its next recovery reads only its seats, and a forced one may have gone back on an upgrade.
      const bool counts =
          !guest ||
          (std::ranges::count(guest->assignment().seats, host, &Member::host) > 0 &&
           holding.config.lineage.forced_recoveries >= guest->record.lineage.forced_recoveries);
      if (counts) claims[holding.config.spec.id][host] = holding;
    }
  }
  unlisted_.clear();
  for (auto& [id, by_host] : claims) {
    const Testimony testimony = weigh_claims(context_.seal_key, std::move(by_host));
    if (!testimony.is_proven) continue;
    ReplicaConfig config = newest_config(testimony.holdings);
    const Guest* guest = state_.find(id);
    if (!guest) {
      unlisted_[id] = config.spec;
      continue;
    }
    if (config.spec.upgrade && !may_go_on(config, *guest)) config.spec.upgrade.reset();
    if (is_later(config.spec, guest->record)) restore(*guest, std::move(config.spec));
  }
}

// An upgrade whose module is nowhere has not begun, and never could. If the guest has been rebuilt
// since, the rebuild has already judged that.
bool KeptSpecs::may_go_on(const ReplicaConfig& config, const Guest& guest) {
  if (guest.record.lineage.swaps >= config.lineage.swaps + kLeap) return false;
  const std::string& module = config.spec.upgrade->to.module;
  return modules_.has(module) || std::ranges::any_of(witnesses_, [&](const auto& item) {
           return item.second.modules_of_upgrades.contains(module);
         });
}

void KeptSpecs::restore(const Guest& guest, GuestSpec spec) {
  GuestRecord record = guest.record;
  const std::optional<Upgrade> ordered = record.spec.upgrade;
  // The callers' token changes with no new revision, so it may have been revoked under this etcd.
  if (ordered) spec.caller_token_hash = ordered->to.caller_token_hash;
  const bool took_over = ordered && ordered->to == revision_of(spec);
  if (!took_over) spec.caller_token_hash = record.spec.caller_token_hash;
  if (spec.upgrade) spec.upgrade->to.caller_token_hash = spec.caller_token_hash;
  record.spec = std::move(spec);
  if (!check_guest(guest.name(), record)) return;
  TERCET_PROBE("controller: took a guest's settings back from its hosts");
  context_.log(fmt::format("{}: etcd is older than its revision {}, which its hosts have supplied",
                           guest.name(), record.spec.revision));
  record.upgraded.number = std::max(record.upgraded.number, record.spec.revision);
  record.upgraded.failure = "etcd was behind the guest: try again";
  // The copy may have been made in the middle of the upgrade, and its caller may still be asking.
  if (took_over) {
    record.upgraded = {ordered->to.number, "", ordered->nonce};
    record.upgrade_nonces.push_back(ordered->nonce);
  } else if (ordered) {
    record.upgrade_id.clear();  // Its order is withdrawn, and may be given again.
  }
  state_.revise(record, record.assignment);
  next_retrieval_ = {};
}

// It remembers nothing of restore(), so a new leader goes on where the last one stopped.
void KeptSpecs::retrieve_modules() {
  bool lacks_one = false;
  for (const auto& [id, guest] : state_.guests()) {
    if (!guest.record.spec.first_revision) continue;
    std::vector<HostId> holders;
    for (const HostId& seat : guest.assignment().seat_hosts()) {
      if (detector_.status_of(Role::kHost, seat.value).liveness == Liveness::kUp)
        holders.push_back(seat);
    }
    for (const std::string& module : modules_of(guest.record.spec)) {
      lacks_one |= !retriever_.require(module, guest.tenant(), holders).value_or(false);
    }
  }
  retriever_.forget_failures();
  next_retrieval_ =
      context_.loop.now() + (lacks_one ? timings::kKeptQuestionGap : timings::kModuleRetention / 2);
}

bool KeptSpecs::is_held_from(const GuestSpec& spec) const {
  return std::ranges::any_of(unlisted_, [&](const auto& item) {
    const GuestSpec& kept = item.second;
    return kept.tenant != spec.tenant &&
           (kept.name == spec.name ||
            (!kept.host_name.empty() && kept.host_name == spec.host_name));
  });
}

}  // namespace tercet::controller
