#include "gateway/threads/departures.h"

#include <algorithm>

namespace tercet::gateway {

Departures::Departures(Loop& loop)
    : loop_(loop), draws_(loop), timer_(loop.make_punctual_timer([this] { write_due(); })) {}

void Departures::add(RealTime when, Task write) {
  if (heap_.empty() || when < heap_.front().when) timer_->set(when);
  heap_.push_back({when, added_++, std::move(write)});
  std::push_heap(heap_.begin(), heap_.end(), std::greater{});
}

void Departures::add_unscheduled(RealTime arrived, Task write, Duration spread) {
  add(std::max(arrived + kAllowance, loop_.now()) + draws_.within(spread), std::move(write));
}

net::Hold Departures::hold(Duration spread) {
  return [this, spread](RealTime arrived, Task write) {
    add_unscheduled(arrived, std::move(write), spread);
  };
}

void Departures::write_due() {
  const RealTime now = loop_.now();
  while (!heap_.empty() && heap_.front().when <= now) {
    std::pop_heap(heap_.begin(), heap_.end(), std::greater{});
    const Task write = std::move(heap_.back().write);
    heap_.pop_back();
    write();
  }
  if (!heap_.empty()) timer_->set(heap_.front().when);
}

}  // namespace tercet::gateway
