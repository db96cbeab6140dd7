#include "controller/recovery/kept_replicas.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "cluster/records/keys.h"
#include "common/base/probe.h"
#include "controller/policy/evidence.h"
#include "controller/state/seal.h"

namespace tercet::controller {
namespace {

using namespace cluster;

bool is_placed_on(const Guest* guest, const HostId& host) {
  return guest && !guest->has_forgotten(host) &&
         std::ranges::count(guest->assignment().members(), host, &Member::host) > 0;
}

}  // namespace

KeptReplicas::KeptReplicas(const Context& context, const Mirror& mirror, ClusterState& state,
                           const Format5Records& format5)
    : context_(context), mirror_(mirror), state_(state), format5_(format5) {
  read_reports();
  // So that each is looked at once, even if no host keeps it any more.
  for (const auto& [id, guest] : state.guests()) {
    if (guest.record.suspended) kept_.try_emplace(id);
  }
}

void KeptReplicas::tick() {
  read_reports();
  for (const auto& [id, remembered] : format5_.remembered()) kept_.try_emplace(id);
  for (const auto& [id, kept] : kept_) {
    if (const Guest* guest = state_.find(id)) review(*guest, kept);
  }
  std::erase_if(kept_, [](const auto& item) { return item.second.empty(); });
}

void KeptReplicas::read_reports() {
  const std::vector<Store::Item> items = mirror_.under(keys::kKept);
  std::map<std::string, Store::Revision> current;
  for (const Store::Item& item : items) current[item.key] = item.modified;
  if (std::exchange(read_, current) == current) return;

  for (auto& [id, kept] : kept_) kept.clear();
  has_damaged_report_ = false;
  for (const Store::Item& item : items) {
    const HostId host{item.key.substr(keys::kKept.size())};
    const auto record = context_.read<KeptRecord>(item).if_sound();
    if (!record) {
      has_damaged_report_ = true;
      state_.ask_for_kept_report(host);
      continue;
    }
    for (const KeptReplica& replica : record->replicas) {
      if (!is_sealed(context_.seal_key, host, replica)) continue;
      kept_[replica.guest][host] = replica;
      if (vouched_.insert(host).second) state_.vouch_for(host);
    }
  }
}

std::map<std::string, Lineage> KeptReplicas::later_lineages(const Guest& guest) const {
  std::map<std::string, Lineage> known;
  if (const auto found = format5_.remembered().find(guest.id());
      found != format5_.remembered().end())
    known = found->second;
  if (const auto found = kept_.find(guest.id()); found != kept_.end()) {
    for (const auto& [host, replica] : found->second) known[host.value] = replica.lineage;
  }
  std::erase_if(known,
                [&](const auto& each) { return guest.record.lineage.continues(each.second); });
  return known;
}

void KeptReplicas::review(const Guest& guest, const ByHost& kept) {
  const auto has_started = [](const auto& item) { return !item.second.lineage.is_fresh(); };
  Assignment assignment = guest.assignment();
  bool needs_epoch = false;
  if (assignment.fresh &&
      (std::ranges::any_of(kept, has_started) || !later_lineages(guest).empty())) {
    TERCET_PROBE("controller: a fresh guest had started");
    assignment.fresh = false;
    needs_epoch = true;
  }
  Epoch highest = assignment.epoch;
  for (const auto& [host, replica] : kept) {
    highest = std::max(highest, replica.epoch);
    needs_epoch |= replica.epoch == assignment.epoch && is_placed_on(&guest, host) &&
                   obliged_.emplace(guest.id(), host).second;
  }
  if (needs_epoch || highest > assignment.epoch) {
    context_.log(fmt::format("{}: its hosts have seen more of it than etcd has", guest.name()));
    assignment.epoch = {highest.value + 1};
    assignment.forced = false;
    state_.reassign(guest.id(), std::move(assignment));
  }

  const bool ahead = !later_lineages(guest).empty();
  if (ahead == guest.record.suspended) return;
  // The record that cannot be read may be the one for which it was suspended.
  if (!ahead && has_damaged_report_) return;
  state_.set_suspended(guest.id(), ahead);
  if (!ahead) return;
  TERCET_PROBE("controller: suspended a guest");
  context_.log(fmt::format("{}: {}", guest.name(), explain_suspension(guest)));
}

std::vector<KeptReplica> KeptReplicas::on(const HostId& host) const {
  const auto kept = context_.read<KeptRecord>(mirror_.get(keys::kKept + host.value)).if_sound();
  return kept.value_or(KeptRecord{}).replicas;
}

bool KeptReplicas::has_unlisted_guest() const {
  return std::ranges::any_of(
      kept_, [&](const auto& item) { return !item.second.empty() && !state_.find(item.first); });
}

std::string KeptReplicas::explain_suspension(const Guest& guest) const {
  std::vector<std::string> nodes;
  for (const auto& [node, lineage] : later_lineages(guest)) nodes.push_back(node);
  std::vector<std::string> seats;
  for (const Member& seat : guest.assignment().seats) seats.push_back(seat.host.value);
  return fmt::format(
      "etcd is older than its replicas on {}: its seats moved, or its recovery was forced, under "
      "another copy of "
      "etcd. Put "
      "back etcd's data as it was when this guest last served. If that is lost, or other guests "
      "need the present copy, start whichever of {} are down and run `tercet recover {} --force`. "
      "That goes on from those former seats, which may lack acknowledged inputs",
      fmt::join(nodes, ", "), fmt::join(seats, ", "), guest.name());
}

uint64_t KeptReplicas::most_forced_recoveries(GuestId guest) const {
  uint64_t most = 0;
  for (const auto& [node, lineage] : later_lineages(*state_.find(guest)))
    most = std::max(most, lineage.forced_recoveries);
  return most;
}

Outcome<> KeptReplicas::discard(GuestId id) {
  const Guest* guest = state_.find(id);
  if (guest && guest->record.suspended) {
    return refuse(Refusal::Kind::kConflict,
                  "these may be the newest replicas of {}: recover or stop it first",
                  guest->name());
  }
  bool any = false;
  for (const Store::Item& item : mirror_.under(keys::kKept)) {
    const HostId host{item.key.substr(keys::kKept.size())};
    const std::vector<KeptReplica> kept = on(host);
    const auto replica = std::ranges::find(kept, id, &KeptReplica::guest);
    if (replica == kept.end() || is_placed_on(guest, host)) continue;
    any = true;
    state_.write_tombstone(
        host, {.guest = id, .version = replica->version + 1, .lineage = replica->lineage});
  }
  if (any) return {};
  return refuse(Refusal::Kind::kNotFound,
                "no host keeps a spare replica with the id {}: see `tercet status`", id);
}

}  // namespace tercet::controller
