#include "protocol/follower/follower.h"

#include <algorithm>

#include "common/base/probe.h"

namespace tercet::protocol {
namespace {

constexpr size_t kMaxFetchedWeight = 4 << 20;

}  // namespace

Follower::Follower(const GuestSpec& spec, Epoch promised, FollowerLog log, const Checkpoint& stored,
                   Effects& effects)
    : timing_(spec.timing),
      effects_(effects),
      tracer_(spec.id),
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

void Follower::promise(Epoch epoch) {
  if (epoch <= session_.epoch) return;
  end_session();
  session_ = {epoch};
}

std::optional<Lost> Follower::refusal(Session session, const ToFollower& message) const {
  if (session.epoch < session_.epoch) {
    TERCET_PROBE("seat: refused an old epoch");
    return Lost{Lost::Cause::kDeposed};
  }
  const Fence* fence = std::get_if<Fence>(&message);
  const bool in_order = fence ? session > session_ && fence->named_in <= residency_version_
                              : session == session_ && stage_ != Stage::kAlone;
  if (!in_order) return Lost{Lost::Cause::kUnknown};
  return std::nullopt;
}

void Follower::receive(Session session, ToFollower message, const Arrival& arrival) {
  session_ = session;
  gateway_lead_ = arrival.gateway_lead;
  std::visit([&](auto& chosen) { handle(chosen, arrival); }, message);
  if (stage_ >= Stage::kFollowing) followed_ = {session.epoch, clock_lead()};
}

void Follower::end_session() {
  stage_ = Stage::kAlone;
  proposals_.clear();
  polled_ = {};
  offer_.reset();
  prompt_through_ = 0;
}

void Follower::give_up_session(Lost::Cause cause) {
  if (stage_ != Stage::kAlone) effects_.send(session_, Lost{cause});
  end_session();
}

void Follower::handle(Fence, const Arrival& arrival) {
  end_session();
  stage_ = Stage::kFenced;
  LogStatus status{.stored = stored_, .last = log_.last(), .intact = intact_, .whole = log_.whole};
  if (followed_) {
    const auto [epoch, lead] = *followed_;
    status.clock = {epoch, VirtualTime(arrival.now.time_since_epoch() + lead)};
  }
  for (Index index = log_.first(); index <= log_.last(); ++index) {
    if (status.blank() || status.runs.back().epoch != log_[index].epoch) {
      status.runs.push_back(log_[index].id());
    }
  }
  effects_.send(session_, status);
}

void Follower::handle(const Fetch& fetch, const Arrival&) {
  Fetched fetched;
  size_t weight = 0;
  for (Index index = std::max(fetch.from, log_.first());
       index <= log_.last() && weight < kMaxFetchedWeight; ++index) {
    weight += log_[index].weight();
    fetched.entries.push_back(log_[index]);
  }
  effects_.send(session_, fetched);
}

void Follower::handle(const Rebuild& order, const Arrival&) {
  intact_ = false;
  // The gateway has ruled this snapshot out, and the replica that could have replaced it is going.
  stored_.reset();
  forget_replica();
  effects_.install_snapshot(order);
}

void Follower::handle(const Follow& follow, const Arrival&) {
  if (!stored_ || follow.keep + 1 < log_.first() || follow.keep > log_.last()) {
    TERCET_PROBE("seat: changed since its status");
    return give_up_session(Lost::Cause::kUnknown);
  }
  if (follow.keep < log_.last()) {
    TERCET_PROBE("seat: truncated its log");
    tracer_.trace(trace::Truncated{follow.keep});
    log_.drop_after(follow.keep);
    synced_ = std::min(synced_, follow.keep);
    // A forced recovery can void even an agreed checkpoint.
    std::erase_if(agreed_hashes_,
                  [&](const Checkpoint& agreed) { return agreed.index > follow.keep; });
    if (cursor_ && cursor_->read() > follow.keep) {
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

void Follower::handle(Append& append, const Arrival& arrival) {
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

void Follower::handle(const Admit& admit, const Arrival& arrival) {
  if (stage_ < Stage::kFollowing) return give_up_session(Lost::Cause::kUnknown);
  if (!admitted()) {
    intact_ = true;
    hashes_sent_ = 0;
    outbox_.rewind();
    effects_.repeat_open_outputs();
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

void Follower::handle(Rewind, const Arrival&) { on_memory_corrupt(); }

void Follower::handle(const Poll& poll, const Arrival&) {
  polled_ = poll.anchor;
  repeats_offer_ = true;
  report_by(kAtOnce);
}

// The host's log.

void Follower::on_synced(Ticket ticket) {
  durable_ = ticket;
  const Index before = synced_;
  while (synced_ < log_.last() && log_.note(synced_ + 1).ticket <= ticket) ++synced_;

  if (!proposals_.empty() && proposals_.front().ticket <= ticket) report_by(kAtOnce);
  const bool can_wait = stage_ == Stage::kProposing && before >= prompt_through_;
  if (synced_ > before) report_by(can_wait ? tick_of(synced_) : kAtOnce);
}

std::optional<Ticket> Follower::oldest_ticket() const {
  if (log_.empty()) return log_.whole ? std::optional(rewritten_) : std::nullopt;
  return std::max(rewritten_, log_.note(log_.first()).ticket);
}

void Follower::rewrite_log() {
  rewritten_ =
      write_whole(log_, [this](const LogRecord& record) { return effects_.write(record); });
}

}  // namespace tercet::protocol
