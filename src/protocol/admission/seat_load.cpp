#include "protocol/admission/seat_load.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tercet::protocol {
namespace {

// A seat with this much of a queue is flat out, and one that lasts twice as long has stood.
constexpr Duration kShortestQueue = 16ms;
constexpr Duration kShortQueue = 43ms;
constexpr Duration kLongQueue = 128ms;
// Under a load that the seat has been running, a queue is most likely from one slow request or a
// garbage collection. It is an overload only if it grows this long, or stands for so long.
constexpr Duration kLongestPassingQueue = 512ms;
constexpr Duration kQueuePassesWithin = 768ms;
// Of an allowance. The queue grows on until the gateway has looked.
constexpr Duration kMarginForCut = 85ms;
constexpr Duration kQueuedShareSpan = 2s;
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

void SeatLoad::on_report(const Report& report, const Tolerance& tolerance, VirtualTime now) {
  const Report before = std::exchange(last_, report);
  const Duration passed = std::clamp(now - std::exchange(reported_at_, now), 0ns, kQueuedShareSpan);
  if (before.done >= counts_from_ && passed > 0ns) {
    averaged_over_ = std::min(averaged_over_ + passed, kQueuedShareSpan);
    const bool was_queued = before.queue >= kShortestQueue && now > catches_up_by_;
    queued_share_ = std::lerp(queued_share_, was_queued ? 1.0 : 0.0,
                              to_seconds(passed) / to_seconds(averaged_over_));
  }
  // A queue that comes all at once is a stall's. A seat that is under half busy runs it in as long.
  if (before.queue < kShortestQueue && report.queue >= before.queue.value_or(0ns) + kShortestQueue)
    catches_up_by_ = now + report.queue.value();
  if (spell_ && now - progressed_at_ > kStall) {
    on_stall(now - progressed_at_, now);
    start_over(counts_from_);
  } else if (!spell_ && report.queue) {
    on_stall(*report.queue, now);
  }
  if (!before.queue || report.reached > before.reached) progressed_at_ = now;
  const Duration queue = report.queue.value_or(0ns);
  longest_queue_ = std::max(longest_queue_, queue);
  if (spell_) {
    spell_->longest_queue = std::max(spell_->longest_queue, queue);
    spell_->has_load_risen |= tolerance.load == Load::kRisen;
  }

  if (report.done != before.done) {
    measure(tolerance, now);
    longest_queue_ = queue;
    if (queue < kShortestQueue) spell_.reset();
  }
  if (!report.queue || report.done < counts_from_) {
    spell_.reset();
  } else if (!spell_) {
    spell_ = {now, report.done, report.results};
  } else if (queue >= kShortestQueue && now - spell_->since >= 2 * kShortestQueue) {
    busy_at_ = now;
  }
}

void SeatLoad::measure(const Tolerance& tolerance, VirtualTime now) {
  measured_until_ = {};
  if (!spell_ || last_.done < spell_->done_then + kFewestRequests) return;
  const Duration lasted = now - spell_->since;
  if (!is_overload(lasted, tolerance, now)) return;
  capacity_ =
      (last_.done - spell_->done_then + last_.results - spell_->results_then) / to_seconds(lasted);
  measured_until_ = now + kMeasureLasts;
}

// A guest that is cut must be cut again before its allowance is used up, and if it is strict
// even for one burst. Any other has the benefit of the doubt, and more of it while the queue is
// short.
bool SeatLoad::is_overload(Duration lasted, const Tolerance& tolerance, VirtualTime now) const {
  const Duration queue = last_.queue.value_or(0ns);
  if (tolerance.load >= Load::kCut) {
    const Duration judged = tolerance.load == Load::kCutAndStrict ? longest_queue_ : queue;
    return judged >= std::max(kShortQueue, tolerance.allowance - kMarginForCut) && lasted > kStall;
  }
  if (queue < kShortQueue || now < excused_until_) return false;
  const bool has_risen = spell_.value().has_load_risen;
  if (!has_risen && 4 * queue < 3 * spell_->longest_queue) return false;
  const bool is_long = queue >= (has_risen ? kLongQueue : kLongestPassingQueue);
  return lasted >= (is_long ? 2 * kLongQueue : kQueuePassesWithin);
}

void SeatLoad::on_stall(Duration length, VirtualTime end) {
  if (length > kStall) excused_until_ = std::max(excused_until_, end + kStallsToCatchUp * length);
}

void SeatLoad::start_over(uint64_t admitted) {
  counts_from_ = admitted;
  queued_share_ = 1;
  averaged_over_ = {};
  spell_.reset();
  measured_until_ = {};
}

bool SeatLoad::can_run(double inputs_per_second, VirtualTime now) const {
  return !is_measured(now) || inputs_per_second <= kMostUtilisation * capacity_;
}

}  // namespace tercet::protocol
