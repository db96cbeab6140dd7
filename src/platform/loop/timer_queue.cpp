#include "platform/loop/timer_queue.h"

namespace tercet::net {

class TimerQueue::Entry final : public Timer {
 public:
  Entry(TimerQueue& owner, Task on_fire)
      : owner_(owner),
        on_fire_(std::make_shared<Task>(std::move(on_fire))),
        place_(owner.queue_.end()) {}
  ~Entry() override { cancel(); }

  void set(RealTime when) override {
    cancel();
    const Queue::key_type key{when, owner_.settings_++};
    if (spare_) {
      spare_.key() = key;
      place_ = owner_.queue_.insert(std::move(spare_)).position;
    } else {
      place_ = owner_.queue_.emplace(key, this).first;
    }
  }

  void cancel() override {
    if (place_ == owner_.queue_.end()) return;
    spare_ = owner_.queue_.extract(std::exchange(place_, owner_.queue_.end()));
  }

  void fire() {
    cancel();
    const std::shared_ptr<Task> outlives_timer = on_fire_;
    (*outlives_timer)();
  }

 private:
  TimerQueue& owner_;
  std::shared_ptr<Task> on_fire_;
  Queue::iterator place_;
  Queue::node_type spare_;
};

std::unique_ptr<Timer> TimerQueue::make_timer(Task on_fire) {
  return std::make_unique<Entry>(*this, std::move(on_fire));
}

RealTime TimerQueue::earliest() const {
  return queue_.empty() ? RealTime::max() : queue_.begin()->first.first;
}

void TimerQueue::fire_due(RealTime now) {
  const uint64_t first_new = settings_;
  for (auto next = queue_.begin(); next != queue_.end() && next->first.first <= now;) {
    if (next->first.second >= first_new) {
      ++next;
    } else {
      // All that lies before it has been set meanwhile, and may be tens of thousands.
      const Queue::key_type fired = next->first;
      next->second->fire();
      next = queue_.upper_bound(fired);
    }
  }
}

}  // namespace tercet::net
