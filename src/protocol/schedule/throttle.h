// Refuses the part of a guest's requests that its hosts cannot run.
//
// Say that a guest is offered 1,000 requests a second, and its hosts can run 400. A queue forms of
// entries that they have saved and not yet run. While that queue stands the hosts are flat out, so
// what they get done meanwhile is their capacity. The throttle measures it, and *cuts* the admitted
// rate to a little less: 360 a second. First it admits nothing, until the queue has gone.
//
// Only a queue can show the capacity again, so the limit then grows: hardly at all at first, and
// ever faster. It passes the last capacity after a *period*, and is twice that after
// two. The period is 2 s after a first cut, so a mistake is soon over. It lengthens with each
// further cut, until cuts come more slowly than slips are paid off.
//
//   limit      /|          /|                   /|
//   capacity -/-|--------/--|----------------/---|----
//            /  |____.--'   |________...---'     |____
//
// Hosts that are nine tenths busy often miss a deadline, and each miss would be a slip. So a guest
// with a limit keeps a rung that leaves room for a short queue: its *allowance*. The next cut comes
// before that room is used up. The limit is *lifted*, and the allowance with it, once nothing has
// been refused and no queue has stood for 3 s.
//
// Requests that come in *bursts* make no queue that stands. Each burst is a queue of its own, and
// must be run within the allowance. So their limit is on the size of a burst: it is saved up for
// most of the allowance, and is cut when a burst takes longer than that.
//
// A stall is no overload: nothing gets done during it, and the queue that it leaves soon goes. Nor
// is a slow network or disk, which makes no such queue.
//
// The two classes here are the two sides of the bound. CapacityMeter sees the hosts' real pace, and
// all that leaves it is a cut to one of kCutShares, or a lift. Each is a slip. Throttle sees only
// those and the guest's own arrivals, so its refusals tell nothing more.
#pragma once

#include <deque>
#include <optional>

#include "common/spec/slips.h"
#include "protocol/schedule/burst_watch.h"

namespace tercet::protocol {

class Throttle {
 public:
  explicit Throttle(const Timing& timing);

  // Asked once for each request that could be taken, with the tick in which it came.
  bool admits(VirtualTime now);
  // In its place, for each that is refused because the guest is congested.
  void note_refusal(VirtualTime now);
  // Admits this share of the recent rate from now on. The guest is on `rung`, so what it was given
  // within that rung's wait may still be queued. Returns when that should have been run.
  VirtualTime cut(double share, Rung rung, bool is_out_of_slips, VirtualTime now);
  void lift() { limit_.reset(); }

  bool has_limit() const { return limit_.has_value(); }
  // The first tick on which the limit may be lifted, if the hosts last had a queue at `busy_at`.
  VirtualTime lifts_at(VirtualTime busy_at) const;
  const BurstWatch& arrivals() const { return arrivals_; }
  // Requests a second, in the last ticks before `now`.
  double recent_rate(VirtualTime now) const;
  // What a cut leaves a share of: that, or the rate of a limit that admits the recent bursts.
  double rate_to_cut(VirtualTime now) const;
  // How many requests were admitted in these ticks, of the last few seconds.
  uint64_t admitted_between(VirtualTime from, VirtualTime to) const;
  Rung allowance() const { return allowance_; }

 private:
  struct Limit {
    VirtualTime since;
    Duration period;
    unsigned cuts = 0;  // Since the guest last had no limit.
    double first_rate = 0;
    Duration saved_for;
    double tokens = 0;
    VirtualTime filled_at;
    VirtualTime refused_at;
  };
  struct Count {
    VirtualTime tick;
    uint64_t admitted_before = 0;
  };

  double limit_at(VirtualTime now) const;
  void refill(VirtualTime now);
  uint64_t admitted_before(VirtualTime time) const;

  const Timing timing_;
  const Rung allowance_;
  std::optional<Limit> limit_;
  BurstWatch arrivals_;
  uint64_t admitted_ = 0;
  std::deque<Count> counts_;  // One for each recent tick that admitted any.
};

class CapacityMeter {
 public:
  explicit CapacityMeter(const Throttle& throttle) : throttle_(throttle) {}

  // Two hosts have run the guest up to `settled`, and have saved `queue` of its time beyond that.
  void on_progress(VirtualTime settled, Duration queue, VirtualTime now);
  // Call it just before that. Both times are ticks in which requests came, and `settled` is past
  // `saved` if the hosts have nothing left to run.
  void time_bursts(VirtualTime settled, VirtualTime saved, VirtualTime now);
  // The guest has been held up for so long, until `end`. The work that this leaves is no overload.
  void on_stall(Duration length, VirtualTime end);
  // When a queue last stood, however short it was.
  VirtualTime busy_at() const { return busy_at_; }
  bool wants_cut() const { return capacity_ || burst_capacity_; }
  // The size of that cut, which is an index into kCutShares.
  uint32_t take_cut(VirtualTime now);

 private:
  // A time in which the hosts have had a queue throughout, and have never stalled.
  struct BusySpell {
    VirtualTime since;
    VirtualTime settled_then;
    VirtualTime progressed_at;
    VirtualTime settled;
  };

  // From a moment at which the hosts had something saved to run, until they have nothing.
  struct Run {
    VirtualTime since;
    VirtualTime settled_then;
  };

  bool is_overload(Duration queue, Duration lasted, VirtualTime now) const;

  const Throttle& throttle_;
  std::optional<BusySpell> busy_;
  std::optional<double> capacity_;  // In requests a second.
  std::optional<Run> run_;
  std::optional<double> burst_capacity_;  // The same, by the last run.
  VirtualTime cut_at_;
  VirtualTime busy_at_;
  VirtualTime excused_until_;
};

}  // namespace tercet::protocol
