// An archiver's side of one gateway's feed of one guest: it records the entries, gets the modules
// and snapshots that make them replayable, and says how far that has come.

#pragma once

#include "archiver/core/copy_verifier.h"
#include "archiver/core/snapshot_fetch.h"

namespace tercet::archive {

// When a run gets a new snapshot. Fetching one costs about as much CPU as following a log of its
// size, and a restore must replay all the log since.
struct SnapshotPolicy {
  uint64_t least_log = 128 << 20;
  uint64_t log_per_snapshot_byte = 4;
  Duration longest_replay = 10min;  // Of the guest's time.
  // Snapshots add up to a quarter to an archiver's writes. While its disk is too slow for the logs,
  // it lets them grow this many times as long.
  uint64_t stretch_when_behind = 4;
};

class LogFollower {
 public:
  struct Dependencies {
    Loop& loop;
    ArchiveStore& store;
    ModuleKeeper& modules;
    const SnapshotPolicy& snapshots;
    ColdArchive& cold;
    const CopyVerifier& verifier;
    WallTime archiver_started = loop.wall_time();
  };

  // `on_progress` is called when status() may have changed without a message from the gateway.
  LogFollower(const Dependencies& parts, Epoch epoch, OpenFeed open, Task on_progress);

  const GuestSpec& spec() const { return spec_; }
  Epoch epoch() const { return epoch_; }

  void revise(GuestSpec spec);
  void take_roster(Roster roster);
  // False if the message is malformed.
  [[nodiscard]] bool append(SavedEntries saved);

  // It may be sent once all that has been recorded so far is durable.
  StoredLog status() const;
  // The snapshot that status() wants would only shorten a replay, and is not yet overdue.
  bool can_put_off_snapshot() const;
  // The one that this guest's entries go to. Null if there is none yet.
  const LogRun* run() const;
  // It has what was saved while it did not follow.
  bool is_up_to_date() const { return run() && run()->last >= saved_at_open_; }

 private:
  void record_roster();
  void want_modules();
  bool may_predate_format_5(const ReplayBase& base) const;
  Index wanted_snapshot(const LogRun& run, const std::optional<ReplayRange>& range,
                        uint64_t stretch = 1) const;

  const Dependencies parts_;
  const Epoch epoch_;
  GuestSpec spec_;
  Roster roster_;
  const Index saved_at_open_;
  const Task on_progress_;
  std::set<std::string> wanted_modules_;
  Lifetime lifetime_;
};

}  // namespace tercet::archive
