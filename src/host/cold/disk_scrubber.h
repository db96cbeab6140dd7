// Reads all of a host's files again, round after round, so that rot is mended while there is still
// something to mend it from.
//
// The problem: a host reads its files only when it restarts or supplies a snapshot, and a page that
// the guest never changes is never written again. Over months, rot would gather unseen on all three
// of a guest's disks, and the first drain or loss of power would find no sound copy.
//
// This only sets the pace. Each kind of file checks and mends itself, from what the host holds
// elsewhere: a snapshot from the running replica, the log from the followers, a module from a seat.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include "common/runtime/lifetime.h"
#include "common/runtime/loop.h"

namespace tercet::host {

class DiskScrubber {
 public:
  // A round begins this long after the last one began, or when that has ended. Damage is to be
  // mended within a minute, and that may take a new snapshot, which may take 34 s.
  static constexpr Duration kPeriod = 25s;
  // The log shares the disk, and its syncs must not wait.
  static constexpr uint64_t kBytesPerSecond = 8 << 20;
  // Large files would keep that up for ever. So a long round yields to a log that is in steady use,
  // down to the pace that docs/formats.md promises.
  static constexpr uint64_t kShortRound = 16 << 20;
  static constexpr uint64_t kBytesPerSecondBesideALog = 4 << 20;
  // That promise adds the time of a round to the minute. So after a round that has yielded, most of
  // the period is still free for the log.
  static constexpr Duration kRestBesideALog = 20s;

  // A step that leaves out what need not be read yet may count it all the same.
  using Done = std::function<void(uint64_t bytes_read, bool is_finished)>;
  // Checks the next part of one file. It is called until it has finished.
  using Step = std::function<void(const Done&)>;

  DiskScrubber(Loop& loop, std::function<std::vector<Step>()> list_files,
               std::function<uint64_t()> count_log_syncs, Duration first_wait = kPeriod);

  void stop();

 private:
  void step();
  bool yields() const;

  Loop& loop_;
  const std::function<std::vector<Step>()> list_files_;
  const std::function<uint64_t()> count_log_syncs_;
  const std::unique_ptr<Timer> timer_;
  std::deque<Step> files_;  // What is left of this round.
  RealTime round_began_;
  uint64_t syncs_before_round_ = 0;
  uint64_t read_in_round_ = 0;
  Lifetime lifetime_;
};

}  // namespace tercet::host
