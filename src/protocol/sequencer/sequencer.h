// The gateway's side of the protocol, for one guest in one epoch: it recovers the log, seals new
// entries, decides their medians, and votes the outputs. It does no I/O and reads no clock.
//
// sequencer.cpp is a request's way; sequencer_peers.cpp brings replicas in and puts them out;
// sequencer_recovery.cpp begins the epoch; sequencer_reports.cpp says how the guest stands.
#pragma once

#include <optional>
#include <vector>

#include "protocol/core/entry_log.h"
#include "protocol/core/tracer.h"
#include "protocol/sequencer/cadence.h"
#include "protocol/sequencer/checkpointer.h"
#include "protocol/sequencer/decider.h"
#include "protocol/sequencer/overload.h"
#include "protocol/sequencer/progress_tracker.h"
#include "protocol/sequencer/timekeeper.h"
#include "protocol/sequencer/vote.h"

namespace tercet::protocol {

class Sequencer {
 public:
  // What a sequencer asks of its gateway. None may change the sequencer before it returns.
  class Effects {
   public:
    virtual void send(const Member& to, Session session, const ToFollower& message) = 0;
    // Whether an output is still awaited. It is not once it has passed.
    virtual bool awaits(OutputKind kind, uint64_t id) const = 0;
    virtual InputId first_awaited() const = 0;
    virtual void on_voted(Output output) = 0;
    // The inputs of each entry in the log that this epoch adopts, before any output is voted.
    virtual void on_adopted(ByteView inputs) = 0;
    virtual CalendarVote calendar_vote(const Assignment& assignment) const = 0;

   protected:
    ~Effects() = default;
  };

  struct Now {
    RealTime real;
    WallTime wall;
  };

  struct Inputs {
    SharedBytes bytes;
    size_t count = 0;
    bool prompt = false;  // See Append.
  };

  Sequencer(const GuestSpec& spec, const Assignment& assignment, Duration checkpoint_age,
            Effects& effects);

  // A later version, of the same epoch.
  void reassign(const Assignment& assignment, RealTime now);
  void receive(const HostId& from, Session session, ToSequencer message, RealTime now);
  // False if this guest has no replica there.
  bool on_link_lost(const Member& member, RealTime now);

  // Does whatever is due, sealing apart. Call it after the events above, and at next_wake().
  void poll(Now now);
  std::optional<RealTime> next_wake(RealTime now) const;

  // Whether two seats can log an entry.
  bool can_seal() const;
  // Why no new input should be taken just now, if none should.
  std::optional<ByteView> congestion(RealTime now) const;
  // Whether this tick has no entry yet.
  bool tick_is_free(RealTime now) const { return anchor(now) > log_[log_.last()].anchor; }
  // Call it once on a tick on which inputs are due, if can_seal(). If false, they wait for the
  // next, and the seats are polled meanwhile if need be.
  bool takes_inputs(const Cadence::Waiting& waiting, RealTime now);
  // Seals this tick's entry. It must be free, and can_seal().
  const Entry& seal(Inputs inputs, RealTime now);
  // Seals an entry with no inputs if there is something to say, or the guest needs time.
  void seal_if_needed(RealTime now);

  // Every entry up to here is synced on two seats.
  Index saved() const { return saved_; }
  bool deposed() const { return deposed_; }
  VirtualTime virtual_time(RealTime now) const {
    return VirtualTime(now.time_since_epoch() + clock_offset_);
  }
  RealTime real_time(VirtualTime time) const {
    return RealTime(time.time_since_epoch() - clock_offset_);
  }

  GuestState state() const;
  // The furthest that two replicas have said. No input counts as saved before they have said it.
  Lifecycle lifecycle() const { return lifecycle_; }
  // Changes whenever report() changes in more than its lags and counters.
  uint64_t report_signature(RealTime now) const;
  GuestReport report(RealTime now) const;
  std::vector<trace::Decided> recent_decisions() const;

  void set_trace_sink(trace::Sink* sink);
  const Tracer& tracer() const { return tracer_; }

 private:
  struct Sealing {
    RealTime when;
    bool prompt = false;
  };

  // sequencer.cpp
  VirtualTime anchor(RealTime now) const;
  // Under the other rules nothing is due on a tick, so nothing can be late.
  bool keeps_schedule() const { return timing_.rule == TimingRule::kAnchored; }
  std::optional<RealTime> next_entry_due(RealTime now) const;
  Duration run_queue() const;
  bool quorum_is_behind(RealTime now) const;
  bool time_is_withheld(RealTime now) const;
  Entry next_entry(VirtualTime anchor) const;
  const Entry& append(Entry entry, Sealing sealing);
  void handle(Slot slot, Progress& progress, RealTime now);
  void hear_appetite(const Progress& progress);
  void count_copy(Slot slot, Output& copy, RealTime now);
  void count_saved();
  void recount(RealTime now);
  void decide();
  void announce(const Decider::Batch& batch);
  void cut_log(RealTime now);

  // sequencer_peers.cpp
  void send(Slot slot, const ToFollower& message);
  void supervise(Slot slot, RealTime now);
  void fence(Slot slot, RealTime now);
  void handle(Slot slot, LogStatus& status, RealTime now);
  void handle(Slot slot, const Work& work, RealTime now);
  void handle(Slot slot, const Lost& lost, RealTime now);
  void take_on(Slot slot, RealTime now);
  Rebuild rebuild_order(Slot slot, RealTime now) const;
  bool can_feed(const Peer& peer) const;
  void feed(Slot slot, RealTime now);
  CatchUpMonitor::Replay measure_replay(const Peer& peer, const Progress& progress) const;
  void admit(Slot slot, RealTime now);
  void dismiss(Slot slot, RealTime now);
  void mark_down(Slot slot, RealTime now);
  void convict(Slot slot, RealTime now);
  void rewind(Slot slot, RealTime now);
  void forget_votes(Slot slot);
  void trace_seats() const;

  // sequencer_recovery.cpp
  std::vector<LogStatus> statuses() const;
  std::vector<VirtualTime> clock_readings(RealTime now) const;
  void recover(Now now);
  void handle(Slot slot, Fetched& fetched, RealTime now);
  void begin_epoch(Now now);

  // sequencer_reports.cpp
  static trace::Decided describe_decision(const Decider::Batch& batch);

  const GuestId guest_;
  const Timing timing_;
  Assignment assignment_;
  Effects& effects_;
  Tracer tracer_;

  ProgressTracker tracker_;
  uint64_t sessions_ = 0;
  bool deposed_ = false;

  std::optional<RealTime> adopt_at_;  // When to stop waiting for the remaining statuses.
  std::optional<Slot> source_;        // Whose log is being adopted.
  bool fetched_ = false;
  Index epoch_start_ = 0;  // This epoch's first entry; 0 while recovering.

  // From the last checkpoint that two seats have stored. Laggards catch up from it.
  EntryLog<Sealing> log_;
  Index saved_ = 0;
  Duration clock_offset_{};
  Timekeeper timekeeper_;
  Cadence cadence_;
  Overload overload_;

  Decider decider_;
  std::vector<Decision> unannounced_;
  Checkpointer checkpointer_;
  OutputVote vote_;
  RealTime prune_at_;

  Index appetite_as_of_ = 0;
  std::optional<VirtualTime> next_activity_;
  Lifecycle lifecycle_ = Lifecycle::kStartingUp;

  std::optional<RealTime> paused_since_;
  GuestCounters counters_;
};

}  // namespace tercet::protocol
