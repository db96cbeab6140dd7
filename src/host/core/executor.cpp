#include "host/core/executor.h"

#include "common/base/probe.h"
#include "protocol/core/limits.h"

namespace tercet::host {
namespace {

// About half a millisecond.
constexpr uint64_t kSliceInstructions = 500'000;

}  // namespace

Executor::Slice Executor::run(Order order) {
  Slice slice;
  if (order.corrupt_with) replica_->corrupt(*order.corrupt_with);
  if (order.repeat_open_outputs) slice.outcome.outputs = replica_->open_outputs();
  if (order.plan) {
    plan_ = std::move(order.plan);
    next_step_ = 0;
  }
  if (plan_ && play(slice)) {
    slice.outcome.executed = plan_->through;
    slice.outcome.demand = demand(plan_->horizon);
    plan_.reset();
  }
  slice.unfinished = plan_.has_value();
  if (slice.unfinished) TERCET_PROBE("host: a guest used up its slice");
  slice.memory_corrupt = order.scrub_fraction > 0 && !replica_->scrub(order.scrub_fraction);
  return slice;
}

bool Executor::play(Slice& slice) {
  for (; next_step_ < plan_->steps.size(); ++next_step_) {
    if (!std::visit([&](auto& step) { return take(step, slice); }, plan_->steps[next_step_])) {
      return false;
    }
  }
  return run_to(plan_->horizon, slice);
}

bool Executor::take(const protocol::Skip& skip, Slice& slice) {
  if (!run_to(skip.from, slice)) return false;
  replica_->skip_to(skip.to);
  return true;
}

bool Executor::take(const protocol::SetClocks& order, Slice& slice) {
  if (!run_to(order.time, slice)) return false;
  replica_->set_clocks(order.setting);
  return true;
}

bool Executor::take(const protocol::Mark& mark, Slice& slice) {
  if (!run_to(mark.time, slice)) return false;
  auto [hash, delta] = replica_->snapshot();
  has_run_ = false;
  slice.outcome.hashes.push_back({mark.entry.index, mark.entry.epoch, hash});
  slice.deltas.push_back(std::move(delta));
  return true;
}

bool Executor::take(protocol::Delivery& delivery, Slice&) {
  replica_->deliver(delivery.batch.index, delivery.time, std::move(delivery.inputs));
  return true;
}

bool Executor::run_to(VirtualTime time, Slice& slice) {
  has_run_ = has_run_ || replica_->next_activity().value_or(time) < time;
  return replica_->run(time, kSliceInstructions, slice.outcome.outputs);
}

protocol::GuestDemand Executor::demand(VirtualTime horizon) const {
  const auto oldest = replica_->oldest_waiting();
  return {.next_activity = replica_->next_activity(),
          .backlogged = replica_->backlog() > protocol::kMaxUntakenBytes ||
                        (oldest && horizon - *oldest > protocol::kMaxInputAge),
          .has_run = has_run_,
          .lifecycle = replica_->lifecycle()};
}

}  // namespace tercet::host
