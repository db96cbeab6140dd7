// Which stored timers a program's open requests may be waiting for.
//
// The problem: five requests charge their cards, set a timer, and reply once its handler has booked
// them as a batch. An upgrade leaves timers to the new program, which knows nothing of those five.
//
// A host sees two signs of such a wait:
// - The program has replied when nothing but a timer had woken it. It must not overlap then: both
//   programs would set the timer of one name, which fires once.
// - It has set a timer that is soon due, and gone on to other events with no reply. That is all
//   there is to see of its first batch. Such a timer is known by its time.
#pragma once

#include <algorithm>
#include <deque>
#include <optional>

#include "common/base/fields.h"

namespace tercet::replica {

class AwaitedTimers {
 public:
  // `deadline` is the uptime at which the wait that it ends would have timed out.
  void on_timer_event(uint64_t deadline, uint64_t uptime) {
    if (deadline > uptime) undisturbed_until_ = deadline;
    is_in_handler_ = true;
    set_since_event_ = 0;
  }
  void on_timeout() {
    is_in_handler_ = false;
    set_since_event_ = 0;
  }
  void on_request_or_result() {
    on_timeout();
    undisturbed_until_ = 0;
  }
  // Any open request up to `last_request` may await it. A handler that sets the next timer is a
  // job.
  void on_timer_set(uint64_t due, uint64_t last_request) {
    if (is_in_handler_) return;
    if (timers_.size() >= kMostTimers) timers_.pop_front();
    timers_.push_back({due, last_request});
    ++set_since_event_;
  }
  // No request before `oldest_open` is still open.
  void on_reply(uint64_t oldest_open, uint64_t uptime) {
    has_replied_to_timer_ |= uptime < undisturbed_until_;
    for (; set_since_event_ > 0 && !timers_.empty(); --set_since_event_) timers_.pop_back();
    while (!timers_.empty() && timers_.front().last_request < oldest_open) timers_.pop_front();
  }
  // For the turn in which a draining program is given its event. It gets no second one.
  void grant(uint64_t due) {
    granted_ = due;
    is_in_handler_ = true;
    set_since_event_ = 0;
    std::erase_if(timers_, [&](const Timer& timer) { return timer.due == due; });
  }

  bool has_replied_to_timer() const { return has_replied_to_timer_; }
  bool contains(uint64_t due) const {
    return std::ranges::find(timers_, due, &Timer::due) != timers_.end();
  }
  bool has_any_from(uint64_t due) const {
    return std::ranges::any_of(timers_, [&](const Timer& timer) { return timer.due >= due; });
  }
  bool is_granted(uint64_t due) const { return is_in_handler_ && granted_ == due; }

  bool operator==(const AwaitedTimers&) const = default;
  TERCET_FIELDS(timers_, set_since_event_, undisturbed_until_, granted_, is_in_handler_,
                has_replied_to_timer_)

 private:
  static constexpr size_t kMostTimers = 1024;

  struct Timer {
    uint64_t due = 0;  // By the guest's calendar.
    uint64_t last_request = 0;

    bool operator==(const Timer&) const = default;
    TERCET_FIELDS(due, last_request)
  };

  std::deque<Timer> timers_;  // In the order in which they were set.
  uint64_t set_since_event_ = 0;
  uint64_t undisturbed_until_ = 0;
  std::optional<uint64_t> granted_;
  bool is_in_handler_ = false;
  bool has_replied_to_timer_ = false;
};

}  // namespace tercet::replica
