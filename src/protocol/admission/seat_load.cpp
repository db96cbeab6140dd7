#include "protocol/admission/seat_load.h"

#include <algorithm>
#include <utility>

namespace tercet::protocol {
namespace {

// A seat with this much of a queue is flat out, and one that lasts twice as long has stood.
constexpr Duration kShortestQueue = 16ms;
constexpr Duration kShortQueue = 43ms;
constexpr Duration kLongQueue = 128ms;
// A seat that reports no progress for this long has stalled.
constexpr Duration kStall = 100ms;
// It is given so many times a stall's length to make up for it, as any can that is under four
// fifths busy.
constexpr int kStallsToCatchUp = 4;
// Fewer requests say nothing of a rate, and refusing them would not relieve the host.
constexpr uint64_t kFewestRequests = 8;
// Seats finish the same burst at different times, and their measures must meet.
constexpr Duration kMeasureLasts = 512ms;
constexpr double kMostUtilisation = 0.94;

}  // namespace

void SeatLoad::on_report(const Report& report, Limit limit, VirtualTime now) {
  const Report before = std::exchange(last_, report);
  if (spell_ && now - progressed_at_ > kStall) {
    on_stall(now - progressed_at_, now);
    start_over(counts_from_);
  } else if (!spell_ && report.queue) {
    on_stall(*report.queue, now);
  }
  if (!before.queue || report.reached > before.reached) progressed_at_ = now;
  const Duration queue = report.queue.value_or(0ns);
  longest_queue_ = std::max(longest_queue_, queue);

  if (report.done != before.done) {
    measure(limit, now);
    longest_queue_ = queue;
    if (queue < kShortestQueue) spell_.reset();
  }
  if (!report.queue || report.done < counts_from_) {
    spell_.reset();
  } else if (!spell_) {
    spell_ = {now, report.done};
  } else if (queue >= kShortestQueue && now - spell_->since >= 2 * kShortestQueue) {
    busy_at_ = now;
  }
}

void SeatLoad::measure(Limit limit, VirtualTime now) {
  measured_until_ = {};
  if (!spell_ || last_.done < spell_->done_then + kFewestRequests) return;
  const Duration lasted = now - spell_->since;
  if (!is_overload(lasted, limit, now)) return;
  capacity_ = (last_.done - spell_->done_then) / to_seconds(lasted);
  measured_until_ = now + kMeasureLasts;
}

// A guest that is cut must be cut again before its allowance is used up, and if it is strict
// even for one burst. Any other has the benefit of the doubt, and more of it while the queue is
// short.
bool SeatLoad::is_overload(Duration lasted, Limit limit, VirtualTime now) const {
  if (limit == Limit::kCutAndStrict) return longest_queue_ >= kShortQueue && lasted > kStall;
  const Duration queue = last_.queue.value_or(0ns);
  if (limit == Limit::kCut) return queue >= kShortQueue && lasted > kStall;
  return queue >= kShortQueue && now >= excused_until_ &&
         lasted >= (queue >= kLongQueue ? 2 : 6) * kLongQueue;
}

void SeatLoad::on_stall(Duration length, VirtualTime end) {
  if (length > kStall) excused_until_ = std::max(excused_until_, end + kStallsToCatchUp * length);
}

void SeatLoad::start_over(uint64_t admitted) {
  counts_from_ = admitted;
  spell_.reset();
  measured_until_ = {};
}

bool SeatLoad::can_run(double rate, VirtualTime now) const {
  return !is_measured(now) || rate <= kMostUtilisation * capacity_;
}

}  // namespace tercet::protocol
