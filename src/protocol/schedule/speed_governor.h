// Slows a guest whose work takes more real time than its clock charges: an *overrun*.
//
// The attack: a guest misses the cache just enough to be always late on its slowest host. That is
// no slip, since the other two are on time. But now a neighbour on either of those decides each
// slip alone. So each replica times the guest's work, and says when it has fallen behind the
// guest's clock.
//
// A neighbour can make one replica say that, so one host's word changes nothing that the guest
// sees. The guest is slowed by a sixth when a second host says so of the same work, or when a step
// is late meanwhile, which also takes a second host. Two hosts' words on different work prove
// nothing: a neighbour may have troubled one and then the other. The guest gets each sixth back by
// a timetable.
//
// If one host always overruns, a neighbour on another chooses when the second says so. So unless a
// step is late, which has its own blame, the guest is slowed only on a multiple of two minutes.
//
// A host that is slow because it is busy shows no overrun. A seat there is blamed for the slips in
// which the guest's computation kept it late (see StragglerWatch), and the first blame has it
// replaced. That cannot always be done, so further blames of the same seat have a debt of their
// own. Each takes 20 minutes to pay off. The guest may owe one, and each further one halves its
// speed. That soon ends them: a guest that needs under a fifth of its hosts' time is blamed for
// none. So it can have a few at first, and three an hour.
//
// The debt outlives the deployment. A new one on the same hosts would have a first blame again, so
// the guest bequeaths its latest first blame too.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "common/base/ids.h"
#include "common/spec/ladder.h"

namespace tercet::protocol {

// Whether a seat was blamed already. These are the sizes of a straggler's slip.
enum class Blame { kFirst, kAgain };

class SpeedGovernor {
 public:
  explicit SpeedGovernor(const Timing& timing)
      : recovery_(kRefillsToRecover * timing.slip_refill),
        grid_(round_up(VirtualTime(kGrid), timing.tick).time_since_epoch()) {}

  // A replica has overrun, in work that it did at about `made`. See Progress::overran for zero.
  void on_overrun(const HostId& host, VirtualTime made) {
    if (made <= slowed_at_) return;
    have_two_agreed_ |= std::ranges::any_of(witnesses_, [&](const Witness& other) {
      return other.host != host && other.is_near(made, kSameWork);
    });
    if (witnesses_.size() == kMostWitnesses) witnesses_.erase(witnesses_.begin());
    witnesses_.push_back({host, made});
  }
  void on_late_step(VirtualTime step) {
    was_late_ |=
        std::ranges::any_of(witnesses_, [&](const Witness& any) { return any.is_near(step, 1s); });
  }
  bool wants_slowdown() const { return have_two_agreed_ || was_late_; }
  // The first tick for that, from `now` on.
  VirtualTime slowdown_due(VirtualTime now) const {
    if (was_late_) return now;
    return have_two_agreed_ ? round_up(now, grid_) : VirtualTime::max();
  }

  // From this tick on. The caller has charged a slip.
  void slow_down(VirtualTime now, unsigned sixths = 1) {
    slowed_until_ = std::max(slowed_until_, recovers_from(now)) + sixths * recovery_;
    slowed_until_ = std::min(slowed_until_, recovers_from(now) + kMostSlowdown * recovery_);
    slowed_at_ = now;
    if (sixths == 1) overran_at_ = now;
    witnesses_.clear();
    have_two_agreed_ = was_late_ = false;
  }
  // The caller has charged a slip for this too.
  void charge_straggler(Blame blame, VirtualTime now) {
    const VirtualTime with_one_more = std::max(stragglers_paid_at_, now) + kStragglerRefill;
    if (blame == Blame::kFirst) {
      bequest_paid_at_ = with_one_more;
    } else {
      bequest_paid_at_ = std::max(bequest_paid_at(), now) + kStragglerRefill;
      stragglers_paid_at_ = with_one_more;
      if (overran_at_ >= now - 1s) keep_slowdown(now);
    }
  }
  // A slip that a straggler may have had a part in. It slows nothing, however often it comes.
  void suspect(VirtualTime now) {
    bequest_paid_at_ = std::max(bequest_paid_at_, now + kStragglerRefill);
  }
  // It has lately had such a slip or a blame, or its tenant had when it was born. See SlowLogger.
  bool is_suspect(VirtualTime now) const { return now < bequest_paid_at(); }
  VirtualTime bequest_paid_at() const { return std::max(bequest_paid_at_, stragglers_paid_at_); }
  // See slowed_mips().
  unsigned slowdown(VirtualTime now) const {
    const auto periods_until = [&](VirtualTime end, Duration period) -> unsigned {
      return end <= now ? 0 : (end - now - 1ns) / period + 1;
    };
    const unsigned halvings =
        periods_until(stragglers_paid_at_ - kStragglerRefill, kStragglerRefill);
    return std::min(periods_until(slowed_until(now), recovery_) + halvings * kSixthsToHalve,
                    kMostSlowdown);
  }

  // What the log carries.
  VirtualTime slowed_until(VirtualTime now) const {
    return slowed_until_ - (recovers_from(now) - now);
  }
  VirtualTime stragglers_paid_at() const { return stragglers_paid_at_; }
  void inherit(VirtualTime slowed_until, VirtualTime stragglers_paid_at) {
    slowed_until_ = slowed_until;
    stragglers_paid_at_ = stragglers_paid_at;
  }
  // What the last gateway reported that the guest would bequeath. That is at most one blame more
  // than it owes, so any more is a blame that was still waiting to be charged or logged. The report
  // may be old, so it is believed for only one such.
  void adopt_bequest(Duration debt, VirtualTime now) {
    if (debt <= 0ns) return;
    const VirtualTime owed = std::max(stragglers_paid_at_, now);
    bequest_paid_at_ = now + std::min(debt, owed - now + 2 * kStragglerRefill);
    if (bequest_paid_at_ - kStragglerRefill > owed) {
      stragglers_paid_at_ = bequest_paid_at_ - kStragglerRefill;
    }
  }

 private:
  // A guest that always overruns is slowed again whenever it gets a sixth back. That must cost it
  // far fewer slips than it pays off.
  static constexpr int kRefillsToRecover = 6;
  static constexpr unsigned kMostSlowdown = 40;  // A thousandth of its speed is left.
  static constexpr Duration kGrid = 2min;        // So it tells 30 bits an hour at most.
  // In the guest's time. A replica that runs at half its guest's speed reports every 4 ms of that.
  static constexpr Duration kSameWork = 8ms;
  // A slower host reports on the same work later, when a quicker one has gone on.
  static constexpr size_t kMostWitnesses = 64;

  struct Witness {
    HostId host;
    VirtualTime made;

    bool is_near(VirtualTime time, Duration within) const { return abs(time - made) <= within; }
  };

  // If it got a sixth back in two minutes it would be blamed again then, and soon be halved.
  void keep_slowdown(VirtualTime now) {
    slowed_until_ += now + kStragglerRefill - recovers_from(now);
    kept_until_ = now + kStragglerRefill;
  }
  VirtualTime recovers_from(VirtualTime now) const { return std::max(now, kept_until_); }

  const Duration recovery_;
  const Duration grid_;
  VirtualTime slowed_until_;
  VirtualTime stragglers_paid_at_;
  VirtualTime bequest_paid_at_;  // It is not in the log.
  VirtualTime slowed_at_;
  std::optional<VirtualTime> overran_at_;  // When it was last slowed for that.
  VirtualTime kept_until_;                 // It gets no sixth back before. This is not in the log.
  std::vector<Witness> witnesses_;         // The latest, since the guest was last slowed.
  bool have_two_agreed_ = false;
  bool was_late_ = false;
};

}  // namespace tercet::protocol
