// Times a guest's present computation, for the notices of common/exchange/long_work.h.
//
// The guest is interrupted at notice_at(), so where a host ends its slices does not show. During a
// run that time may only move later.
#pragma once

#include <optional>

#include "common/base/codec.h"
#include "common/exchange/long_work.h"

namespace tercet::replica {

class LongWorkClock {
 public:
  void on_input() { has_had_input_ = true; }
  // Before each run. Nothing may be seen of a start, so there is no notice before the first input.
  std::optional<Output> notice(VirtualTime now) {
    if (!has_had_input_ || (notice_at_ && now < *notice_at_)) return std::nullopt;
    const bool begins = !notice_at_;
    work_.so_far = begins ? 0ns : work_.next_notice();
    notice_at_ = now + work_.until_next_notice();
    if (begins) return std::nullopt;
    return Output{OutputKind::kLongWork, static_cast<uint64_t>(now.time_since_epoch().count()), now,
                  SharedBytes(encode(work_))};
  }
  VirtualTime notice_at() const { return notice_at_.value_or(kNever); }
  void on_look_for_input(VirtualTime now) {
    work_.so_far = 0ns;
    if (notice_at_) notice_at_ = std::max(*notice_at_, now + LongWork::kFirstNotice);
  }
  void on_stopped() { notice_at_.reset(); }

  TERCET_FIELDS(work_, has_had_input_, notice_at_)

 private:
  LongWork work_;
  bool has_had_input_ = false;
  std::optional<VirtualTime> notice_at_;
};

}  // namespace tercet::replica
