#include "protocol/sequencer/timekeeper.h"

#include <algorithm>
#include <utility>

#include "common/base/probe.h"
#include "protocol/core/limits.h"

namespace tercet::protocol {

void Timekeeper::note(const Entry& entry) {
  if (!entry.clocks) return;
  const WallTime before = std::exchange(setting_, *entry.clocks).calendar_origin;
  // The checkpoint at which a log starts only repeats an older setting.
  if (std::exchange(has_noted_setting_, true) || !entry.checkpoint)
    note_former_origin(before, entry.anchor);
}

void Timekeeper::note_former_origin(WallTime origin, VirtualTime until) {
  if (origin == setting_.calendar_origin) return;
  former_origins_.push_back({origin, until});
  if (former_origins_.size() <= kMaxFormerOrigins) return;
  former_origins_[1].origin = std::min(former_origins_[0].origin, former_origins_[1].origin);
  former_origins_.erase(former_origins_.begin());
}

Duration Timekeeper::time_between(VirtualTime then, VirtualTime now) const {
  const auto former = std::ranges::lower_bound(former_origins_, then, {}, &FormerOrigin::until);
  if (former == former_origins_.end()) return now - then;
  return now - then + std::max<Duration>(setting_.calendar_origin - former->origin, 0ns);
}

VirtualTime Timekeeper::start(WallTime own_calendar) {
  const Duration age = std::max<Duration>(own_calendar - setting_.calendar_origin, 0ns);
  skipped_at_start_ = age - std::min(age, kMaxGap);
  return VirtualTime(age - skipped_at_start_);
}

VirtualTime Timekeeper::resume(VirtualTime earliest, std::vector<VirtualTime> readings,
                               const CalendarVote& vote, RealTime now) {
  const auto calendars_lead_at = [&](VirtualTime time) {
    const WallTime expected = setting_.calendar(time) - now.time_since_epoch();
    return vote.outcome(expected) - expected;
  };
  // The lower median of two readings is no later than an honest one. A lone reading may be a lie,
  // and a day added to it would have the guest forget every idempotency key.
  if (readings.size() == 1 && readings[0] > earliest + calendars_lead_at(earliest) + kTolerance) {
    readings.clear();
  }
  std::ranges::sort(readings);
  const VirtualTime measured =
      readings.empty() ? earliest : std::max(earliest, readings[(readings.size() - 1) / 2]);
  measured_until_ = measured;

  const Duration ahead = calendars_lead_at(measured);
  // Calendars alone know how long an outage lasted. Otherwise they only refine the readings, each
  // of which is short by the time that it took to arrive.
  if (readings.empty()) TERCET_PROBE("timekeeper: no seat has measured the outage");
  const bool credible = readings.empty() || abs(ahead) <= kTolerance;
  return credible ? std::max(earliest, measured + ahead) : measured;
}

void Timekeeper::set_clocks(Entry& entry, const CalendarVote& vote, Duration clock_offset,
                            unsigned slowdown) {
  const ClockSetting before = setting_;
  setting_.slowdown = slowdown;
  // One calendar's word does for a small correction. A larger one is left to the vote below, which
  // must then not pass it over for falling just short of the tolerance by the seats' calendars.
  const Duration skipped = std::exchange(skipped_at_start_, {});
  const Duration tolerance = skipped <= kTolerance ? kTolerance : kTolerance / 2;
  if (skipped <= kTolerance) setting_.calendar_origin += skipped;
  if (const auto measured = std::exchange(measured_until_, std::nullopt)) {
    setting_.unmeasured += std::max(0ns, entry.anchor - *measured);
  }
  const WallTime expected = setting_.calendar_origin + clock_offset;
  if (const Duration ahead = vote.outcome(expected) - expected; abs(ahead) > tolerance) {
    TERCET_PROBE("timekeeper: corrected the calendar");
    setting_.calendar_origin += ahead;
  }
  note_former_origin(before.calendar_origin, entry.anchor);
  // The log may come to start at a checkpoint, and whoever adopts it must know the setting.
  if (setting_ != before || entry.checkpoint) entry.clocks = setting_;
}

}  // namespace tercet::protocol
