// Puts off the judging of steps while the gateway's own network, or a disk that all hosts share, is
// stalled.
//
// The problem: such a stall makes all of a guest's copies late. That would be a slip with a hold,
// and a charge whenever the copies come on both sides of a try. So after each tick that seals a
// batch, the gateway calls the roll of its bystanders: see controller::Bystander. The step is not
// judged until one of them has answered, and the seats have had some more time.
//
// For example, with a deadline of 12 ms, the roll for the tick 80 is called at 84. If an answer has
// come by 88, the step is judged at 92, as it would be without bystanders. If the disk stalls from
// 81 to 97, the answer counts at 98, and the step is judged at 106 with no slip.
//
// Invariants:
//
//   1. No host is asked, and nothing that a host does decides whether or when the roll is called.
//      So these waits need no meter. journal/bystanders.md has the attack on hosts as bystanders.
//   2. The quickest answer counts, and a lone survivor is not asked. So one bystander that is
//      slow or lost delays nothing.
//   3. If none is prompt for kLongestWait, nothing more waits until one is prompt again.
//
// Bystanders that are all lost at once look like a stall. So after kPrompt of silence, a guest's
// ScheduledEgress looks whether its seats have answered all the same. That look is metered.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "common/model/bystander_address.h"
#include "common/runtime/loop.h"
#include "common/runtime/network.h"
#include "common/spec/spec.h"

namespace tercet::gateway {

class Bystanders {
 public:
  static constexpr Duration kLongestWait = 512ms;
  // A disk or a network that is always slower than this needs a longer deadline.
  static constexpr Duration kPrompt = 64ms;

  Bystanders(Loop& loop, Network& network);

  // A guest whose operator has chosen less latency or fewer slips than the defaults does not wait.
  static bool are_heeded_by(const Timing& timing, Duration deadline);

  void set_addresses(const std::vector<BystanderAddress>& addresses);

  // A batch has been sealed on this tick. Returns when the roll will be called for it, or nothing
  // if too few bystanders are in touch.
  std::optional<RealTime> call_roll(RealTime tick);
  // When the step of that call may be judged. If that is after now, ask again then.
  RealTime clears_at(RealTime call, Duration deadline) const;
  // When all will have been silent for kPrompt since that call. RealTime::max() once it has ended.
  RealTime doubted_at(RealTime call) const;

  size_t count_in_touch() const;
  uint64_t late_calls() const { return late_calls_; }

 private:
  struct Channel {
    std::unique_ptr<Link> link;
    bool has_answered = false;
    RealTime awaited_since = RealTime::max();  // The oldest question since its last answer.
    RealTime dial_at = RealTime::min();
  };

  bool are_enough_in_touch() const;
  void dial_missing();
  void ask(Channel& channel, RealTime call);
  void on_timer();
  void on_answer(Channel& channel, const SharedBytes& message);
  void close(Channel& channel);
  void end_calls_through(RealTime call, RealTime at);

  Loop& loop_;
  Network& network_;
  const std::unique_ptr<Timer> timer_;
  std::map<BystanderAddress, Channel> channels_;
  // By when each is due, and when the wait for it ended. Those that still wait are the last ones.
  std::map<RealTime, std::optional<RealTime>> calls_;
  RealTime asked_through_ = RealTime::min();
  RealTime ended_through_ = RealTime::min();
  RealTime gives_up_at_ = RealTime::max();  // Unless a prompt answer comes.
  uint64_t late_calls_ = 0;
};

}  // namespace tercet::gateway
