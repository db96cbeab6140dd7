#include "protocol/seat.h"

#include <algorithm>

#include "base/probe.h"
#include "protocol/limits.h"
#include "protocol/median.h"

namespace tercet::protocol {
namespace {

constexpr VirtualTime kAtOnce{};
constexpr size_t kMaxFetchedWeight = 4 << 20;
// A replica that is catching up reports its progress at least this often.
constexpr Index kMaxPassageEntries = 64;

}  // namespace

Seat::Seat(const GuestSpec& spec, Epoch promised, SeatLog log, const Checkpoint& stored,
           Effects& effects)
    : timing_(spec.timing),
      effects_(effects),
      witness_(spec.id),
      session_{promised},
      log_(std::move(log)),
      outbox_(spec.timing) {
  synced_ = log_.last();
  if (!log_.empty() && log_.first() > stored.index) {
    TERCET_PROBE("seat: snapshot is older than the log");
    return;
  }
  start_from(stored);
  for (Index index = log_.first(); index <= log_.last(); ++index) learn_agreement(log_[index]);
  effects_.restore_replica();
}

// The session.

void Seat::promise(Epoch epoch) {
  if (epoch <= session_.epoch) return;
  end_session();
  session_ = {epoch};
}

std::optional<Lost> Seat::refusal(Session session, const ToSeat& message) const {
  if (session.epoch < session_.epoch) {
    TERCET_PROBE("seat: refused an old epoch");
    return Lost{Lost::Cause::kDeposed};
  }
  const bool in_order = std::holds_alternative<Fence>(message)
                            ? session > session_
                            : session == session_ && stage_ != Stage::kAlone;
  if (!in_order) return Lost{Lost::Cause::kUnknown};
  return std::nullopt;
}

void Seat::receive(Session session, ToSeat message, const Arrival& arrival) {
  session_ = session;
  gateway_lead_ = arrival.gateway_lead;
  std::visit([&](auto& chosen) { handle(chosen, arrival); }, message);
}

void Seat::end_session() {
  stage_ = Stage::kAlone;
  proposals_.clear();
  polled_ = {};
  offer_.reset();
  prompt_through_ = 0;
}

void Seat::give_up_session(Lost::Cause cause) {
  if (stage_ != Stage::kAlone) effects_.send(session_, Lost{cause});
  end_session();
}

void Seat::handle(Fence, const Arrival& arrival) {
  end_session();
  stage_ = Stage::kFenced;
  Standing standing{.stored = stored_,
                    .last = log_.last(),
                    .intact = intact_,
                    .whole = log_.whole,
                    .wall_time = arrival.wall_time,
                    .downloaded = downloaded_};
  for (Index index = log_.first(); index <= log_.last(); ++index) {
    if (standing.blank() || standing.runs.back().epoch != log_[index].epoch) {
      standing.runs.push_back(log_[index].id());
    }
  }
  effects_.send(session_, standing);
}

void Seat::handle(const Fetch& fetch, const Arrival&) {
  Fetched fetched;
  size_t weight = 0;
  for (Index index = std::max(fetch.from, log_.first());
       index <= log_.last() && weight < kMaxFetchedWeight; ++index) {
    weight += log_[index].weight();
    fetched.entries.push_back(log_[index]);
  }
  effects_.send(session_, fetched);
}

void Seat::handle(const Rebuild& order, const Arrival&) {
  intact_ = false;
  // The gateway has ruled this snapshot out, and the replica that could have replaced it is going.
  stored_.reset();
  forget_replica();
  effects_.install_snapshot(order);
}

void Seat::handle(const Follow& follow, const Arrival&) {
  if (!stored_ || follow.keep + 1 < log_.first() || follow.keep > log_.last()) {
    TERCET_PROBE("seat: changed since its standing");
    return give_up_session(Lost::Cause::kUnknown);
  }
  if (follow.keep < log_.last()) {
    TERCET_PROBE("seat: truncated its log");
    witness_.saw(record::Truncated{follow.keep});
    log_.drop_after(follow.keep);
    synced_ = std::min(synced_, follow.keep);
    // A forced recovery can void even an agreed checkpoint.
    std::erase_if(agreed_hashes_,
                  [&](const Checkpoint& agreed) { return agreed.index > follow.keep; });
    if (playhead_ && playhead_->read() > follow.keep) {
      TERCET_PROBE("seat: had run entries that were never saved");
      restart_replica();
    }
  }
  stage_ = Stage::kFollowing;
  reported_ = 0;
  clock_offset_ = follow.clock_offset;
  whole_at_ = follow.end;
  if (follow.keep == follow.end && !std::exchange(log_.whole, true))
    effects_.write(Wholeness{true});
  report_by(kAtOnce);
}

void Seat::handle(Append& append, const Arrival& arrival) {
  const Index index = append.entry.index;
  if (stage_ < Stage::kFollowing || index != log_.last() + 1) {
    return give_up_session(Lost::Cause::kUnknown);
  }
  LogRecord record(std::move(append.entry));
  const Ticket ticket = effects_.write(record);
  log_.append(std::get<Entry>(std::move(record)), {.ticket = ticket, .arrived = arrival.now});
  log_.whole = log_.whole || index >= whole_at_;
  if (!log_.whole) effects_.write(Wholeness{false});
  if (stage_ == Stage::kProposing && index >= first_to_propose_) propose_for(index, arrival.now);
  if (append.prompt) prompt_through_ = index;

  outbox_.set_first_awaited(append.first_awaited);
  outbox_.trim(admitted());
  learn_agreement(log_[index]);
}

void Seat::handle(const Admit& admit, const Arrival& arrival) {
  if (stage_ < Stage::kFollowing) return give_up_session(Lost::Cause::kUnknown);
  if (!admitted()) {
    intact_ = true;
    hashes_sent_ = 0;
    outbox_.rewind();
    effects_.repeat_standing_outputs();
    report_by(kAtOnce);
  }
  stage_ = admit.proposes ? Stage::kProposing : Stage::kAdmitted;
  if (!admit.proposes) return;

  report_by(kAtOnce);  // With its first offer.
  first_to_propose_ = admit.first_undecided;
  proposal_floor_ = admit.last_decision;
  for (Index index = std::max(first_to_propose_, log_.first()); index <= log_.last(); ++index) {
    propose_for(index, arrival.now);
  }
}

void Seat::handle(Rewind, const Arrival&) { on_memory_corrupt(); }

void Seat::handle(const Poll& poll, const Arrival&) {
  polled_ = poll.anchor;
  repeats_offer_ = true;
  report_by(kAtOnce);
}

// Proposals and reports.

void Seat::propose_for(Index batch, RealTime now) {
  const Entry& entry = log_[batch];
  if (!entry.is_batch() || (entry.decides_itself() && offer_ >= entry.anchor)) return;
  SeatNote& note = log_.note(batch);
  const VirtualTime clock = virtual_time(now);

  // A proposal that is on disk stands, so that a batch gets the median that it would have had
  // under the gateway that sealed it. Only one made by a broken clock does not.
  VirtualTime time;
  if (note.proposal && *note.proposal <= clock + kMaxProposalLead) {
    TERCET_PROBE("seat: repeated a proposal");
    time = *note.proposal;
  } else {
    const Duration run_lag =
        log_.contains(executed_ + 1) ? now - log_.note(executed_ + 1).arrived : 0ns;
    time = propose(timing_, entry.anchor, clock, run_lag);
  }
  const Proposal proposal{batch, std::max(time, proposal_floor_)};
  note.proposal = proposal_floor_ = proposal.time;
  proposals_.push_back({proposal, effects_.write(proposal)});
}

// A replica that has run all that was sealed before some tick is, until `grace` after that tick, at
// most `grace` behind, whatever happens to its host. So it can propose for what is sealed by then.
std::optional<VirtualTime> Seat::renew_offer(RealTime now) {
  if (stage_ != Stage::kProposing || !takes_offers(timing_) || log_.empty()) return std::nullopt;
  const VirtualTime next = std::max(polled_, log_[log_.last()].anchor) + timing_.tick;
  const VirtualTime reached = log_.contains(executed_ + 1) ? log_[executed_ + 1].anchor : next;
  const VirtualTime until = reached + timing_.grace;
  const bool is_news = std::exchange(repeats_offer_, false) || offer_ < until;
  if (!is_news || proposal_floor_ > next || until < virtual_time(now)) return std::nullopt;
  witness_.saw(record::Offered{reached, until});
  return offer_ = until;
}

VirtualTime Seat::tick_of(Index index) const { return output_tick(timing_, log_[index].anchor); }

void Seat::report_by(VirtualTime time) { report_due_ = std::min(report_due_.value_or(time), time); }

std::optional<RealTime> Seat::next_report() const {
  if (stage_ < Stage::kFollowing) return std::nullopt;
  std::optional<VirtualTime> due = report_due_;
  if (const auto output_due = admitted() ? outbox_.next_due() : std::nullopt) {
    due = std::min(due.value_or(*output_due), *output_due);
  }
  if (!due) return std::nullopt;
  return *due == kAtOnce ? RealTime::min() : RealTime(due->time_since_epoch() - clock_lead());
}

void Seat::testify_logged() {
  for (Index index = std::max(reported_ + 1, log_.first()); index <= synced_; ++index) {
    if (log_[index].is_batch()) witness_.saw(record::Logged{log_[index].id()});
  }
}

void Seat::report(RealTime now) {
  if (witness_.listening()) testify_logged();
  reported_ = synced_;
  Progress progress{
      .synced = synced_, .executed = executed_, .stored = stored_->index, .appetite = appetite_};
  for (; !proposals_.empty() && proposals_.front().ticket <= durable_; proposals_.pop_front()) {
    const Proposal& proposal = proposals_.front().proposal;
    if (!log_.contains(proposal.batch)) continue;
    progress.proposals.push_back(proposal);
    witness_.saw(record::Proposed{log_[proposal.batch].id(), proposal.time});
  }
  progress.offer = renew_offer(now);
  if (admitted()) {
    progress.outputs = outbox_.take_due(std::max(kAtOnce, virtual_time(now)));
    progress.hashes.assign(own_hashes_.begin() + hashes_sent_, own_hashes_.end());
    hashes_sent_ = own_hashes_.size();
  }
  report_due_.reset();
  effects_.send(session_, std::move(progress));
}

// The host's log.

void Seat::on_synced(Ticket ticket) {
  durable_ = ticket;
  const Index before = synced_;
  while (synced_ < log_.last() && log_.note(synced_ + 1).ticket <= ticket) ++synced_;

  if (!proposals_.empty() && proposals_.front().ticket <= ticket) report_by(kAtOnce);
  const bool can_wait = stage_ == Stage::kProposing && before >= prompt_through_;
  if (synced_ > before) report_by(can_wait ? tick_of(synced_) : kAtOnce);
}

std::optional<Ticket> Seat::oldest_ticket() const {
  if (log_.empty()) return log_.whole ? std::optional(rewritten_) : std::nullopt;
  return std::max(rewritten_, log_.note(log_.first()).ticket);
}

void Seat::rewrite_log() {
  rewritten_ = effects_.write(Reset{});
  for (Index index = log_.first(); index <= log_.last(); ++index) {
    effects_.write(log_[index]);
    if (const auto& time = log_.note(index).proposal) effects_.write(Proposal{index, *time});
  }
  effects_.write(Wholeness{log_.whole});
}

// The replica.

void Seat::on_replica_ready() {
  playhead_.emplace(stored_->index, timing_.tick);
  witness_.saw(record::Restarted{stored_->index});
}

std::optional<Passage> Seat::next_passage() {
  if (!playhead_ || playhead_->read() >= synced_) return std::nullopt;
  Passage passage =
      playhead_->read_to(std::min(synced_, playhead_->read() + kMaxPassageEntries), log_);
  // Half of a quiet guest's entries give its replica nothing to do, and need not wake it.
  const bool idle = appetite_.next_activity.value_or(passage.horizon) >= passage.horizon;
  if (executed_ != 0 && idle && passage.steps.empty()) {
    on_outcome({.executed = passage.through, .appetite = appetite_});
    return next_passage();
  }
  if (witness_.listening()) {
    for (const Step& step : passage.steps) {
      if (const auto* delivery = std::get_if<Delivery>(&step)) {
        witness_.saw(record::Delivered{delivery->batch, delivery->time,
                                       checksum(delivery->inputs.view()), delivery->decided_in});
      }
    }
  }
  return passage;
}

void Seat::on_outcome(Outcome outcome) {
  for (Output& output : outcome.outputs) {
    if (witness_.listening()) witness_.saw(describe(output));
    outbox_.add(std::move(output));
  }
  outbox_.trim(admitted());

  if (outcome.executed) {
    // The gateway must hear at once that the guest needs time sooner than it thought. All else can
    // ride with the outputs.
    constexpr VirtualTime kNever = VirtualTime::max();
    const bool sooner =
        outcome.appetite.next_activity.value_or(kNever) < appetite_.next_activity.value_or(kNever);
    executed_ = *outcome.executed;
    appetite_ = outcome.appetite;
    report_by(sooner || !admitted() || !log_.contains(executed_) ? kAtOnce : tick_of(executed_));
  }
  if (!outcome.hashes.empty()) {
    own_hashes_.insert(own_hashes_.end(), outcome.hashes.begin(), outcome.hashes.end());
    report_by(kAtOnce);
    check_hashes();
  }
}

void Seat::on_memory_corrupt() {
  TERCET_PROBE("seat: rebuilt its replica from its own snapshot");
  give_up_session(Lost::Cause::kDiverged);
  if (stored_) restart_replica();
}

void Seat::forget_replica() {
  effects_.discard_replica();
  playhead_.reset();
  executed_ = 0;
  appetite_ = {};
  outbox_.clear();
  own_hashes_.clear();
  hashes_sent_ = 0;
}

void Seat::restart_replica() {
  forget_replica();
  effects_.restore_replica();
}

// Checkpoints.

void Seat::learn_agreement(const Entry& entry) {
  if (!entry.agreed) return;
  const Index newest = agreed_hashes_.empty() ? log_.first() : agreed_hashes_.back().index;
  if (entry.agreed->index <= newest) return;
  agreed_hashes_.push_back(*entry.agreed);
  check_hashes();
}

void Seat::check_hashes() {
  for (auto own = own_hashes_.begin(); own != own_hashes_.end();) {
    const auto agreed = std::ranges::find(agreed_hashes_, own->index, &Checkpoint::index);
    if (agreed == agreed_hashes_.end()) {
      ++own;
    } else if (*agreed == *own) {
      disagreed_before_ = false;
      effects_.store(*own);
      hashes_sent_ -= std::min<size_t>(hashes_sent_, own + 1 - own_hashes_.begin());
      own = own_hashes_.erase(own_hashes_.begin(), own + 1);
    } else {
      TERCET_PROBE("seat: its hash was not the agreed one");
      // If a replay goes wrong too, the fault is in what it replays from.
      return std::exchange(disagreed_before_, true) ? on_snapshot_lost() : on_memory_corrupt();
    }
  }
}

void Seat::start_from(const Checkpoint& checkpoint) {
  stored_ = checkpoint;
  if (checkpoint.is_genesis() ? log_.first() == 1 : log_.contains(checkpoint)) {
    log_.drop_before(checkpoint.index);
    synced_ = std::max(synced_, checkpoint.index - 1);
  } else {
    // A later snapshot stands for the entries that it replaces. An earlier one does not.
    log_.whole = log_.whole && checkpoint.index >= log_.first();
    log_.restart_at(checkpoint.index);
    synced_ = log_.last();
    intact_ = false;
    rewrite_log();
  }
  std::erase_if(agreed_hashes_,
                [&](const Checkpoint& agreed) { return agreed.index <= checkpoint.index; });
}

void Seat::on_stored(const Checkpoint& checkpoint) {
  if (!stored_) return;
  // Only a forced recovery can have taken an agreed checkpoint's entry out of the log.
  if (!log_.contains(checkpoint)) return on_snapshot_lost();
  start_from(checkpoint);
  report_by(kAtOnce);
}

void Seat::on_installed(const Checkpoint& checkpoint) {
  TERCET_PROBE("seat: installed a snapshot");
  agreed_hashes_.clear();
  start_from(checkpoint);
  for (Index index = log_.first(); index <= log_.last(); ++index) learn_agreement(log_[index]);
  give_up_session(Lost::Cause::kRebuilt);
}

void Seat::on_snapshot_lost() {
  TERCET_PROBE("seat: lost its snapshot");
  stored_.reset();
  forget_replica();
  give_up_session(Lost::Cause::kDiverged);
}

}  // namespace tercet::protocol
