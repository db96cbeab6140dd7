// Answers AskReplay, a few at a time. Each exported state stays on the disk for an hour, even if
// its restore is then refused, so it is charged to its tenant before it is written.

#pragma once

#include <deque>

#include "archiver/core/cold_archive.h"
#include "archiver/core/replay.h"
#include "archiver/core/replay_turns.h"
#include "archiver/core/tenant_room.h"

namespace tercet::archive {

ReplayFiles files_to_replay(const Catalog& catalog, const ReplayRange& range);
// Those files, and that of its cold pages.
std::shared_ptr<const void> pin_for_replay(ArchiveStore& store, const ReplayRange& range);

class ReplayQueue {
 public:
  // replay_in_this_process(), or the same in a child process. It is called off the loop.
  using Replay = std::function<decltype(replay_in_this_process)>;
  using Done = std::function<void(const AskReplay::Answer&)>;

  ReplayQueue(Loop& loop, ArchiveStore& store, ColdArchive& cold, TenantRoom& room, Replay replay,
              size_t at_once)
      : loop_(loop),
        store_(store),
        cold_(cold),
        room_(room),
        replay_(std::move(replay)),
        turns_(at_once) {}

  // It is dropped if `asker` ends before its turn. The age of open calls goes by `now`.
  void add(const AskReplay& asked, WallTime now, std::weak_ptr<char> asker, Done done);

 private:
  struct Waiting {
    AskReplay asked;
    Duration calendar_lag{};  // Of this machine.
    std::weak_ptr<char> asker;
    Done done;
    std::string tenant;
  };

  struct Exported {
    GuestSpec spec;
    SharedBytes state;
    cold::SharedVersion cold;
  };

  Result<ReplayRange> find_range(const AskReplay& asked) const;
  void start_next();
  void start(const AskReplay& asked, Duration calendar_lag, const Done& done);
  void store(GuestId succession, Exported exported, std::shared_ptr<const void> pin,
             const Done& done);

  Loop& loop_;
  ArchiveStore& store_;
  ColdArchive& cold_;
  TenantRoom& room_;
  const Replay replay_;
  ReplayTurns turns_;
  std::deque<Waiting> waiting_;  // One for each link from a controller.
  Lifetime lifetime_;
};

}  // namespace tercet::archive
