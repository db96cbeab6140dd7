// What a sequencer says of its guest: to the controller, to the live page and to the record.
#include "protocol/sequencer/sequencer.h"

namespace tercet::protocol {

GuestState Sequencer::state() const {
  if (deposed_) return GuestState::kDeposed;
  if (epoch_start_ == 0) return GuestState::kRecovering;
  if (assignment_.fresh) {
    return tracker_.all_seats_vote() ? GuestState::kStarted : GuestState::kRecovering;
  }
  return tracker_.all_seats_vote() ? GuestState::kServing : GuestState::kPaused;
}

uint64_t Sequencer::report_signature(RealTime now) const {
  uint64_t signature = assignment_.version << 4 | static_cast<uint64_t>(state()) << 1;
  signature |= tracker_.swap_is_safe();
  signature = signature << 2 | static_cast<uint64_t>(lifecycle_);
  for (const Slot slot : tracker_.slots()) {
    signature = signature << 3 | static_cast<uint64_t>(tracker_.state(slot, now));
  }
  return signature;
}

GuestReport Sequencer::report(RealTime now) const {
  GuestReport report{.guest = guest_,
                     .version = assignment_.version,
                     .state = state(),
                     .lifecycle = lifecycle_,
                     .wants_swap = !deposed_ && tracker_.swap_is_safe(),
                     .counters = counters_};
  for (const Slot slot : tracker_.slots()) {
    report.replicas.push_back(
        {tracker_[slot].member.host, tracker_.state(slot, now), tracker_.lag(slot, now)});
  }
  if (deposed_) {
    report.reason = "another gateway has taken it over";
  } else if (report.state == GuestState::kPaused) {
    report.reason = can_seal() ? "inputs are saved, but wait for a third replica to vote"
                               : "too few replicas are up to save an input";
  } else if (report.state == GuestState::kRecovering) {
    report.reason = assignment_.fresh
                        ? "its replicas are starting"
                        : "its log must be read from two seats that have not restarted, or else "
                          "from all three, of which two must have their disks";
  }
  return report;
}

trace::Decided Sequencer::describe_decision(const Decider::Batch& batch) {
  trace::Decided decided{batch.id, batch.anchor, batch.time, {}, batch.ahead};
  for (Slot slot = 0; slot < kSlots; ++slot) {
    if (const auto& time = batch.proposals[slot]) {
      decided.proposals.push_back({(*batch.hosts)[slot], *time});
    }
  }
  return decided;
}

std::vector<trace::Decided> Sequencer::recent_decisions() const {
  std::vector<trace::Decided> decisions;
  for (const Decider::Batch& batch : decider_.history()) {
    // One that was decided ahead may yet be lost with this gateway.
    if (batch.id.index <= saved_) decisions.push_back(describe_decision(batch));
  }
  return decisions;
}

void Sequencer::set_trace_sink(trace::Sink* sink) {
  tracer_.set_trace_sink(sink);
  trace_seats();
}

}  // namespace tercet::protocol
