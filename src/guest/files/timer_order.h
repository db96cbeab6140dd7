// Where one commit's timers go in the queue, if their times have passed.
//
// They keep their times, and so their order. But a handler that keeps setting its timer in the past
// would then always be first. So a handler's past times are kept only if all are well after that of
// the timer in hand, as when daily bills catch up after an outage. Otherwise each counts as now,
// plus a nanosecond for each earlier time in the commit.
#pragma once

#include <algorithm>
#include <span>

#include "common/base/time.h"
#include "guest/files/agenda.h"

namespace tercet::files {

class TimerOrder {
 public:
  TimerOrder(std::span<const AgendaWrite> writes, uint64_t now, Format format)
      : now_(now), keeps_past_times_(format_rules::orders_overdue_timers(format)) {
    for (const AgendaWrite& write : writes) {
      if (write.queue == AgendaQueue::kTimers && write.value)
        times_.push_back(load_at<int64_t>(*write.value, 0));
    }
    std::ranges::sort(times_);
  }

  // A handler's transaction begins by removing a timer that has been taken.
  void on_removed(const AgendaEntry::Progress& timer) {
    if (timer.attempts > 0)
      earliest_kept_ = std::max(earliest_kept_, timer.created + kLeastAdvance.count());
  }

  // Its `created` is the time at which it is first due. Before format 5, that is when it was set.
  AgendaEntry::Progress progress_of(int64_t time) const {
    if (!keeps_past_times_) return {static_cast<uint64_t>(std::max<int64_t>(time, now_)), now_};
    uint64_t due = std::max<int64_t>(time, 0);
    if (due < now_ && std::cmp_less(std::max<int64_t>(times_.front(), 0), earliest_kept_))
      due = now_ + (std::ranges::lower_bound(times_, time) - times_.begin());
    return {due, due};
  }

 private:
  static constexpr Duration kLeastAdvance = 100ms;

  const uint64_t now_;
  const bool keeps_past_times_;
  std::vector<int64_t> times_;
  uint64_t earliest_kept_ = 0;
};

}  // namespace tercet::files
