#include "controller/commands/format_raiser.h"

#include <algorithm>

#include "cluster/records/keys.h"
#include "common/base/probe.h"
#include "controller/commands/format5_set_aside.h"
#include "controller/policy/timings.h"

namespace tercet::controller {

using namespace cluster;

FormatRaiser::FormatRaiser(const Context& context, const Mirror& mirror, ClusterState& state,
                           const Rebuilder& rebuilder, const RegisterReplicator& replicator,
                           const ArchiverSets& archivers)
    : context_(context),
      mirror_(mirror),
      state_(state),
      rebuilder_(rebuilder),
      replicator_(replicator),
      archivers_(archivers) {}

void FormatRaiser::tick() {
  if (replicator_.has_register() && !format_rules::has_register(state_.format()))
    state_.set_format(format_rules::has_register.first);
  if (may_await_old_hosts()) {
    // A new host may have joined first. No guest has used what it raised the format to.
    const Format safe = std::min(rebuilder_.proven_format(), Format{context_.formats.newest});
    if (state_.format() != safe && rebuilder_.is_open()) state_.set_format(safe);
    return;
  }
  if (context_.loop.now() >= next_look_) raise_now();
  raise_one_guest();
}

// An etcd that has never listed a guest may replace one that was lost halfway through an upgrade.
// The hosts that have the guests then register only in a rebuild, and a newer format than they know
// would shut them out of it.
bool FormatRaiser::may_await_old_hosts() const {
  if (!state_.guests().empty() || rebuilder_.are_all_listed() || replicator_.has_register())
    return false;
  return state_.hosts().empty() || rebuilder_.is_open();
}

void FormatRaiser::raise_now() {
  if (number_of(state_.format()) >= context_.formats.newest) return;
  next_look_ = context_.loop.now() + timings::kFormatLook;
  const Format known = newest_known_to_all();
  if (const Format in_use = newest_in_a_log(); in_use > std::max(known, state_.format())) {
    context_.log(
        fmt::format("a guest's log is of format {}, which etcd had forgotten", number_of(in_use)));
    return state_.set_format(in_use);
  }
  if (known <= state_.format() || format5::has_ledger_set_aside(mirror_)) return;
  if (!state_.guests().empty() && !are_archivers_whole()) return;
  context_.log(fmt::format("every node knows format {}, so the cluster uses it", number_of(known)));
  state_.set_format(known);
}

// At the rise to format 6 each archiver stops counting until it has heard all its peers.
bool FormatRaiser::are_archivers_whole() const {
  return std::ranges::all_of(archivers_.sets(), [&](const auto& each) {
    const ArchiverSets::Set& set = each.second;
    return set.members.size() <= set.size &&
           std::ranges::all_of(set.members, std::bind_front(&ArchiverSets::answers, &archivers_));
  });
}

// A node that is down counts too, until it is forgotten. It may be on its way back.
Format FormatRaiser::newest_known_to_all() const {
  uint8_t newest = context_.formats.newest;
  for (const auto& [role, prefix] : keys::kRegisters) {
    for (const Store::Item& item : mirror_.under(prefix)) {
      // One whose record is damaged may know only the oldest.
      const auto node = context_.read<NodeRecord>(item).if_sound();
      newest = std::min(newest, node.value_or(NodeRecord{}).formats.newest);
    }
  }
  for (const Store::Item& item : mirror_.under(keys::kArchivers)) {
    const auto node = parse_record<NodeRecord>(item.value.value_or(""));
    newest = std::min(newest, node.value_or(NodeRecord{}).formats.newest);
  }
  return Format{newest};
}

// An old copy of etcd may list a node that was retired before the format rose. A gateway has
// checked each entry of the log that it reports on, so no host can make this up.
Format FormatRaiser::newest_in_a_log() const {
  Format newest = kOldestFormat;
  for (const auto& [id, guest] : state_.guests()) {
    if (guest.report) newest = std::max(newest, guest.report->format);
  }
  return std::min(newest, Format{context_.formats.newest});
}

// One at a time, since each then writes a snapshot.
void FormatRaiser::raise_one_guest() {
  constexpr ptrdiff_t kGuestsPerTick = 512;
  if (context_.loop.now() < next_search_) return;
  for (const auto& [id, guest] : state_.guests()) {
    if (guest.assignment().format >= state_.format()) continue;
    TERCET_PROBE("controller: raised a guest's format");
    Assignment assignment = guest.assignment();
    assignment.format = state_.format();
    return state_.reassign(id, std::move(assignment));
  }
  next_search_ =
      context_.loop.now() + std::ssize(state_.guests()) / kGuestsPerTick * timings::kTick;
}

}  // namespace tercet::controller
