#include "protocol/sequencer/sequencer.h"

#include <algorithm>

#include "common/base/probe.h"
#include "protocol/core/limits.h"
#include "protocol/core/median.h"

namespace tercet::protocol {
namespace {

// How often replicas are looked at while any of them has something left to do.
constexpr Duration kWatchPeriod = 20ms;
constexpr Duration kPrunePeriod = 1s;
// An output has missed its tick if its second copy arrives this long after it.
constexpr Duration kMissedBy = 2ms;
// A guest that was kept from running for longer than this finds that its clock has jumped.
constexpr Duration kMaxTimeOwed = 250ms;

}  // namespace

Sequencer::Sequencer(const GuestSpec& spec, const Assignment& assignment, Duration checkpoint_age,
                     Effects& effects)
    : guest_(spec.id),
      timing_(spec.timing),
      assignment_(assignment),
      effects_(effects),
      tracer_(spec.id),
      timekeeper_(spec.born),
      cadence_(spec.timing),
      decider_(spec.timing),
      checkpointer_(spec.id, checkpoint_age) {
  tracker_.apply(assignment);
}

void Sequencer::receive(const HostId& from, Session session, ToSequencer message, RealTime now) {
  const auto slot = tracker_.find(from);
  if (!slot || deposed_) return;
  Peer& peer = tracker_[*slot];
  if (session != Session{assignment_.epoch, peer.session}) return;
  peer.heard_at = now;
  std::visit([&](auto& chosen) { handle(*slot, chosen, now); }, message);
}

void Sequencer::poll(Now now) {
  if (deposed_) return;
  if (epoch_start_ == 0) recover(now);
  for (const Slot slot : tracker_.slots()) supervise(slot, now.real);
  tracker_.monitor_catch_ups(now.real);
  if (tracker_.prepare_swap(log_.last())) trace_seats();
  decide();

  if (state() == GuestState::kPaused) {
    paused_since_ = paused_since_.value_or(now.real);
  } else if (const auto since = std::exchange(paused_since_, std::nullopt)) {
    counters_.longest_pause = std::max(counters_.longest_pause, now.real - *since);
  }
  if (now.real >= prune_at_) {
    vote_.prune([&](OutputKind kind, uint64_t id) { return effects_.awaits(kind, id); });
    prune_at_ = now.real + kPrunePeriod;
  }
}

std::optional<RealTime> Sequencer::next_wake(RealTime now) const {
  if (deposed_) return std::nullopt;
  RealTime wake = RealTime::max();
  for (const Slot slot : tracker_.slots()) {
    const Peer& peer = tracker_[slot];
    const bool waits = peer.stage == Peer::Stage::kWaiting;
    if (waits) wake = std::min(wake, peer.retry_at);
    if (can_feed(peer)) wake = std::min(wake, peer.fed_at + kFeedPeriod);
    if (waits ? !tracker_.is_seat(slot) : !peer.admitted() || peer.executed < log_.last()) {
      wake = std::min(wake, round_down(now, kWatchPeriod) + kWatchPeriod);
    }
  }
  wake = std::min(wake, next_entry_due(now).value_or(wake));
  return wake == RealTime::max() ? std::nullopt : std::optional(wake);
}

// Sealing.

VirtualTime Sequencer::anchor(RealTime now) const {
  return virtual_time(round_down(now, timing_.tick) + anchor_delay(timing_));
}

bool Sequencer::can_seal() const {
  return !deposed_ && !assignment_.fresh && tracker_.quorum().met_by(tracker_.admitted());
}

// A slow network or disk does not lengthen it, and refusing inputs would not help those.
Duration Sequencer::run_queue() const {
  const Index next = tracker_.pace().passed() + 1;
  if (next > saved_ || !log_.contains(next)) return 0ns;
  return log_.note(saved_).when - log_.note(next).when;
}

bool Sequencer::quorum_is_behind(RealTime now) const {
  const Index awaited = std::max(tracker_.pace().passed() + 1, epoch_start_);
  return log_.contains(awaited) && now - log_.note(awaited).when > kMaxQuorumLag;
}

std::optional<ByteView> Sequencer::congestion(RealTime now) const {
  if (!can_seal()) return std::nullopt;
  if (log_.weight() > kMaxTailBytes) return "too many of its inputs are waiting to be delivered";
  if (quorum_is_behind(now) || overload_.should_refuse(now)) return "its hosts cannot keep up";
  const Slots backlogged = slots_where([&](Slot slot) {
    return tracker_.is_seat(slot) && tracker_[slot].admitted() && tracker_[slot].demand.backlogged;
  });
  if (Quorum{tracker_.quorum().seats}.met_by(backlogged)) return "it is not taking its requests";
  return std::nullopt;
}

// A guest that its hosts cannot run, or that has long been paused, gets no more time for now.
// Otherwise it would pile up a debt of computation that it could never repay.
bool Sequencer::time_is_withheld(RealTime now) const {
  const Decider::Batch* undecided = decider_.first_undecided();
  return quorum_is_behind(now) || (undecided && virtual_time(now) - undecided->anchor > kMaxGap);
}

std::optional<RealTime> Sequencer::next_entry_due(RealTime now) const {
  if (!can_seal()) return std::nullopt;
  const auto tick_after = [&](Index index) {
    return round_up(log_.note(index).when + 1ns, timing_.tick);
  };
  if (!unannounced_.empty()) return tick_after(unannounced_.front().batch);
  if (checkpointer_.unannounced()) return tick_after(log_.last());

  std::optional<VirtualTime> anchor = checkpointer_.due();
  if (next_activity_ && !time_is_withheld(now)) {
    anchor =
        std::min(anchor.value_or(VirtualTime::max()), round_down(*next_activity_, timing_.tick));
  }
  if (!anchor) return std::nullopt;
  return std::max(tick_after(log_.last()),
                  round_up(real_time(*anchor) - anchor_delay(timing_), timing_.tick));
}

void Sequencer::seal_if_needed(RealTime now) {
  const auto due = next_entry_due(now);
  if (due && *due <= now && tick_is_free(now)) seal({}, now);
}

bool Sequencer::takes_inputs(const Cadence::Waiting& waiting, RealTime now) {
  const Cadence::Step step = cadence_.step(round_down(now, timing_.tick), waiting);
  if (step != Cadence::Step::kPoll) return step == Cadence::Step::kSeal;
  decider_.forget_offers();
  for (const Slot slot : tracker_.slots()) {
    const Peer& peer = tracker_[slot];
    if (peer.admitted() && peer.sent == log_.last()) send(slot, Poll{anchor(now)});
  }
  return false;
}

const Entry& Sequencer::seal(Inputs inputs, RealTime now) {
  TERCET_CHECK(can_seal() && tick_is_free(now));
  Entry entry = next_entry(anchor(now));
  entry.inputs = std::move(inputs.bytes);
  decide();
  if (entry.is_batch()) {
    ++counters_.batches;
    if (tracer_.enabled()) {
      tracer_.trace(trace::Sealed{entry.id(), entry.anchor, static_cast<uint32_t>(inputs.count),
                                  checksum(entry.inputs.view())});
    }
    if (tracker_.all_seats_vote()) {
      if (const auto* batch = decider_.decide_ahead(entry.id(), entry.anchor)) announce(*batch);
    }
  }

  entry.skips = next_activity_ &&
                entry.anchor - std::max(*next_activity_, log_[log_.last()].anchor) > kMaxTimeOwed;
  entry.decisions = std::exchange(unannounced_, {});
  entry.agreed = checkpointer_.unannounced();
  entry.checkpoint = checkpointer_.due() && *checkpointer_.due() <= entry.anchor;
  // The log may come to start here, and whoever adopts it must know the last decision.
  if (entry.checkpoint && entry.decisions.empty()) entry.decisions = {decider_.last_decision()};
  timekeeper_.set_clocks(entry, effects_.calendar_vote(assignment_), clock_offset_);
  return append(std::move(entry), {now, inputs.prompt});
}

Entry Sequencer::next_entry(VirtualTime anchor) const {
  return {.index = log_.last() + 1, .epoch = assignment_.epoch, .anchor = anchor};
}

const Entry& Sequencer::append(Entry entry, Sealing sealing) {
  decider_.note(entry);
  checkpointer_.note(entry);
  log_.append(std::move(entry), sealing);
  for (const Slot slot : tracker_.slots()) feed(slot, sealing.when);
  return log_[log_.last()];
}

// What the seats say.

void Sequencer::handle(Slot slot, Progress& progress, RealTime now) {
  Peer& peer = tracker_[slot];
  if (!peer.following()) return;
  if (progress.synced > peer.sent || progress.executed > peer.sent) return convict(slot, now);
  if (!peer.admitted()) peer.catch_up.on_replay(measure_replay(peer, progress), now);
  peer.synced = progress.synced;
  peer.executed = progress.executed;
  peer.stored = progress.stored;
  peer.demand = progress.demand;
  feed(slot, now);
  if (!peer.admitted()) return;

  count_saved();
  const Index passed = tracker_.executed_by_two();
  tracker_.measure_pace(log_.contains(passed) ? log_.note(passed).when : now, now);
  overload_.observe(run_queue(), now);
  hear_appetite(progress);
  cut_log(now);

  for (const Proposal& proposal : progress.proposals) {
    const bool honest = tracker_.is_seat(slot) &&
                        proposal.time <= virtual_time(now) + kMaxProposalLead &&
                        decider_.hear(slot, proposal);
    if (!honest) {
      TERCET_PROBE("sequencer: impossible proposal");
      return convict(slot, now);
    }
  }
  if (progress.offer && tracker_.is_seat(slot)) decider_.hear_offer(slot, *progress.offer);
  for (Output& copy : progress.outputs) count_copy(slot, copy, now);
  for (const Checkpoint& hash : progress.hashes) {
    if (checkpointer_.hear(slot, hash, tracker_.quorum())) continue;
    TERCET_PROBE("sequencer: no two hashes agree");
    for (const Slot each : tracker_.slots()) {
      if (tracker_[each].admitted()) rewind(each, now);
    }
    return;
  }
}

// The fastest replica knows first when the guest needs time. If it is wrong, another that comes to
// the same entry corrects it.
void Sequencer::hear_appetite(const Progress& progress) {
  if (progress.demand.has_run) checkpointer_.note_run(progress.executed);
  if (const Lifecycle said = progress.demand.lifecycle; said > lifecycle_) {
    const Slots agreeing = slots_where([&](Slot slot) {
      return tracker_.admitted()[slot] && tracker_[slot].demand.lifecycle == said;
    });
    if (Quorum{tracker_.quorum().seats}.met_by(agreeing)) lifecycle_ = said;
  }
  const auto& wanted = progress.demand.next_activity;
  if (progress.executed > appetite_as_of_) {
    appetite_as_of_ = progress.executed;
    next_activity_ = wanted;
  } else if (progress.executed == appetite_as_of_ && wanted) {
    next_activity_ = std::min(next_activity_.value_or(*wanted), *wanted);
  }
}

void Sequencer::count_copy(Slot slot, Output& copy, RealTime now) {
  if (!effects_.awaits(copy.kind, copy.id)) return;
  if (tracer_.enabled()) {
    tracer_.trace(trace::CopyArrived{tracker_[slot].member.host, describe(copy)});
  }
  const OutputVote::Tally tally = vote_.cast(slot, copy, tracker_.quorum());
  if (tally.disputed) checkpointer_.hurry();
  if (!tally.passed) return;

  if (keeps_schedule() && virtual_time(now) >= output_tick(timing_, copy.at) + kMissedBy) {
    ++counters_.missed_ticks;
  }
  effects_.on_voted(std::move(copy));
  for (const Slot other : tracker_.slots()) {
    if (!tally.outvoted[other] || !tracker_[other].admitted()) continue;
    TERCET_PROBE("sequencer: an output was outvoted");
    rewind(other, now);
  }
}

void Sequencer::count_saved() {
  const Index before = saved_;
  saved_ = std::max(saved_, tracker_.reached(tracker_.quorum(), &Peer::synced));
  if (!tracer_.enabled()) return;
  for (Index index = std::max(before + 1, epoch_start_); index <= saved_; ++index) {
    if (log_.contains(index) && log_[index].is_batch())
      tracer_.trace(trace::Saved{log_[index].id()});
  }
}

// What waited for a joint quorum may be enough now, and no seat will say it again.
void Sequencer::recount(RealTime now) {
  count_saved();
  for (auto& [slot, copy] : vote_.passing(tracker_.quorum())) {
    TERCET_PROBE("sequencer: an output passed when the seats changed");
    count_copy(slot, copy, now);
  }
}

void Sequencer::decide() {
  if (!tracker_.all_seats_vote()) return;
  while (const Decider::Batch* batch = decider_.decide_next()) announce(*batch);
}

void Sequencer::announce(const Decider::Batch& batch) {
  unannounced_.push_back({batch.id.index, batch.time});
  if (keeps_schedule() && batch.time > batch.anchor) ++counters_.late_medians;
  if (tracer_.enabled()) tracer_.trace(describe_decision(batch));
}

void Sequencer::cut_log(RealTime now) {
  Index first_needed = tracker_.reached(tracker_.quorum(), &Peer::stored);
  if (first_needed <= log_.first()) return;
  // Spare a living laggard a snapshot, as long as that is cheap.
  if (log_.weight() < kMaxTailBytes / 2) {
    for (const Slot slot : tracker_.slots()) {
      const Peer& peer = tracker_[slot];
      if (now - peer.heard_at < kMaxGap) first_needed = std::min(first_needed, peer.synced);
    }
  }
  log_.drop_before(std::min(first_needed, log_.last()));
}

}  // namespace tercet::protocol
