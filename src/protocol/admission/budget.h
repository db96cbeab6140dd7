// How many of a guest's requests are admitted: one leaky bucket, with one rate and its reason.
//
// Invariant: the budget is public. It sees only the guest's arrivals, what has been released on its
// schedule, and the cuts that Admission has paid for. So its refusals tell nothing of any host.
//
// The rate is the least of three limits:
//
//   by price       Always there: 1.5 times what the guest's clock could run, if each request cost
//                  what its recent ones did. It trims a flood before any queue can be seen.
//   by the guest   Once its own queue has stood: what it got through meanwhile.
//   by the hosts   Once two seats have fallen behind: a little less than they ran.
//
// Only a queue can show a capacity, so the last two grow: hardly at first, by a ninth after one
// period, and to more than twice after two.
//
// The bucket usually holds 0.9 s of the rate, so a burst that can be run before its Retry-After is
// taken whole. After a refusal the budget is *strict*, and the bucket holds 96 ms, so that what is
// admitted is answered promptly. That lasts for as long as more is offered than the rate allows.
// Say the rate is 200 a second. Of 300 requests every half second, 21 are admitted each time. Of 50
// every half second, all are. A long flood is likely to go on after a lull, so strictness outlasts
// it by a quarter of its length, up to nearly a second.
#pragma once

#include <optional>

#include "common/base/time.h"
#include "protocol/admission/recent_count.h"

namespace tercet::protocol {

class AdmissionBudget {
 public:
  enum class Reason : uint8_t { kGuest, kHosts };

  explicit AdmissionBudget(Duration tick) : tick_(tick) {}

  // Why the request that came in this tick is refused, if it is. Ask once for each.
  std::optional<Reason> refusal(VirtualTime now);
  // In its place, for a request that is refused for another cause.
  void count_refusal(VirtualTime now);

  // A reply has left, which `took` so long by the guest's clock. At most `work` of that was
  // computing.
  void on_reply(Duration work, Duration took, VirtualTime now);
  // Or a 202 in its place.
  void on_acknowledged(VirtualTime now) { answers_.add(1, now); }
  // The results of calls, as they are sealed.
  void on_results(uint64_t count, VirtualTime anchor) { results_.add(count, anchor); }
  // The guest's own queue has stood since then, and nothing is admitted until it has gone.
  void on_queue_stands(VirtualTime since, VirtualTime sampled_at);
  void on_queue_gone(VirtualTime sampled_at, VirtualTime now);

  // The hosts can run only `rate`, and may still have what was admitted in the last `queued_for`,
  // and the results that earlier requests await. Returns when they should have run all that.
  // Nothing is admitted until then.
  VirtualTime cut(double rate, Duration queued_for, VirtualTime now);
  void lift() { by_hosts_.reset(); }
  bool is_cut() const { return by_hosts_.has_value(); }
  // After a cut the hosts' limit hardly grows, until it is given a shorter period.
  bool grows_slowly() const;
  void let_grow(Duration period, VirtualTime now);

  // Requests a second: the most that the hosts are being given.
  double load(VirtualTime now) const;
  // Requests a second that the hosts have lately run, if their queue is no longer than this.
  double carried(Duration queued_for, VirtualTime now) const;
  // Whether the last half second admitted requests much faster than the last few seconds did.
  bool has_load_risen(VirtualTime now) const;
  // And whether those were many, and are still coming.
  bool sees_a_surge(VirtualTime now) const;
  // Whether the guest computes enough to fill a host, and its load is still growing.
  bool is_heavy_and_growing(VirtualTime now) const;
  // How long the bucket takes to empty, if it holds more than a strict one may. The hosts then
  // rightly have a queue.
  std::optional<Duration> burst_left(VirtualTime now) const;
  bool is_strict(VirtualTime now) const;
  VirtualTime refused_at() const { return refused_at_; }
  // By the anchors of their batches.
  const RecentCount& admitted() const { return admitted_; }
  const RecentCount& results() const { return results_; }
  // What a request has lately brought the hosts: itself, and the results of its calls.
  double inputs_per_request(VirtualTime now) const;
  // Whether its requests spend long waiting for calls.
  bool awaits_calls() const { return took_ > 8 * tick_; }

 private:
  struct Limit {
    double first_rate = 0;
    VirtualTime since;
    Duration period;

    double rate_at(VirtualTime now) const;
  };
  struct Total {
    VirtualTime at;
    uint64_t count = 0;

    double rate_until(const Total& later) const;
  };
  struct StandingQueue {
    Total admitted;
    Total replies;
  };

  double recent_rate(VirtualTime now) const;
  void drain(VirtualTime now);
  void choose_rate(VirtualTime now);
  bool is_flooded(VirtualTime now) const;
  void note_refusal(VirtualTime now);
  void become_strict(VirtualTime now);
  double depth() const;
  double strict_depth() const;

  const Duration tick_;
  double price_ = 1e-6;  // In seconds: the lower quartile of recent replies' work.
  std::optional<Limit> by_guest_;
  std::optional<Limit> by_hosts_;
  double rate_ = 1e6;
  Reason reason_ = Reason::kGuest;

  // In requests. Both drain at the rate.
  double level_ = 0;
  double offered_ = 0;  // What the level would be, had nothing been refused.
  VirtualTime drained_at_;
  bool is_strict_ = false;
  VirtualTime refused_at_;
  VirtualTime flood_began_;
  VirtualTime strict_until_;

  RecentCount admitted_;
  RecentCount results_;
  RecentCount answers_;
  uint64_t replies_ = 0;
  // Of recent replies, on average.
  Duration work_{};
  Duration took_{};
  std::optional<StandingQueue> queue_;
  Total last_queue_gone_;
};

}  // namespace tercet::protocol
