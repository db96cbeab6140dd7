// Keeps all that a guest and its clients can observe on a public schedule, or else counts a slip.
//
// Releases go through gates. Whatever else follows the hosts' real pace is reported here: a late
// median, a congestion, a jump of the clock, sealing that resumes. Each begins on a tick, has one
// of a few sizes, and is charged to the guest's budget. docs/schedule.md says what that bounds.
#pragma once

#include <deque>
#include <map>
#include <optional>

#include "protocol/core/messages.h"
#include "protocol/sequencer/backpressure.h"
#include "protocol/sequencer/release_gate.h"

namespace tercet::protocol {

class Schedule {
 public:
  struct Hosts {
    bool can_seal = false;
    std::optional<Congestion> congestion;
  };

  // `paid_at` is the debt that the guest was born with. An adopted log overrides it.
  Schedule(const Timing& timing, VirtualTime paid_at, const Tracer* tracer = nullptr);
  Schedule(const Schedule&) = delete;

  // Each entry of the log in order, whether adopted or newly sealed.
  void note(const Entry& entry);
  // A start, and a change of gateway, is a slip.
  void begin_epoch(Entry& first);
  // A quorum has sent all that it made up to this entry's horizon, where the guest stood so.
  void on_executed(Index executed, const GuestDemand& demand);
  void on_overrun(Duration behind, VirtualTime now) { outputs_.note_overrun(behind, now); }
  void on_late_median(VirtualTime anchor, VirtualTime time);
  // The replies and log lines of this step, and of some after it, are not kept.
  void on_overflow(VirtualTime step);
  // Call it on each tick that next_tick() asks for, with how the hosts stand on that tick.
  void on_tick(const Hosts& hosts, VirtualTime now);
  std::optional<VirtualTime> next_tick(const Hosts& hosts, VirtualTime now) const;
  // Whether two seats have been able to log an entry, on any tick of this epoch.
  bool has_sealed() const { return has_sealed_; }
  // Writes the guest's place on the ladder into an entry that is about to be sealed, and whether
  // the entry gives it time.
  void stamp(Entry& entry);
  // Whether a slip has been charged since the last entry, so that a new gateway would not know.
  bool has_news() const { return budget_.paid_at() != logged_.paid_at; }

  void on_voted(VirtualTime made, VirtualTime now) { outputs_.note_arrival(made, now); }
  // Outputs that were made before the time returned are to leave now.
  VirtualTime release_outputs(VirtualTime now, VirtualTime oldest_held);
  std::optional<VirtualTime> next_release(VirtualTime now, VirtualTime oldest_held) const;
  Duration delay(VirtualTime now) const { return outputs_.delay(now); }
  std::optional<VirtualTime> next_shorter_delay(VirtualTime now) const {
    return outputs_.next_shorter_delay(now);
  }
  // Acknowledgements have a gate of their own, since they go on while delivery is paused.
  ReleaseGate& acknowledgements() { return acknowledgements_; }

  std::optional<Congestion> congestion(VirtualTime now) const;
  bool withholds_time(VirtualTime now) const;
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

  // The guest does not run in this span.
  struct Gap {
    Index entry = 0;
    VirtualTime from;
    VirtualTime to;
  };
  // A slip that lies in what the guest makes from some step on.
  struct Unseen {
    SlipKind kind;
    VirtualTime until;
  };

  void notice_quorum(bool can_seal, VirtualTime now);
  void notice_congestion(std::optional<Congestion> cause, VirtualTime now);
  bool begins_congestion(std::optional<Congestion> cause, VirtualTime now) const;
  bool runs_between(VirtualTime from, VirtualTime to) const;
  void hear_samples(const BacklogSample& latest);
  VirtualTime settled() const;
  ReleaseGate::Watermarks watermarks(VirtualTime oldest_held) const;

  const Timing timing_;
  SlipBudget budget_;
  LadderState logged_;
  uint64_t slips_before_epoch_ = 0;
  ReleaseGate outputs_;
  ReleaseGate acknowledgements_;

  // What is not settled: the batches that a quorum has yet to be given, and the guest's own plans.
  std::deque<Undelivered> undelivered_;
  Index executed_ = 0;
  VirtualTime next_activity_;
  std::deque<Gap> gaps_;
  // Of the last entry.
  VirtualTime horizon_;
  bool withheld_ = false;

  // A guest's own backlog is no slip, since all replicas sample it at the same virtual times. But a
  // sample must take effect on the schedule, like an output.
  std::map<VirtualTime, std::optional<Congestion>> samples_;
  BacklogSample last_sample_;
  std::optional<Congestion> backlog_;

  // Each is charged when its step leaves. The moment at which the gateway learnt of it would tell
  // more, through the rung.
  std::multimap<VirtualTime, Unseen> unseen_;
  std::optional<VirtualTime> last_late_median_;

  std::optional<Congested> congested_;
  bool can_seal_ = false;  // On the last tick.
  bool has_sealed_ = false;
  VirtualTime resumption_paid_until_;
  bool jump_is_paid_ = false;  // The next entry may skip without a slip of its own.
};

}  // namespace tercet::protocol
