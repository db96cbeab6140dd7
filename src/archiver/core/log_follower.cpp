#include "archiver/core/log_follower.h"

#include "common/base/codec.h"

namespace tercet::archive {

LogFollower::LogFollower(const Dependencies& parts, Epoch epoch, OpenFeed open, Task on_progress)
    : parts_(parts),
      epoch_(epoch),
      saved_at_open_(open.saved),
      on_progress_(std::move(on_progress)) {
  revise(std::move(open.spec));
}

const LogRun* LogFollower::run() const {
  const Succession* succession = parts_.store.catalog().find(succession_of(spec_));
  if (!succession || succession->runs.empty()) return nullptr;
  const LogRun& last = succession->runs.back();
  // A guest that is brought back after a seal has a later generation. Under that, a run that is
  // behind would pass for the longest.
  const bool is_same =
      last.spec.id == spec_.id && last.end().generation == spec_.archive.value.generation;
  return is_same && !last.is_copy ? &last : nullptr;
}

void LogFollower::revise(GuestSpec spec) {
  spec_ = std::move(spec);
  if (run() && encode(run()->spec) != encode(spec_)) parts_.store.record(ReviseSpec{spec_});
  want_modules();
}

void LogFollower::take_roster(Roster roster) {
  roster_ = std::move(roster);
  record_roster();
}

void LogFollower::record_roster() {
  const GuestId id = succession_of(spec_);
  if (run() && !roster_.ids.empty()) parts_.store.record(SetRoster{id, roster_});
}

void LogFollower::want_modules() {
  std::set<std::string> wanted;
  for (const std::string& module : modules_of(spec_)) wanted.insert(module);
  if (run()) {
    for (const LoggedUpgrade& upgrade : run()->upgrades) wanted.insert(upgrade.module);
    for (const ReplayBase& base : run()->bases)
      wanted.insert(base.modules.begin(), base.modules.end());
  }
  for (const std::string& module : wanted) {
    if (!wanted_modules_.contains(module)) parts_.modules.want(module, lifetime_, on_progress_);
  }
  wanted_modules_ = std::move(wanted);
}

bool LogFollower::append(SavedEntries saved) {
  if (saved.first == 0 || saved.last < saved.first) return false;
  if (!run() || saved.first != run()->last + 1 || saved.previous != run()->last_mac) {
    const Succession* known = parts_.store.catalog().find(succession_of(spec_));
    const uint64_t number = known && !known->runs.empty() ? known->runs.back().number + 1 : 1;
    parts_.store.record(BeginRun{number, spec_, saved.first, saved_at_open_});
    record_roster();
  }
  const size_t upgrades = run()->upgrades.size();
  parts_.store.record(AppendEntries{succession_of(spec_), std::move(saved)});
  if (run()->upgrades.size() != upgrades) want_modules();
  return true;
}

StoredLog LogFollower::status() const {
  const LogRun* own = run();
  if (!own) return {};
  const std::optional<ReplayRange> range = parts_.store.catalog().best_range(*own);
  const bool is_prepared =
      spec_.upgrade && parts_.store.catalog().find_blob(spec_.upgrade->to.module);
  const bool can_replay = range && !parts_.modules.is_damaged(spec_.module) &&
                          !parts_.cold.lacks_pages_of(*own) &&
                          range->base->checkpoint.index > parts_.verifier.damaged_through(*own);
  return {own->last, own->last_mac, can_replay ? range->end.index : 0, wanted_snapshot(*own, range),
          is_prepared ? spec_.upgrade->to.number : 0};
}

bool LogFollower::can_put_off_snapshot() const {
  const LogRun* own = run();
  return own && wanted_snapshot(*own, parts_.store.catalog().best_range(*own),
                                parts_.snapshots.stretch_when_behind) == 0;
}

// Only release 0.3.0 replays from such a base, and it cannot read the entries of format 6 that are
// to follow. The catalog does not have a base's format, but no host of this release has an old one.
bool LogFollower::may_predate_format_5(const ReplayBase& base) const {
  return base.spec.format < Format::kFifth && base.taken < parts_.archiver_started &&
         parts_.archiver_started <= parts_.loop.wall_time();
}

Index LogFollower::wanted_snapshot(const LogRun& run, const std::optional<ReplayRange>& range,
                                   uint64_t stretch) const {
  if (run.bases.empty()) return std::max(run.first, Checkpoint{}.index + 1);
  const ReplayBase& newest = run.bases.back();
  if (const Index damaged = parts_.verifier.damaged_through(run);
      damaged >= newest.checkpoint.index)
    return damaged + 1;

  // A module that the guest has done with may be gone from the cluster. A later state needs none.
  if (!range || range->end.index < run.last) {
    const auto is_lost = [&, in_use = modules_of(spec_)](const std::string& module) {
      return !parts_.store.catalog().find_blob(module) && std::ranges::count(in_use, module) == 0;
    };
    Index wanted = std::ranges::any_of(newest.modules, is_lost) ? newest.checkpoint.index + 1 : 0;
    for (const LoggedUpgrade& upgrade : run.upgrades) {
      if (upgrade.index >= newest.checkpoint.index && is_lost(upgrade.module))
        wanted = upgrade.index + 1;
    }
    return wanted;
  }

  const SnapshotPolicy& policy = parts_.snapshots;
  const bool is_due =
      run.log_size_from(newest.checkpoint.index) >
          stretch * std::max(policy.least_log, policy.log_per_snapshot_byte * newest.size) ||
      run.ends_at() - newest.taken > policy.longest_replay || may_predate_format_5(newest);
  return is_due || parts_.cold.wants_fetch(succession_of(spec_)) ? newest.checkpoint.index + 1 : 0;
}

}  // namespace tercet::archive
