// What a seat has its replica run, and how it starts over when its hash or its snapshot is wrong.
#include <algorithm>

#include "common/base/probe.h"
#include "protocol/follower/follower.h"

namespace tercet::protocol {
namespace {

// A replica that is catching up reports its progress at least this often.
constexpr Index kMaxPlanEntries = 64;

}  // namespace

// The replica.

void Follower::on_replica_ready() {
  cursor_.emplace(stored_->index, timing_.tick);
  tracer_.trace(trace::Restarted{stored_->index});
}

std::optional<ApplyPlan> Follower::next_plan() {
  if (!cursor_ || cursor_->read() >= synced_) return std::nullopt;
  ApplyPlan plan = cursor_->read_to(std::min(synced_, cursor_->read() + kMaxPlanEntries), log_);
  // Entries that only move an idle guest's horizon need not wake its replica.
  const bool idle = demand_.next_activity.value_or(plan.horizon) >= plan.horizon;
  if (executed_ != 0 && idle && plan.steps.empty()) {
    on_outcome({.executed = plan.through, .demand = demand_});
    return next_plan();
  }
  if (tracer_.enabled()) {
    for (const Step& step : plan.steps) {
      if (const auto* delivery = std::get_if<Delivery>(&step)) {
        tracer_.trace(trace::Delivered{delivery->batch, delivery->time,
                                       checksum(delivery->inputs.view()), delivery->decided_in});
      }
    }
  }
  return plan;
}

void Follower::on_outcome(Outcome outcome) {
  for (Output& output : outcome.outputs) {
    if (tracer_.enabled()) tracer_.trace(describe(output));
    outbox_.add(std::move(output));
  }
  outbox_.trim(admitted());

  if (outcome.executed) {
    // The gateway must hear at once that the guest needs time sooner than it thought. All else can
    // ride with the outputs.
    constexpr VirtualTime kNever = VirtualTime::max();
    const bool sooner =
        outcome.demand.next_activity.value_or(kNever) < demand_.next_activity.value_or(kNever);
    executed_ = *outcome.executed;
    demand_ = outcome.demand;
    report_by(sooner || !admitted() || !log_.contains(executed_) ? kAtOnce : tick_of(executed_));
  }
  if (!outcome.hashes.empty()) {
    own_hashes_.insert(own_hashes_.end(), outcome.hashes.begin(), outcome.hashes.end());
    report_by(kAtOnce);
    check_hashes();
  }
}

void Follower::on_memory_corrupt() {
  TERCET_PROBE("seat: rebuilt its replica from its own snapshot");
  give_up_session(Lost::Cause::kDiverged);
  if (stored_) restart_replica();
}

void Follower::forget_replica() {
  effects_.discard_replica();
  cursor_.reset();
  executed_ = 0;
  demand_ = {};
  outbox_.clear();
  own_hashes_.clear();
  hashes_sent_ = 0;
}

void Follower::restart_replica() {
  forget_replica();
  effects_.restore_replica();
}

// Checkpoints.

void Follower::learn_agreement(const Entry& entry) {
  if (!entry.agreed) return;
  const Index newest = agreed_hashes_.empty() ? log_.first() : agreed_hashes_.back().index;
  if (entry.agreed->index <= newest) return;
  agreed_hashes_.push_back(*entry.agreed);
  check_hashes();
}

void Follower::check_hashes() {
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
      if (!std::exchange(disagreed_before_, true)) return on_memory_corrupt();
      give_up_session(Lost::Cause::kDiverged);
      return on_snapshot_lost();
    }
  }
}

void Follower::start_from(const Checkpoint& checkpoint) {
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

void Follower::on_stored(const Checkpoint& checkpoint) {
  if (!stored_) return;
  // Only a forced recovery can have taken an agreed checkpoint's entry out of the log.
  if (!log_.contains(checkpoint)) return on_snapshot_lost();
  start_from(checkpoint);
  report_by(kAtOnce);
}

void Follower::on_installed(const Checkpoint& checkpoint) {
  TERCET_PROBE("seat: installed a snapshot");
  agreed_hashes_.clear();
  start_from(checkpoint);
  for (Index index = log_.first(); index <= log_.last(); ++index) learn_agreement(log_[index]);
  give_up_session(Lost::Cause::kRebuilt);
}

void Follower::on_snapshot_lost() {
  TERCET_PROBE("seat: lost its snapshot");
  stored_.reset();
  forget_replica();
  give_up_session(Lost::Cause::kSnapshotLost);
}

}  // namespace tercet::protocol
