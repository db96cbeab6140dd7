// A guest's only sense of time: instructions at a fixed rate, and jumps where it waited.
#pragma once

#include <algorithm>
#include <cstdint>

#include "common/base/fields.h"
#include "common/base/time.h"

namespace tercet::guest {

class Clock {
 public:
  static constexpr uint32_t kMaxMips = 10'000;

  Clock() = default;
  explicit Clock(uint32_t mips) : mips_(mips) {}

  // The time at this instruction count, which is no earlier than that of the last jump.
  VirtualTime at(uint64_t count) const {
    const uint64_t since = count - base_count_;
    if (since <= UINT64_MAX / 1000) [[likely]]
      return base_time_ + Duration(since * 1000 / mips_);
    return base_time_ + Duration(since / mips_ * 1000 + since % mips_ * 1000 / mips_);
  }

  // The first count at which it is `time` or later, or the largest if there is none. A guest that
  // is never idle makes no jump, so the span since the last may be its whole life.
  uint64_t count_at(VirtualTime time) const {
    const uint64_t span = time > base_time_ ? (time - base_time_).count() : 0;
    uint64_t count = 0;
    const bool overflows =
        __builtin_mul_overflow(span / 1000, mips_, &count) ||
        __builtin_add_overflow(count, (span % 1000 * mips_ + 999) / 1000, &count) ||
        __builtin_add_overflow(count, base_count_, &count);
    return overflows ? UINT64_MAX : count;
  }

  // The fewest instructions that take `span`, or a day if that is less.
  uint64_t worth(Duration span) const {
    return (std::clamp<Duration>(span, 0ns, 24h).count() * uint64_t{mips_} + 999) / 1000;
  }

  // Does nothing if it is already `time` or later.
  void jump(uint64_t count, VirtualTime time) {
    if (time <= at(count)) return;
    base_count_ = count;
    base_time_ = time;
  }

  // The count and the time of its last jump.
  struct Base {
    uint64_t count;
    VirtualTime time;
  };
  Base base() const { return {base_count_, base_time_}; }
  void set_base(Base base) {
    base_count_ = base.count;
    base_time_ = base.time;
  }

  void set_speed(uint64_t count, uint32_t mips) {
    if (mips == mips_) return;
    base_time_ = at(count);
    base_count_ = count;
    mips_ = mips;
  }

  TERCET_FIELDS(mips_, base_count_, base_time_)

 private:
  uint32_t mips_ = 1;
  uint64_t base_count_ = 0;
  VirtualTime base_time_;
};

// The deadline that never comes.

// For spans that a guest chose, which may be too long to add.
constexpr VirtualTime deadline_after(VirtualTime now, uint64_t nanoseconds) {
  return nanoseconds < static_cast<uint64_t>((kNever - now).count()) ? now + Duration(nanoseconds)
                                                                     : kNever;
}

}  // namespace tercet::guest
