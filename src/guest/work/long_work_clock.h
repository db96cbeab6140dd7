// Times a guest's present computation, for the notices of common/exchange/long_work.h.
//
// The guest is interrupted at notice_at(), so where a host ends its slices does not show. During a
// run that time may only move later.
//
// A job that works "for 2 ms" by a clock that stands (see held_clock.h) spins until the held span
// is over. A notice of that would have its outputs wait as long again, and that wait is the next
// held span, so one pause would slow the guest for good. So a notice is left out if the guest has
// just read a clock that stands. A computation that does not watch the clock is reported as ever.
#pragma once

#include <optional>

#include "common/base/codec.h"
#include "common/exchange/long_work.h"

namespace tercet::replica {

class LongWorkClock {
 public:
  void on_input() { has_had_input_ = true; }
  bool is_due(VirtualTime now) const { return notice_at_ && now >= *notice_at_; }
  // Requires is_due(). Empty if the guest is only waiting for its clock to move.
  std::optional<Output> take_notice(VirtualTime now) {
    const bool is_waiting = now < watches_clock_until_.value;
    if (!is_waiting) work_.so_far = work_.next_notice();
    notice_at_ = now + work_.until_next_notice();
    if (is_waiting) return std::nullopt;
    return Output{OutputKind::kLongWork, static_cast<uint64_t>(now.time_since_epoch().count()), now,
                  SharedBytes(encode(work_))};
  }
  // Before each run. Nothing may be seen of a start, so there is no notice before the first input.
  void on_run(VirtualTime now) {
    if (!has_had_input_ || notice_at_) return;
    work_.so_far = 0ns;
    notice_at_ = now + work_.until_next_notice();
  }
  void on_read_of_held_clock(VirtualTime now) {
    watches_clock_until_ = {now + LongWork::kFirstNotice};
  }
  VirtualTime notice_at() const { return notice_at_.value_or(kNever); }
  void on_look_for_input(VirtualTime now) {
    work_.so_far = 0ns;
    if (notice_at_) notice_at_ = std::max(*notice_at_, now + LongWork::kFirstNotice);
  }
  void on_stopped() { notice_at_.reset(); }

  TERCET_FIELDS(work_, has_had_input_, notice_at_, watches_clock_until_)

 private:
  LongWork work_;
  bool has_had_input_ = false;
  std::optional<VirtualTime> notice_at_;
  Since<Format::kSixth, VirtualTime> watches_clock_until_;
};

}  // namespace tercet::replica
