#include "sim/fakes/scheduler.h"

#include <algorithm>
#include <utility>

namespace tercet::sim {

Scheduler::Handle Scheduler::after(Duration delay, Task task, const Owner* owner) {
  if (free_slots_.empty()) {
    free_slots_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const Handle handle{free_slots_.back(), ++serials_};
  free_slots_.pop_back();
  slots_[handle.slot] = {std::move(task), owner, handle.serial};
  queue_.push({now_ + std::max(delay, 0ns), handle.serial, handle});
  return handle;
}

Task Scheduler::take(uint32_t slot) {
  free_slots_.push_back(slot);
  return std::exchange(slots_[slot], {}).task;
}

void Scheduler::cancel(Handle handle) {
  if (handle.serial != 0 && slots_[handle.slot].serial == handle.serial) take(handle.slot);
}

void Scheduler::cancel_all_of(const Owner* owner) {
  for (uint32_t slot = 0; slot < slots_.size(); ++slot) {
    if (slots_[slot].owner == owner) take(slot);
  }
}

bool Scheduler::step(Instant limit) {
  while (!queue_.empty() && queue_.top().when <= limit) {
    const Due due = queue_.top();
    queue_.pop();
    const Slot& slot = slots_[due.handle.slot];
    if (slot.serial != due.handle.serial) continue;
    if (slot.owner && slot.owner->paused_until > due.when) {
      queue_.push({slot.owner->paused_until, ++serials_, due.handle});
      continue;
    }
    now_ = due.when;
    ++steps_;
    take(due.handle.slot)();
    return true;
  }
  now_ = limit;
  return false;
}

void Scheduler::run_for(Duration duration) {
  const Instant limit = now_ + duration;
  while (step(limit)) continue;
}

bool Scheduler::run_until(const std::function<bool()>& done, Duration patience) {
  const Instant limit = now_ + patience;
  while (!done()) {
    if (!step(limit)) return done();
  }
  return true;
}

}  // namespace tercet::sim
