#include "protocol/sequencer/recovery.h"

#include <algorithm>

#include "common/base/probe.h"
#include "common/base/replication.h"
#include "protocol/sequencer/log_comparison.h"

namespace tercet::protocol {
namespace {

// Two seats suffice, but the third may have run further, and would have to start over.
constexpr Duration kThirdSeatWait = 20ms;
constexpr Duration kForcedWait = 1s;

// A seat is believed about its log, but no more than the arithmetic of those who run it can bear.
bool is_possible(const Entry& entry) {
  constexpr Index kMaxIndex = Index{1} << 48;
  return entry.index > 0 && entry.index < kMaxIndex;
}

}  // namespace

bool Recovery::advance(const Assignment& assignment, RealTime now) {
  if (assignment.fresh) return true;
  if (!source_ && may_adopt(assignment, now)) fetch_most_advanced();
  return source_ && fetched_;
}

std::vector<LogStatus> Recovery::statuses(const Assignment& assignment) const {
  std::vector<LogStatus> statuses;
  for (const Slot slot : tracker_.slots()) {
    const Replicator& follower = tracker_[slot];
    if (tracker_.is_seat(slot) && follower.is_fenced()) {
      statuses.push_back(follower.status());
    } else if (std::ranges::count(assignment.forgotten, follower.member().host) > 0) {
      statuses.emplace_back();
    }
  }
  return statuses;
}

bool Recovery::may_adopt(const Assignment& assignment, RealTime now) {
  const std::vector<LogStatus> heard = statuses(assignment);
  const size_t seats = assignment.seats.size();
  const bool safe = covers_all_saved(heard, seats);
  if ((!safe && !assignment.forced) || std::ranges::all_of(heard, &LogStatus::blank)) {
    adopt_at_.reset();
    return false;
  }
  adopt_at_ = adopt_at_.value_or(now + (safe ? kThirdSeatWait : kForcedWait));
  if (heard.size() < seats && now < *adopt_at_) return false;

  if (!safe) TERCET_PROBE("recovery: forced");
  const size_t intact = std::ranges::count_if(heard, &LogStatus::intact);
  if (intact < kQuorum) TERCET_PROBE("recovery: from all seats");
  return true;
}

void Recovery::fetch_most_advanced() {
  for (const Slot slot : tracker_.slots()) {
    const Replicator& follower = tracker_[slot];
    if (!tracker_.is_seat(slot) || !follower.is_fenced()) continue;
    if (!source_ || less_advanced(tracker_[*source_].status(), follower.status())) source_ = slot;
  }
  log_.restart_at(1);
  fetched_ = false;
  tracker_[*source_].send(Fetch{0});
}

bool Recovery::on_fetched(Slot slot, Fetched fetched, RealTime now) {
  if (source_ != slot || fetched_) return true;
  if (fetched.entries.empty()) return false;
  for (Entry& entry : fetched.entries) {
    if (!is_possible(entry)) return false;
    // The seat's log starts at its checkpoint, which may even have moved on meanwhile.
    if (entry.index != log_.last() + 1) log_.restart_at(entry.index);
    log_.append(std::move(entry), {now});
  }
  fetched_ = log_.last() >= tracker_[slot].status().last;
  if (!fetched_) tracker_[slot].send(Fetch{log_.last() + 1});
  return true;
}

void Recovery::on_session_closed(Slot slot) {
  if (source_ == slot) source_.reset();
}

// The clock of any other epoch than the adopted log's last may have been set differently.
std::vector<VirtualTime> Recovery::clock_readings(RealTime now) const {
  std::vector<VirtualTime> readings;
  for (const Slot slot : tracker_.slots()) {
    const Replicator& follower = tracker_[slot];
    const auto& clock = follower.status().clock;
    if (follower.is_fenced() && clock && clock->epoch == log_[log_.last()].epoch) {
      readings.push_back(clock->time + (now - follower.stage_since()));
    }
  }
  return readings;
}

}  // namespace tercet::protocol
