#include "protocol/sequencer/guest_reporter.h"

#include <fmt/core.h>

#include <algorithm>

#include "protocol/core/limits.h"

namespace tercet::protocol {

void GuestReporter::hear_demand(const Progress& progress, RealTime now) {
  watch_replay(now);
  const Lifecycle said = progress.demand.lifecycle;
  const auto says_so = [&](const GuestDemand& demand) { return demand.lifecycle == said; };
  if (said > lifecycle_ && tracker_.seats_agree(says_so)) lifecycle_ = said;
  const uint32_t pages = progress.demand.snapshot_pages;
  const auto has_those = [&](const GuestDemand& demand) { return demand.snapshot_pages >= pages; };
  if (pages > most_pages_ && tracker_.seats_agree(has_those)) most_pages_ = pages;
  const uint64_t crashes = progress.demand.crashes.value;
  const auto has_seen = [&](const GuestDemand& demand) { return demand.crashes.value >= crashes; };
  if (crashes > crashes_ && tracker_.seats_agree(has_seen)) crashes_ = crashes;
}

bool GuestReporter::time_pauses(GuestState state, RealTime now) {
  if (state == GuestState::kPaused) {
    paused_since_ = paused_since_.value_or(now);
    return false;
  }
  const auto since = std::exchange(paused_since_, std::nullopt);
  if (since) parts_.counters.longest_pause = std::max(parts_.counters.longest_pause, now - *since);
  return since.has_value();
}

// See GuestReport::is_slow_to_repeat.
void GuestReporter::watch_replay(RealTime now) {
  // So that a guest whose load comes and goes does not have a fourth replica built again and again.
  constexpr Duration kRemembered = 5min;
  // One that the last gateway had is kept until this one can judge.
  constexpr Duration kToJudge = kSnapshotAge;
  if (!slow_to_repeat_until_)
    slow_to_repeat_until_ =
        now + (parts_.assignment.standby || parts_.assignment.has_four_seats() ? kToJudge : 0ns);
  const auto says_so = [](const GuestDemand& demand) {
    return demand.replay_is_long && demand.snapshot_pages * kPageSize > kSnapshotBytesPerSecond / 2;
  };
  if (parts_.checkpointer.puts_off_a_snapshot() && tracker_.seats_agree(says_so)) {
    slow_to_repeat_until_ = now + kRemembered;
  }
}

uint64_t GuestReporter::signature(const Standing& standing, RealTime now) const {
  uint64_t signature = parts_.assignment.version << 4 | static_cast<uint64_t>(standing.state) << 1;
  signature |= parts_.swap.is_wanted(now);
  signature = signature << 1 | parts_.health.is_held_up(now);
  signature = signature << 1 | standing.is_restoring;
  signature = signature << 1 | standing.is_stranded;
  signature = signature << 1 | standing.is_handed_over;
  signature = signature << 2 | static_cast<uint64_t>(lifecycle_);
  for (const Slot slot : tracker_.slots()) {
    signature = signature << 3 | static_cast<uint64_t>(parts_.health.state(slot, now));
  }
  // A slip is reported at once, so that a guest cannot be stopped before its tenant's debt has it.
  // That report has the first rung that the slip tries, so those to which it climbs must follow.
  signature = signature << 6 | parts_.release.rung(now) % (1 << 6);
  return signature << 16 | parts_.release.slips() % (1 << 16);
}

GuestReport GuestReporter::report(const Standing& standing, const Details& details,
                                  RealTime now) const {
  GuestReport report{
      .format = parts_.log.format(),
      .guest = parts_.guest,
      .version = parts_.assignment.version,
      .state = standing.state,
      .lifecycle = lifecycle_,
      .reason = Bytes(details.why_not_serving),
      .wants_swap = standing.state != GuestState::kDeposed && parts_.swap.is_wanted(now),
      .counters = parts_.counters,
      .settled_upgrade = parts_.upgrades.settled()};
  report.crashes = {crashes_};
  report.saved = {details.saved};
  report.is_handed_over = {standing.is_handed_over};
  report.is_stranded = {!details.is_recovering && standing.is_stranded};
  report.is_restoring = standing.is_restoring;
  report.has_snapshots =
      (tracker_.with_snapshots() & tracker_.quorum().seats) == tracker_.quorum().seats;
  report.snapshot_mib = tracker_.snapshot_mib();
  if (report.snapshot_mib == 0)  // A large first snapshot is put off, but a fourth replica is not.
    report.snapshot_mib = std::min<uint64_t>(uint64_t{most_pages_} * kPageSize >> 20, UINT16_MAX);
  report.is_slow_to_repeat = {now < slow_to_repeat_until_.value_or(now)};
  for (const Slot slot : tracker_.slots()) {
    if (tracker_.is_standby(slot)) {
      (tracker_.is_reserve(slot) ? report.reserve.value : report.standby) =
          parts_.health.state(slot, now);
      continue;
    }
    const bool votes = tracker_.is_seat(slot) && tracker_[slot].is_admitted();
    const bool is_late =
        parts_.release.is_late(slot, now) || parts_.health.keeps_relapsing(slot, now);
    // Past the bound, so that the next gateway does not presume a seat that is down to vote.
    const Duration lag = standing.is_handed_over && tracker_.is_seat(slot) && !votes
                             ? 2 * kMaxGap
                             : tracker_.lag(slot, now);
    report.replicas.push_back(
        {tracker_[slot].member().host, parts_.health.state(slot, now), lag, votes && is_late});
  }
  parts_.release.describe(report, now);
  if (const auto why = details.congestion; why && report.state == GuestState::kServing) {
    report.reason = fmt::format("it refuses requests, because {}", explain(*why));
  }
  if (report.state == GuestState::kServing && parts_.health.is_held_up(now)) {
    report.state = GuestState::kPaused;
    if (report.reason.empty()) report.reason = "two replicas are slow, and inputs wait for them";
  }
  return report;
}

}  // namespace tercet::protocol
