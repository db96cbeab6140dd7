#include "protocol/replication/replicator.h"

#include <algorithm>

#include "common/base/probe.h"
#include "protocol/core/limits.h"
#include "protocol/replication/log_comparison.h"

namespace tercet::protocol {
namespace {

constexpr Duration kFirstRetry = 4ms;
constexpr Duration kLongestRetry = 250ms;
// A host answers a fence at once, whatever its guests and its disk are doing.
constexpr Duration kFencePatience = 400ms;
// From then on it reports its work ten times a second, likewise.
constexpr Duration kLongestSilence = 1s;
// How often a follower is looked at while it has something left to do.
constexpr Duration kWatchPeriod = 20ms;
// A replica that has just been admitted may still be working off what it missed.
constexpr Duration kProbation = 1s;
// Longer than it takes to replace a seat, where a host is free.
constexpr Duration kStuckAfter = 3s;
// The time that any more would earn could overflow.
constexpr Work kMostWork{.bytes_fetched = uint64_t{1} << 44, .cpu_time = 1000h};

}  // namespace

// What the follower says.

bool Replicator::hears(Session session, RealTime now) {
  if (session_ == 0 || session != Session{shared_.last_session.epoch, session_}) return false;
  heard_at_ = now;
  return true;
}

void Replicator::on_status(LogStatus status, RealTime now) {
  if (stage_ != Stage::kFencing) return;
  stored_ = status.stored ? status.stored->index : 0;
  has_lost_its_snapshot_ = says_no_snapshot_ && !status.stored && !status.blank();
  status_ = std::move(status);
  enter(Stage::kFenced, now);
}

void Replicator::on_work(Work work, bool needed, RealTime now) {
  if (has_caught_up()) return;
  work.bytes_fetched = std::min(work.bytes_fetched, kMostWork.bytes_fetched);
  work.cpu_time = std::clamp(work.cpu_time, Duration{}, kMostWork.cpu_time);
  catch_up_.on_work(work, needed, now);
  at_work_ = true;
  const Work before = std::exchange(work_, work);
  if (work.bytes_fetched != before.bytes_fetched || work.cpu_time != before.cpu_time) {
    note_advance(now);
  }
}

void Replicator::note_advance(RealTime now) {
  advanced_at_ = now;
  is_stuck_ = false;
}

bool Replicator::is_possible(const Progress& progress) const {
  const auto was_sent = [&](Index index) { return index <= sent_; };
  return was_sent(progress.synced) && was_sent(progress.executed) &&
         std::ranges::all_of(progress.hashes, was_sent, &Checkpoint::index);
}

void Replicator::on_progress(const Progress& progress, VirtualTime horizon, RealTime now) {
  if (!has_caught_up()) catch_up_.on_replay(measure_replay(progress, horizon), now);
  if (progress.executed > executed_) note_advance(now);
  if (progress.synced != synced_) synced_before_ = synced_;
  synced_ = progress.synced;
  executed_ = progress.executed;
  stored_ = progress.stored;
  stored_mib_ = progress.stored_mib;
  prepared_ = progress.prepared;
  demand_ = progress.demand;
  if (!progress.owes_outputs) {
    settled_ = executed_;
    settled_demand_ = demand_;
    reached_ = progress.reached;
  }
  feed(now);
}

CatchUpMonitor::Replay Replicator::measure_replay(const Progress& progress,
                                                  VirtualTime horizon) const {
  const SequencerLog& log = shared_.log;
  const auto anchor_of = [&](Index index) {
    return log[std::clamp(index, log.first(), log.last())].anchor;
  };
  const Index synced = std::max(synced_, progress.synced);
  return {.executed = progress.executed,
          .bytes_logged = log.weight_after(synced_) - log.weight_after(synced),
          .time_run = std::max(0ns, anchor_of(progress.executed) - anchor_of(executed_)),
          .backlog = std::max(0ns, horizon - anchor_of(progress.executed + 1))};
}

// The passing of time.

Replicator::Due Replicator::supervise(Duration lag, Duration allowed_lag, RealTime now) {
  if (now >= fed_at_ + kFeedPeriod) feed(now);
  switch (stage_) {
    case Stage::kWaiting:
      if (now >= retry_at_) fence(now);
      break;
    case Stage::kFencing:
      if (now - since_ > kFencePatience) mark_down();
      break;
    case Stage::kFenced:
      return Due::kCompareLogs;
    case Stage::kFollowing:
      if (executed_ >= target_ && lag <= allowed_lag) return Due::kCaughtUp;
      if (needs_dropped_entries()) return Due::kDismiss;
      if (now - heard_at_ > kLongestSilence) mark_down();
      if (heard_at_ > std::max(since_, advanced_at_) + kStuckAfter) is_stuck_ = true;
      break;
    case Stage::kStandingBy:
    case Stage::kAdmitted:
      if (lag <= kMaxGap && !needs_dropped_entries()) break;
      TERCET_PROBE("sequencer: a replica fell past the bound");
      return Due::kMarkDown;
  }
  return Due::kNothing;
}

RealTime Replicator::next_wake(bool has_seat, RealTime now) const {
  const bool waits = stage_ == Stage::kWaiting;
  RealTime wake = waits ? retry_at_ : RealTime::max();
  if (can_feed()) wake = std::min(wake, fed_at_ + kFeedPeriod);
  if (waits ? !has_seat : !has_caught_up() || executed_ < shared_.log.last()) {
    wake = std::min(wake, round_down(now, kWatchPeriod) + kWatchPeriod);
  }
  return wake;
}

bool Replicator::is_outrun(RealTime now) const {
  return stage_ == Stage::kFollowing && executed_ >= target_ && executed_ < synced_before_ &&
         now - advanced_at_ < kLongestSilence;
}

ReplicaState Replicator::state(bool lags, bool is_learner, RealTime now) const {
  if (is_admitted()) {
    const bool slow = lags && now - since_ > kProbation;
    return slow ? ReplicaState::kSlow : ReplicaState::kVoting;
  }
  if (has_caught_up()) return ReplicaState::kStandingBy;
  if (catch_up_.has_stalled(now)) return down_ ? ReplicaState::kDown : ReplicaState::kStalled;
  // When one learner after another seems down, they may only be slow to answer.
  const bool excused = at_work_ || (is_learner && catch_up_.is_lenient());
  return down_ && !excused ? ReplicaState::kDown : ReplicaState::kCatchingUp;
}

// What the follower is told.

void Replicator::send(const ToFollower& message) {
  shared_.transport.send(member_, {shared_.last_session.epoch, session_}, message);
}

void Replicator::fence(RealTime now) {
  session_ = ++shared_.last_session.number;
  notice_given_ = noted_ = peers_named_ = spare_dropped_before_ = 0;
  says_no_snapshot_ = false;
  enter(Stage::kFencing, now);
  send(Fence{named_in_});
}

bool Replicator::start_following(Duration clock_offset, RealTime now) {
  // A supplier that made up a state would have a second replica to agree with it.
  if (status_.stored && !shared_.authenticator.is_agreed(*status_.stored)) {
    TERCET_PROBE("sequencer: refused a snapshot that was not agreed");
    ++snapshots_refused_;
    return false;
  }
  const std::optional<Index> keep = common_prefix(status_, shared_.log);
  if (!keep) return false;
  // The target covers whatever the seat said it had before it restarted.
  target_ = shared_.log.last();
  catch_up_.on_following(target_);
  sent_ = *keep;
  enter(Stage::kFollowing, now);
  heard_at_ = now;
  send(Follow{*keep, clock_offset, target_});
  feed(now);
  return true;
}

void Replicator::order_rebuild(Rebuild order, RealTime now) {
  if (std::vector<Member>& suppliers = order.suppliers; !suppliers.empty()) {
    const auto first = suppliers.begin() + snapshots_refused_ % std::ssize(suppliers);
    std::rotate(suppliers.begin(), first, suppliers.end());
  }
  note_advance(now);
  send(order);
  stored_ = 0;
  enter(Stage::kWaiting, now);
  retry_at_ = now + kLongestRetry;
}

bool Replicator::can_feed() const {
  const SequencerLog& log = shared_.log;
  if (!is_following() || !log.contains(sent_ + 1)) return false;
  // A replica that is still being restored has executed nothing, but needs no old entries either.
  const Index done = std::max(executed_ + 1, stored_) - 1;
  return log.weight_after(done) < log.weight_after(sent_) + kWindowBytes;
}

void Replicator::feed(RealTime now) {
  const SequencerLog& log = shared_.log;
  for (size_t fed = 0; fed < kFeedBytes && can_feed(); fed += log[sent_].weight()) {
    ++sent_;
    send(Append{log[sent_], shared_.transport.first_awaited(), log.note(sent_).prompt});
    fed_at_ = now;
  }
}

void Replicator::finish_catching_up(Stage stage, RealTime now) {
  enter(stage, now);
  down_ = false;
  failures_ = 0;
  snapshots_refused_ = 0;
  catch_up_ = CatchUpMonitor();
}

bool Replicator::admit(const Admit& admit, RealTime now) {
  finish_catching_up(Stage::kAdmitted, now);
  send(admit);
  return std::exchange(rebuilding_, false);
}

void Replicator::stand_by(RealTime now) {
  finish_catching_up(Stage::kStandingBy, now);
  rebuilding_ = false;
  send(StandBy{});
}

void Replicator::give_notice(const SwapNotice& notice) {
  if (is_admitted() && std::exchange(notice_given_, notice.version) != notice.version) send(notice);
}

void Replicator::name_peers(const Assignment& assignment) {
  if (!is_admitted() || stored_ <= Checkpoint{}.index || peers_named_ == assignment.version) return;
  peers_named_ = assignment.version;
  send(Peers{assignment.seats});
}

void Replicator::drop_spare_before(Index index) {
  if (!is_following() || index <= Checkpoint{}.index) return;
  if (std::exchange(spare_dropped_before_, index) != index) send(DropSpare{index});
}

void Replicator::close_session(RealTime now) {
  session_ = 0;
  sent_ = synced_ = synced_before_ = executed_ = settled_ = 0;
  reached_ = {};
  enter(Stage::kWaiting, now);
  retry_at_ = now + std::min(kLongestRetry, kFirstRetry * (1 << std::min(failures_++, 8u)));
}

void Replicator::mark_down() {
  down_ = true;
  at_work_ = false;
}

void Replicator::enter(Stage stage, RealTime now) {
  stage_ = stage;
  since_ = now;
}

}  // namespace tercet::protocol
