// How an epoch begins: fence enough seats, adopt the most advanced log, and seal an entry after it.
// No seat is admitted before it has that entry, so nothing counts as saved until two have it all.
#include <algorithm>

#include "common/base/probe.h"
#include "protocol/core/limits.h"
#include "protocol/core/median.h"
#include "protocol/sequencer/recovery.h"
#include "protocol/sequencer/sequencer.h"

namespace tercet::protocol {
namespace {

// Two seats suffice, but the third may have run further, and would have to start over.
constexpr Duration kThirdSeatWait = 20ms;
constexpr Duration kForcedWait = 1s;

}  // namespace

std::vector<LogStatus> Sequencer::statuses() const {
  std::vector<LogStatus> statuses;
  for (const Slot slot : tracker_.slots()) {
    const Peer& peer = tracker_[slot];
    if (tracker_.is_seat(slot) && peer.stage == Peer::Stage::kFenced) {
      statuses.push_back(peer.status);
    } else if (std::ranges::count(assignment_.forgotten, peer.member.host) > 0) {
      statuses.emplace_back();
    }
  }
  return statuses;
}

// The clock of any other epoch than the adopted log's last may have been set differently.
std::vector<VirtualTime> Sequencer::clock_readings(RealTime now) const {
  std::vector<VirtualTime> readings;
  for (const Slot slot : tracker_.slots()) {
    const Peer& peer = tracker_[slot];
    const auto& clock = peer.status.clock;
    if (peer.stage == Peer::Stage::kFenced && clock && clock->epoch == log_[log_.last()].epoch) {
      readings.push_back(clock->time + (now - peer.since));
    }
  }
  return readings;
}

void Sequencer::recover(Now now) {
  if (assignment_.fresh || (source_ && fetched_)) return begin_epoch(now);
  if (source_) return;

  const std::vector<LogStatus> heard = statuses();
  const size_t seats = assignment_.seats.size();
  const bool safe = covers_all_saved(heard, seats);
  if ((!safe && !assignment_.forced) || std::ranges::all_of(heard, &LogStatus::blank)) {
    adopt_at_.reset();
    return;
  }
  adopt_at_ = adopt_at_.value_or(now.real + (safe ? kThirdSeatWait : kForcedWait));
  if (heard.size() < seats && now.real < *adopt_at_) return;

  if (!safe) TERCET_PROBE("recovery: forced");
  if (std::ranges::count_if(heard, &LogStatus::intact) < 2)
    TERCET_PROBE("recovery: from all seats");
  for (const Slot slot : tracker_.slots()) {
    const Peer& peer = tracker_[slot];
    if (!tracker_.is_seat(slot) || peer.stage != Peer::Stage::kFenced) continue;
    if (!source_ || less_advanced(tracker_[*source_].status, peer.status)) source_ = slot;
  }
  log_.restart_at(1);
  fetched_ = false;
  send(*source_, Fetch{0});
}

void Sequencer::handle(Slot slot, Fetched& fetched, RealTime now) {
  if (source_ != slot || fetched_) return;
  if (fetched.entries.empty()) return dismiss(slot, now);
  for (Entry& entry : fetched.entries) {
    // The seat's log starts at its checkpoint, which may even have moved on meanwhile.
    if (entry.index != log_.last() + 1) log_.restart_at(std::max<Index>(entry.index, 1));
    if (entry.index == 0) return dismiss(slot, now);
    log_.append(std::move(entry), {now});
  }
  fetched_ = log_.last() >= tracker_[slot].status.last;
  if (!fetched_) send(slot, Fetch{log_.last() + 1});
}

void Sequencer::begin_epoch(Now now) {
  for (Index index = log_.first(); index <= log_.last(); ++index) {
    decider_.note(log_[index]);
    checkpointer_.note(log_[index]);
    effects_.on_adopted(log_[index].inputs.view());
    timekeeper_.note(log_[index]);
  }
  if (decider_.first_undecided()) TERCET_PROBE("recovery: adopted an undecided batch");

  const CalendarVote vote = effects_.calendar_vote(assignment_);
  const VirtualTime horizon =
      log_.empty() ? VirtualTime{} : log_[log_.last()].anchor + timing_.tick;
  const VirtualTime resume = log_.empty()
                                 ? timekeeper_.start(now.wall)
                                 : timekeeper_.resume(horizon - anchor_delay(timing_),
                                                      clock_readings(now.real), vote, now.real);
  // Anchors are whole ticks, and all of a gateway's guests are sealed together and share frames.
  clock_offset_ += round_up(resume + anchor_delay(timing_), timing_.tick) - anchor(now.real);

  // A fresh guest may yet be started over, so its first entry is the same in every epoch.
  Entry first = next_entry(log_.empty() ? VirtualTime{} : anchor(now.real));
  first.skips = first.anchor - horizon > kMaxGap;
  if (!log_.empty()) timekeeper_.set_clocks(first, vote, clock_offset_);
  epoch_start_ = append(std::move(first), {now.real}).index;
}

}  // namespace tercet::protocol
