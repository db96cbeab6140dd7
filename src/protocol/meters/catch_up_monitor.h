// The one judge of whether a replica under construction is advancing or has stalled.
//
// No fixed limit can say. A large module or one slow request rightly takes many seconds, and would
// take as long on any other host. Yet a paused guest cannot wait even one second for a host that is
// starved or stuck. So a replica starts with a little time, and earns more by what its host really
// does for it. It has stalled while it has none left.
#pragma once

#include <limits>
#include <optional>

#include "protocol/core/messages.h"

namespace tercet::protocol {

class CatchUpMonitor {
 public:
  // What one report of a replica's progress through the log shows.
  struct Replay {
    Index executed = 0;
    size_t bytes_logged = 0;  // Since its last report,
    Duration time_run{};      // and of the guest's own time.
    Duration backlog{};       // The guest's time that the log would still let it run.
  };

  // `given_up` replicas were tried for the same seat before this one. After a few, the fault is
  // probably not their hosts', so each gets twice the time of the last, and one will be ready.
  explicit CatchUpMonitor(unsigned given_up);
  CatchUpMonitor() : CatchUpMonitor(0) {}

  // For a standby that is called on while it is still being built. The processor time that it has
  // had so far would have to be spent again, so if that is much it starts with as much more. It
  // earns no more by it.
  void carry_over(const CatchUpMonitor& as_standby);
  // Starts the clock, unless it has been started.
  void begin(RealTime now);

  // It is sent the log from now on, which ends at `target` for the moment.
  void on_following(Index target);
  void on_snapshot_installed();
  // `needed` says that no input is delivered until this replica, or another, has caught up.
  void on_work(const Work& total, bool needed, RealTime now);
  void on_replay(const Replay& replay, RealTime now);

  bool has_stalled(RealTime now) const { return due_ && now > *due_; }
  int leniency() const { return leniency_; }
  bool is_lenient() const { return leniency_ > 1; }

 private:
  static constexpr Index kNoTarget = std::numeric_limits<Index>::max();

  // The work up to the target is finite, so any steady rate ends it. Past the target the replica
  // chases a guest that runs on, and might do so for ever.
  bool is_chasing() const { return least_backlog_.has_value(); }
  void start_attempt(Index target);
  void earn(Duration time, RealTime now);

  int leniency_;
  Duration head_start_{};
  bool next_work_is_old_ = false;  // The next report is mostly of what it did as a standby.
  std::optional<RealTime> due_;
  unsigned attempts_ = 0;
  Index target_ = kNoTarget;
  Work seen_;
  Duration invested_{};  // Processor time that another host would have to spend again.
  Duration backlog_{};
  std::optional<Duration> least_backlog_;  // Since it passed the target.
};

}  // namespace tercet::protocol
