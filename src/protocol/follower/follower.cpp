#include "protocol/follower/follower.h"

#include <algorithm>
#include <utility>

#include "common/base/check.h"
#include "common/base/probe.h"
#include "protocol/core/authenticator.h"
#include "protocol/core/median.h"

namespace tercet::protocol {
namespace {

constexpr VirtualTime kAtOnce = ReportTimer::kAtOnce;
// A replica that is catching up reports its progress at least this often.
constexpr Index kMaxPlanEntries = 64;

std::vector<trace::Delivered> deliveries_of(const ApplyPlan& plan) {
  std::vector<trace::Delivered> deliveries;
  for (const Action& action : plan.actions) {
    if (const auto* delivery = std::get_if<Delivery>(&action)) {
      deliveries.push_back({delivery->batch, delivery->time, checksum(delivery->inputs.view()),
                            delivery->decided_in});
    } else if (const auto* park = std::get_if<Park>(&action)) {
      deliveries.push_back(
          {park->batch, trace::Delivered::kParked, checksum(park->inputs.view()), park->parked_in});
    }
  }
  return deliveries;
}

}  // namespace

Follower::Follower(const GuestSpec& spec, Epoch promised, FollowerLog found,
                   const Checkpoint& stored, Effects& effects)
    : timing_(spec.timing),
      effects_(effects),
      tracer_(spec.id),
      session_{promised},
      log_(std::move(found), effects),
      proposer_(spec.timing, log_, tracer_),
      outbox_(spec.timing) {
  if (!log().empty() && log().first() > stored.index) {
    TERCET_PROBE("follower: snapshot is older than the log");
    return;
  }
  start_from(stored);
  learn_agreements(log().first());
  effects_.restore_replica();
}

// The session.

void Follower::promise(Epoch epoch) {
  if (epoch <= session_.epoch) return;
  end_session();
  session_ = {epoch};
}

std::optional<Lost> Follower::refusal(Session session, const ToFollower& message) const {
  if (session.epoch < session_.epoch) {
    TERCET_PROBE("follower: refused an old epoch");
    return Lost{Lost::Cause::kDeposed};
  }
  const Fence* fence = std::get_if<Fence>(&message);
  const bool in_order = fence ? session > session_ && fence->named_in <= config_version_
                              : session == session_ && stage_ != Stage::kAlone;
  if (!in_order) return Lost{Lost::Cause::kUnknown};
  return std::nullopt;
}

void Follower::receive(Session session, ToFollower message, const Arrival& arrival) {
  session_ = session;
  if (!check_numbering() && !std::holds_alternative<Fence>(message)) return;
  timer_.set_gateway_lead(arrival.gateway_lead);
  std::visit([&](auto& chosen) { handle(chosen, arrival); }, message);
  if (stage_ >= Stage::kFollowing) followed_ = {session.epoch, timer_.lead()};
}

void Follower::end_session() {
  stage_ = Stage::kAlone;
  proposer_.stop();
  prompt_through_ = 0;
  unsynced_notice_.reset();
}

void Follower::give_up_session(Lost::Cause cause) {
  if (stage_ != Stage::kAlone) effects_.send(session_, Lost{cause});
  end_session();
}

// What the sequencer says.

void Follower::handle(Fence, const Arrival& arrival) {
  end_session();
  stage_ = Stage::kFenced;
  if (!check_entries(log().first(), log().last())) return;
  LogStatus status = log_.status();
  if (followed_) {
    const auto [epoch, lead] = *followed_;
    status.clock = {epoch, VirtualTime(arrival.now.time_since_epoch() + lead)};
  }
  effects_.send(session_, status);
}

void Follower::handle(const Fetch& fetch, const Arrival&) {
  effects_.send(session_, log_.read_from(fetch.from));
}

void Follower::handle(const FetchEarlier& fetch, const Arrival&) {
  effects_.send(session_, log_.read_before(fetch.before));
}

void Follower::handle(const Rebuild& order, const Arrival&) {
  is_set_aside_ |= log_.snapshot().has_value();
  log_.give_up();
  forget_replica();
  effects_.install_snapshot(order);
}

void Follower::handle(const Follow& follow, const Arrival&) {
  if (!log_.can_follow(follow.keep)) {
    TERCET_PROBE("follower: changed since its status");
    return give_up_session(Lost::Cause::kUnknown);
  }
  if (follow.keep < log().last()) {
    TERCET_PROBE("follower: truncated its log");
    tracer_.trace(trace::Truncated{follow.keep});
    // A forced recovery can void even an agreed checkpoint.
    verifier_.forget_agreed_after(follow.keep);
    if (cursor_ && cursor_->read() > follow.keep) {
      TERCET_PROBE("follower: had run entries that were never saved");
      restart_replica();
    }
  }
  if (is_set_aside_) restart_replica();
  log_.follow(follow.keep, follow.end);
  stage_ = Stage::kFollowing;
  reported_ = 0;
  timer_.set_clock_offset(follow.clock_offset);
  timer_.report_by(kAtOnce);
}

void Follower::handle(Append& append, const Arrival& arrival) {
  const Index index = append.entry.index;
  if (stage_ < Stage::kFollowing || index != log().last() + 1) {
    return give_up_session(Lost::Cause::kUnknown);
  }
  if (is_damaged(append.entry)) {
    TERCET_PROBE("follower: was sent a damaged entry");
    return give_up_session(Lost::Cause::kUnknown);
  }
  log_.append(std::move(append.entry), arrival.now);
  proposer_.on_appended(position(arrival.now));
  if (append.prompt) prompt_through_ = index;

  outbox_.set_first_awaited(append.first_awaited);
  outbox_.trim(admitted());
  learn_agreements(index);
}

void Follower::handle(const Admit& admit, const Arrival& arrival) {
  if (stage_ < Stage::kFollowing) return give_up_session(Lost::Cause::kUnknown);
  if (std::exchange(stage_, Stage::kAdmitted) != Stage::kAdmitted) {
    log_.mark_intact();
    verifier_.resend();
    outbox_.rewind();
    effects_.repeat_open_outputs();
    timer_.report_by(kAtOnce);
  }
  if (admit.proposes) {
    proposer_.start(admit.first_undecided, admit.last_decision, position(arrival.now));
    timer_.report_by(kAtOnce);  // With its first offer.
  }
}

void Follower::handle(StandBy, const Arrival&) {
  if (stage_ != Stage::kFollowing) return give_up_session(Lost::Cause::kUnknown);
  stage_ = Stage::kStandingBy;
}

void Follower::handle(Rewind, const Arrival&) {
  ++wrong_results_;
  on_memory_corrupt();
}

void Follower::handle(const SwapNotice& notice, const Arrival&) {
  unsynced_notice_ = {effects_.write_notice(notice), Noted{notice.version}};
}

// What the sequencer is told.

void Follower::on_synced(Ticket ticket) {
  if (unsynced_notice_ && unsynced_notice_->first <= ticket) {
    effects_.send(session_, std::exchange(unsynced_notice_, std::nullopt)->second);
  }
  check_numbering();
  const Index before = log_.synced();
  log_.on_synced(ticket);
  if (proposer_.has_synced_proposals()) timer_.report_by(kAtOnce);
  const bool can_wait =
      stage_ == Stage::kStandingBy || (proposer_.is_active() && before >= prompt_through_);
  if (log_.synced() > before) timer_.report_by(can_wait ? tick_of(log_.synced()) : kAtOnce);
  accept_what_is_synced();
}

VirtualTime Follower::tick_of(Index index) const {
  return output_tick(timing_, log()[index].anchor);
}

std::optional<RealTime> Follower::next_report() const {
  if (stage_ < Stage::kFollowing) return std::nullopt;
  return timer_.next(admitted() ? outbox_.next_due() : std::nullopt);
}

void Follower::report(RealTime now) {
  if (tracer_.enabled()) trace_logged();
  reported_ = log_.synced();
  Progress progress{.format = log().format(),
                    .synced = log_.synced(),
                    .executed = executed_,
                    .stored = log_.snapshot()->index,
                    .stored_mib = stored_mib_,
                    .reached = reached_,
                    .demand = demand_,
                    .proposals = proposer_.take_synced_proposals(),
                    .offer = proposer_.renew_offer()};
  if (admitted()) {
    progress.outputs = outbox_.take_due(std::max(kAtOnce, timer_.virtual_time(now)));
    progress.hashes = verifier_.take_unsent();
  }
  progress.owes_outputs = !admitted() || outbox_.next_due();
  progress.prepared = prepared_;
  progress.needs_room = {needs_room_};
  // A snapshot follows any activity, within kSnapshotAge.
  progress.demand.has_run |= is_snapshot_damaged_;
  timer_.on_reported();
  effects_.send(session_, std::move(progress));
}

void Follower::trace_logged() const {
  for (Index index = std::max(reported_ + 1, log().first()); index <= log_.synced(); ++index) {
    if (log()[index].is_batch()) tracer_.trace(trace::Logged{log().written_id(index)});
  }
}

// The replica.

void Follower::on_replica_ready() {
  cursor_.emplace(log_.snapshot()->index, timing_.tick);
  tracer_.trace(trace::Restarted{log_.snapshot()->index});
}

// A plan has only synced entries or only unsynced ones, so that no output waits for a later entry's
// sync. The replica is one plan ahead of the disk at most, which bounds what is held.
Index Follower::last_to_plan() const {
  return cursor_->read() == log_.synced() ? log().last() : log_.synced();
}

std::optional<ApplyPlan> Follower::next_plan() {
  check_numbering();
  while (cursor_ && held_.empty() && cursor_->read() < last_to_plan()) {
    const Index through = std::min(last_to_plan(), cursor_->read() + kMaxPlanEntries);
    const Index first_read = cursor_->read() + 1, first_played = cursor_->next_to_play();
    if (!check_entries(first_read, through)) break;
    ApplyPlan plan = cursor_->read_to(through, log());
    // A batch may have waited long for its decision since it was read. The one that still waits is
    // checked too: it sets the horizon, and damage may be why no decision fits it.
    if (!check_entries(first_played, std::min(first_read - 1, cursor_->next_to_play()))) break;
    const bool idle = demand_.next_activity.value_or(plan.horizon) >= plan.horizon &&
                      plan.horizon < demand_.backlog.at + kBacklogSamplePeriod;
    if (executed_ == 0 || !idle || !plan.actions.empty()) {
      if (tracer_.enabled()) held_deliveries_ = deliveries_of(plan);
      accept_what_is_synced();
      return plan;
    }
    // Entries that only move an idle guest's horizon need not wake its replica.
    on_outcome({.executed = plan.through, .demand = demand_});
  }
  return std::nullopt;
}

void Follower::on_outcome(Outcome outcome) {
  TERCET_CHECK(cursor_.has_value());
  held_.push_back(std::move(outcome));
  accept_what_is_synced();
  if (!held_.empty()) TERCET_PROBE("follower: held an outcome until its sync");
}

void Follower::accept_what_is_synced() {
  if (!cursor_ || cursor_->read() > log_.synced()) return;
  for (const trace::Delivered& delivered : std::exchange(held_deliveries_, {}))
    tracer_.trace(delivered);
  // An outcome may show the replica to be wrong, which drops those behind it.
  while (!held_.empty()) {
    Outcome outcome = std::move(held_.front());
    held_.erase(held_.begin());
    accept(std::move(outcome));
  }
}

void Follower::accept(Outcome outcome) {
  for (Output& output : outcome.outputs) {
    if (tracer_.enabled()) tracer_.trace(describe(output));
    outbox_.add(std::move(output));
  }
  outbox_.trim(admitted());
  if (outcome.reached > reached_) {
    // What is due at one deadline is complete, though the guest computes on.
    if (timing_.is_scheduled() && admitted() &&
        step_of_release(timing_, outcome.reached) > step_of_release(timing_, reached_)) {
      timer_.report_by(kAtOnce);
    }
    reached_ = outcome.reached;
    demand_.backlog = outcome.demand.backlog;
  }

  if (outcome.executed) {
    // The gateway must hear at once that the guest needs time sooner than it thought, or that a
    // step on its schedule is complete. All else can ride with the outputs.
    const bool sooner =
        outcome.demand.next_activity.value_or(kNever) < demand_.next_activity.value_or(kNever);
    executed_ = *outcome.executed;
    demand_ = outcome.demand;
    const bool can_wait =
        !sooner && !timing_.is_scheduled() && admitted() && log().contains(executed_);
    timer_.report_by(can_wait ? tick_of(executed_) : kAtOnce);
  }
  if (!outcome.hashes.empty()) {
    verifier_.add_own(outcome.hashes);
    timer_.report_by(kAtOnce);
    verify_checkpoints();
  }
}

void Follower::on_memory_corrupt() {
  TERCET_PROBE("follower: rebuilt its replica from its own snapshot");
  give_up_session(Lost::Cause::kDiverged);
  if (log_.snapshot()) restart_replica();
}

bool Follower::check_numbering() {
  if (log_.check_numbering()) return true;
  on_memory_corrupt();
  return false;
}

// Entries are checked whenever they are about to be used, so that a bit that has flipped in this
// host's memory is neither run nor offered to a new gateway. False if one has.
bool Follower::check_entries(Index first, Index last) {
  for (Index index = std::max(first, log().first()); index <= last; ++index) {
    if (log()[index].index == index && !is_damaged(log()[index])) continue;
    TERCET_PROBE("follower: found its log damaged");
    log_.lose_entries_from(index);
    relearn_agreements();
    on_memory_corrupt();
    return false;
  }
  return true;
}

void Follower::on_prepared(uint64_t upgrade) {
  prepared_ = upgrade;
  timer_.report_by(kAtOnce);
}

void Follower::forget_replica() {
  effects_.discard_replica();
  cursor_.reset();
  held_.clear();
  held_deliveries_.clear();
  executed_ = 0;
  demand_ = {};
  reached_ = {};
  outbox_.clear();
  verifier_.forget_own();
}

void Follower::restart_replica() {
  is_set_aside_ = false;
  forget_replica();
  effects_.restore_replica();
}

// Checkpoints and the snapshot.

void Follower::learn_agreements(Index first) {
  for (Index index = first; index <= log().last(); ++index) {
    const std::optional<Checkpoint>& agreed = log()[index].agreed;
    if (agreed && agreed->index > log().first() && verifier_.add_agreed(*agreed)) {
      verify_checkpoints();
    }
  }
}

void Follower::relearn_agreements() {
  verifier_.forget_agreed_after(0);
  learn_agreements(log().first());
}

void Follower::verify_checkpoints() {
  const auto [confirmed, culprit] = verifier_.compare();
  for (const Checkpoint& checkpoint : confirmed) {
    const bool compares_only = log().contains(checkpoint) && log()[checkpoint.index].compares_only;
    if (!compares_only) effects_.store(checkpoint);
  }
  if (culprit != CheckpointVerifier::Culprit::kNone) ++wrong_results_;
  if (culprit == CheckpointVerifier::Culprit::kReplica) on_memory_corrupt();
  if (culprit == CheckpointVerifier::Culprit::kSnapshot) {
    give_up_session(Lost::Cause::kDiverged);
    on_snapshot_lost();
  }
}

void Follower::start_from(const Checkpoint& checkpoint) {
  log_.start_from(checkpoint);
  verifier_.forget_agreed_through(checkpoint.index);
}

void Follower::on_stored(const Checkpoint& checkpoint) {
  check_numbering();
  if (!log_.snapshot()) return;
  // Only a forced recovery can have taken an agreed checkpoint's entry out of the log.
  if (!log().contains(checkpoint)) return on_snapshot_lost();
  start_from(checkpoint);
  timer_.report_by(kAtOnce);
}

void Follower::on_installed(const Checkpoint& checkpoint) {
  TERCET_PROBE("follower: installed a snapshot");
  is_set_aside_ = false;
  start_from(checkpoint);
  relearn_agreements();
  give_up_session(Lost::Cause::kRebuilt);
}

void Follower::take_snapshot_back(const Checkpoint& stored) {
  if (!is_set_aside_ || log_.snapshot()) return;
  if (stored.index != log().first() && !log().contains(stored)) return;
  TERCET_PROBE("follower: took back its snapshot");
  start_from(stored);
}

void Follower::set_snapshot_damaged(bool is_damaged) {
  is_snapshot_damaged_ = is_damaged;
  if (is_damaged) timer_.report_by(kAtOnce);
}

void Follower::set_needs_room(bool needs_room) {
  if (!std::exchange(needs_room_, needs_room) && needs_room) timer_.report_by(kAtOnce);
}

void Follower::on_snapshot_lost() {
  TERCET_PROBE("follower: lost its snapshot");
  is_set_aside_ = false;
  log_.lose_snapshot();
  forget_replica();
  give_up_session(Lost::Cause::kSnapshotLost);
}

}  // namespace tercet::protocol
