#include "protocol/sequencer/deadline_meter.h"

#include <algorithm>

#include "protocol/core/limits.h"

namespace tercet::protocol {

void DeadlineMeter::on_executed(Slot slot, Index executed, VirtualTime now) {
  const auto beyond = std::ranges::upper_bound(open_, executed, {}, &Step::entry);
  for (auto step = std::reverse_iterator(beyond); step != open_.rend(); ++step) {
    if (step->completed[slot]) return;
    step->completed[slot] = true;
    step->took[slot] = now - step->began;
  }
}

void DeadlineMeter::count(Slots seats, VirtualTime now) {
  for (; !open_.empty(); open_.pop_front()) {
    const Step& step = open_.front();
    if ((step.completed & seats) != seats && now - step.began < kMaxGap) return;
    count(step, seats, now);
  }
}

void DeadlineMeter::count(const Step& step, Slots seats, VirtualTime now) {
  static_assert(kSeats == 3);
  if (seats.count() != kSeats) return;
  std::array<std::pair<Duration, Slot>, kSeats> arrivals;
  for (Slot slot = 0, found = 0; slot < kSlots; ++slot) {
    if (!seats[slot]) continue;
    arrivals[found++] = {step.completed[slot] ? step.took[slot] : now - step.began, slot};
  }
  std::ranges::sort(arrivals);
  const auto& [first, second, third] = arrivals;
  ++steps_;
  as_it_was_.add(step.began, second.first);
  without_[first.second].add(step.began, third.first);
  without_[second.second].add(step.began, third.first);
  without_[third.second].add(step.began, second.first);
}

// One stall is one slip, as it is at a ReleaseGate: the steps that began during it are part of it.
void DeadlineMeter::Trial::add(VirtualTime began, Duration took) {
  for (size_t at = 0; at < kTrialDeadlines.size() && took > kTrialDeadlines[at]; ++at) {
    if (began < slipping_until[at]) continue;
    ++slips[at];
    slipping_until[at] = began + took;
  }
}

}  // namespace tercet::protocol
