// Keeps all that a guest and its clients can observe on a public schedule, or else counts a slip.
//
// Releases go through gates. Whatever else follows the hosts' real pace is reported here: a late
// median, a congestion, a jump of the clock, sealing that resumes. Each begins on a tick, has one
// of a few sizes, and is charged to the guest's budget. docs/schedule.md says what that bounds.
#pragma once

#include <deque>
#include <optional>

#include "protocol/core/messages.h"
#include "protocol/sequencer/backpressure.h"
#include "protocol/sequencer/release_gate.h"

namespace tercet::protocol {

class Schedule {
 public:
  // `paid_at` is the debt that the guest was born with. An adopted log overrides it.
  Schedule(const Timing& timing, VirtualTime paid_at);
  Schedule(const Schedule&) = delete;

  // Each entry of the log in order, whether adopted or newly sealed.
  void note(const Entry& entry);
  // A start, and a change of gateway, is a slip. It lasts until two seats can log entries.
  void begin_epoch(Entry& first);
  // Two seats can log entries, for the first time in this epoch or again.
  void on_sealing_resumed(VirtualTime now);
  // A quorum has sent all that it made up to this entry's horizon, where the guest stood so.
  void on_executed(Index executed, const GuestDemand& demand);
  void on_late_median(VirtualTime time, VirtualTime now);
  // Call it on each tick that next_tick() asks for, with the cause that there is on that tick.
  void on_tick(std::optional<Congestion> cause, VirtualTime now);
  std::optional<VirtualTime> next_tick(std::optional<Congestion> cause, VirtualTime now) const;
  // Writes the guest's place on the ladder into an entry that is about to be sealed.
  void stamp(Entry& entry);
  // Whether a slip has been charged since the last entry, so that a new gateway would not know.
  bool has_news() const { return budget_.paid_at() != logged_.paid_at; }

  // Outputs that were made before the time returned are to leave now.
  VirtualTime release_outputs(VirtualTime now, VirtualTime oldest_held);
  std::optional<VirtualTime> next_release(VirtualTime now, VirtualTime oldest_held) const;
  Duration delay(VirtualTime now) const { return outputs_.delay(now); }
  // Acknowledgements have a gate of their own, since they go on while delivery is paused.
  ReleaseGate& acknowledgements() { return acknowledgements_; }

  std::optional<Congestion> congestion(VirtualTime now) const;
  bool withholds_time(VirtualTime now) const;
  // How often the guest's speed and its admitted rate are halved.
  unsigned slowdown(VirtualTime now) const;
  // Since the guest was deployed, its start included.
  uint64_t slips() const { return slips_before_epoch_ + budget_.slips(); }
  SlipBudget& budget() { return budget_; }
  const SlipBudget& budget() const { return budget_; }

 private:
  struct Undelivered {
    Index batch = 0;
    VirtualTime anchor;
    std::optional<Index> decided_in;
  };
  struct Congested {
    Congestion cause;
    VirtualTime until;
    VirtualTime charged_at;
  };

  ReleaseGate::Watermarks watermarks(VirtualTime oldest_held) const;

  const Timing timing_;
  SlipBudget budget_;
  SlipBudget overruns_;  // Times that its hosts could not run it. Each halves its speed.
  LadderState logged_;
  uint64_t slips_before_epoch_ = 0;
  ReleaseGate outputs_;
  ReleaseGate acknowledgements_;

  // What is not settled: the batches that a quorum has yet to be given, and the guest's own plans.
  std::deque<Undelivered> undelivered_;
  Index executed_ = 0;
  VirtualTime next_activity_;

  // A guest's own backlog is no slip, since all replicas sample it at the same virtual times. But a
  // sample must take effect on the schedule, like an output.
  std::deque<BacklogSample> samples_;
  BacklogSample last_sample_;
  bool backlogged_ = false;

  std::optional<VirtualTime> last_late_median_;
  std::optional<Congested> congested_;
  bool resumption_is_paid_ = false;
  bool jump_is_paid_ = false;  // The next entry may skip without a slip of its own.
};

}  // namespace tercet::protocol
