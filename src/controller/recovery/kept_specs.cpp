#include "controller/recovery/kept_specs.h"

#include <algorithm>

#include "cluster/membership/record_checks.h"
#include "cluster/records/keys.h"
#include "common/base/codec.h"
#include "common/base/probe.h"
#include "controller/policy/evidence.h"
#include "controller/policy/timings.h"
#include "controller/recovery/testimony.h"
#include "controller/state/seal.h"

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
  const uint64_t ended = std::max(last_ended_upgrade(listed), record.upgraded.number);
  return last_ended_upgrade(kept) > ended ||
         (kept.upgrade && kept.upgrade->to.number > ended && !knows_upgrades_of(listed, kept));
}

// Of its seats, enough to begin an upgrade.
ptrdiff_t quorum_of(const Guest& guest) {
  return std::min<ptrdiff_t>(std::ssize(guest.assignment().seats), kQuorum);
}

}  // namespace

KeptSpecs::KeptSpecs(const Context& context, const Mirror& mirror, FailureDetector& detector,
                     ClusterState& state, ModuleStore& modules)
    : context_(context), mirror_(mirror), detector_(detector), state_(state), modules_(modules) {}

void KeptSpecs::tick() {
  ask_hosts();
  has_news_ |= weigh_again_at_ && context_.loop.now() >= *weigh_again_at_;
  if (std::exchange(has_news_, false)) weigh();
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
      auto reading = context_.read<KeptRecord>(item);
      if (!reading.is_damaged()) witness.guests.clear();
      const KeptRecord record = std::move(reading).if_sound().value_or(KeptRecord{});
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
  for (const ReplicaOnDisk& holding : holdings.replicas) {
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
  std::map<GuestId, std::map<HostId, ReplicaOnDisk>> claims;
  for (const auto& [host, witness] : witnesses_) {
    for (const ReplicaOnDisk& holding : witness.holdings) {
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
  weigh_again_at_.reset();
  for (auto& [id, by_host] : claims) {
    const VerifiedClaims testimony = weigh_claims(context_.seal_key, std::move(by_host));
    if (!testimony.is_proven) continue;
    ReplicaConfig config = newest_config(testimony.holdings);
    const Guest* guest = state_.find(id);
    if (!guest) {
      unlisted_[id] = config.spec;
      continue;
    }
    catch_up(*guest, std::move(config));
  }
  if (!weigh_again_at_) unbegun_since_.clear();
}

void KeptSpecs::catch_up(const Guest& guest, ReplicaConfig config) {
  const GuestSpec kept = config.spec;
  const bool is_open = kept.upgrade && kept.revision >= guest.record.spec.revision &&
                       kept.upgrade->to.number > guest.record.upgraded.number;
  if (kept.upgrade && !may_go_on(config, guest)) config.spec.upgrade.reset();
  if (is_later(config.spec, guest.record)) restore(guest, std::move(config.spec));

  // Its host waits until etcd tells of all its upgrades, if only to say that they are over.
  if (kept.revision > guest.record.spec.revision || knows_upgrades_of(guest.record.spec, kept)) {
    return;
  }
  if (is_open && !has_not_begun(kept, guest)) {
    weigh_again_at_ = context_.loop.now() + timings::kKeptQuestionGap;
    return;
  }
  TERCET_PROBE("controller: gave up an upgrade that only hosts knew of");
  const uint64_t last =
      std::max(last_ended_upgrade(kept), kept.upgrade ? kept.upgrade->to.number : 0);
  context_.log(fmt::format("{}: upgrade {}, which a host keeps, is over", guest.name(), last));
  GuestRecord record = guest.record;
  note_ended_upgrade(record.spec, last);
  state_.revise(record, record.assignment);
  unbegun_since_.erase(guest.id());
}

const ReplicaOnDisk* KeptSpecs::find_order(const HostId& host, const GuestSpec& spec) const {
  const auto witness = witnesses_.find(host);
  if (witness == witnesses_.end()) return nullptr;
  for (const ReplicaOnDisk& holding : witness->second.holdings) {
    const GuestSpec& held = holding.config.spec;
    if (held.id == spec.id && held.upgrade && held.upgrade->is_same_order_as(*spec.upgrade))
      return &holding;
  }
  return nullptr;
}

bool KeptSpecs::shows_that_it_may_have_begun(const HostId& host, const GuestSpec& spec) const {
  const ReplicaOnDisk* holding = find_order(host, spec);
  const Revision& next = spec.upgrade->to;
  return holding && (holding->last_upgrade >= next.number ||
                     witnesses_.at(host).modules_of_upgrades.contains(next.module));
}

// An upgrade whose module is nowhere has not begun, and never could.
// One seat's word displaces no order that etcd has.
bool KeptSpecs::may_go_on(const ReplicaConfig& config, const Guest& guest) {
  const GuestSpec& spec = config.spec;
  const std::vector<HostId> seats = guest.assignment().seat_hosts();
  const auto has_order = [&](const HostId& seat) { return find_order(seat, spec) != nullptr; };
  if (guest.record.spec.upgrade && std::ranges::count_if(seats, has_order) < quorum_of(guest))
    return false;
  return modules_.has(spec.upgrade->to.module) ||
         std::ranges::any_of(
             seats, [&](const HostId& seat) { return shows_that_it_may_have_begun(seat, spec); });
}

// A seat that is away, or has yet to say what it keeps, may have it in its log.
bool KeptSpecs::has_not_begun(const GuestSpec& spec, const Guest& guest) {
  const auto shows_no_sign = [&](const HostId& seat) {
    if (guest.has_forgotten(seat)) return true;
    const auto witness = witnesses_.find(seat);
    return detector_.status_of(Role::kHost, seat.value).liveness == Liveness::kUp &&
           (witness == witnesses_.end() || witness->second.has_answered) &&
           !shows_that_it_may_have_begun(seat, spec);
  };
  const std::vector<HostId> seats = guest.assignment().seat_hosts();
  if (std::ssize(seats) - std::ranges::count_if(seats, shows_no_sign) >= quorum_of(guest)) {
    unbegun_since_.erase(guest.id());
    return false;
  }
  const RealTime now = context_.loop.now();
  return now - unbegun_since_.try_emplace(guest.id(), now).first->second >=
         timings::kKeptReportPatience;
}

void KeptSpecs::restore(const Guest& guest, GuestSpec spec) {
  GuestRecord record = guest.record;
  const std::optional<Upgrade> ordered = record.spec.upgrade;
  const std::string kept_token = spec.caller_token_hash;
  // The callers' token changes with no new revision, so it may have been revoked under this etcd.
  if (ordered) spec.caller_token_hash = ordered->to.caller_token_hash;
  const bool took_over = ordered && ordered->to == revision_of(spec);
  if (!took_over) spec.caller_token_hash = record.spec.caller_token_hash;
  // If it has not changed, an order keeps the token that came with it.
  if (spec.upgrade && spec.caller_token_hash != kept_token)
    spec.upgrade->to.caller_token_hash = spec.caller_token_hash;
  record.spec = std::move(spec);
  if (!check_guest(guest.name(), record)) return;
  TERCET_PROBE("controller: took a guest's settings back from its hosts");
  context_.log(fmt::format(
      "{}: etcd is older than its revision {}{}, which its hosts have supplied", guest.name(),
      record.spec.revision, record.spec.upgrade ? " with an upgrade under way" : ""));
  record.upgraded.number = std::max(record.upgraded.number, last_ended_upgrade(record.spec));
  record.upgraded.failure = "etcd was behind the guest: try again";
  // The copy may have been made in the middle of the upgrade, and its caller may still be asking.
  if (took_over) {
    record.upgraded = {ordered->to.number, "", ordered->nonce};
    record.upgrade_nonces.push_back(ordered->nonce);
  } else if (ordered) {
    record.upgrade_id.clear();  // Its order is withdrawn, and may be given again.
  }
  state_.revise(record, record.assignment);
}

bool KeptSpecs::has_live_guest_of(GuestId succession, const Successions& successions) const {
  return std::ranges::any_of(unlisted_, [&](const auto& item) {
    return succession_of(item.second) == succession && successions.check_is_live(item.second);
  });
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
