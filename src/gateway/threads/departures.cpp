#include "gateway/threads/departures.h"

#include <algorithm>

namespace tercet::gateway {
namespace {

constexpr auto kByTime = [](const auto& one, const auto& other) { return one.when > other.when; };
constexpr auto kByRank = [](const auto& one, const auto& other) {
  return std::pair(one.rank, one.when) > std::pair(other.rank, other.when);
};

template <class T>
void push(std::vector<T>& heap, T item, auto goes_later) {
  heap.push_back(std::move(item));
  std::push_heap(heap.begin(), heap.end(), goes_later);
}

template <class T>
T pop(std::vector<T>& heap, auto goes_later) {
  std::pop_heap(heap.begin(), heap.end(), goes_later);
  T first = std::move(heap.back());
  heap.pop_back();
  return first;
}

}  // namespace

Departures::Departures(Loop& loop)
    : loop_(loop), draws_(loop), timer_(loop.make_punctual_timer([this] { write_due(); })) {}

void Departures::add(RealTime when, Task write) {
  if (waiting_.empty() || when < waiting_.front().when) timer_->set(when);
  rank_ = std::exchange(last_added_, when) == when ? rank_ + 1 : 0;
  push(waiting_, {when, rank_, std::move(write)}, kByTime);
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
  while (true) {
    for (const RealTime now = loop_.now(); !waiting_.empty() && waiting_.front().when <= now;) {
      push(due_, pop(waiting_, kByTime), kByRank);
    }
    if (due_.empty()) break;
    pop(due_, kByRank).write();
  }
  if (!waiting_.empty()) timer_->set(waiting_.front().when);
}

}  // namespace tercet::gateway
