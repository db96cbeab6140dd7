#include "lab/bench/verifier.h"

#include "lab/load/guest_client.h"

namespace tercet::bench {
namespace {

// More than a guest can answer while a client's patience with one request lasts.
constexpr size_t kMaxWaiting = 2'000'000;

}  // namespace

void Verifier::add(const Operation& operation, uint64_t seen_before, const PaymentAnswer& answer) {
  const auto seq = static_cast<uint64_t>(load::integer_field(answer.body, "seq").value_or(0));
  if (seq == 0) {
    excuse_gap();
    return figures_.note_failure(&Counts::wrong,
                                 fmt::format("got {} {}", answer.status, answer.body));
  }
  if (!replaying_) return void(++figures_.counts.unverified);
  if (seq <= ledger_.seq() || waiting_.contains(seq)) {
    figures_.note_failure(&Counts::lost,
                          fmt::format("seq {} was given twice: an input was forgotten", seq));
    return stop_replaying();
  }
  if (seq <= seen_before) {
    figures_.note_failure(&Counts::wrong, fmt::format("seq {} went to a request that was sent "
                                                      "after the reply with seq {} came",
                                                      seq, seen_before));
  }
  highest_seq_ = std::max(highest_seq_, seq);
  if (seq == ledger_.seq() + 1) {
    replay(operation, answer);
  } else {
    waiting_.emplace(seq, Waiting{operation, answer});
  }
  while (const auto next = waiting_.extract(ledger_.seq() + 1))
    replay(next.mapped().operation, next.mapped().answer);
  if (waiting_.size() > kMaxWaiting) finish();
}

void Verifier::replay(const Operation& operation, const PaymentAnswer& answer) {
  if (operation.verb == Verb::kAuthorize) {
    const auto payment = load::integer_field(answer.body, "payment");
    if (payment) ledger_.learn_next_payment(*payment);
  }
  const PaymentAnswer expected = ledger_.apply(operation);
  if (answer == expected) return void(++figures_.counts.verified);
  figures_.note_failure(
      &Counts::wrong, fmt::format("got {} {}, but the model says {} {}", answer.status, answer.body,
                                  expected.status, expected.body));
}

void Verifier::finish() {
  if (!waiting_.empty() && !gap_excused_) {
    figures_.note_failure(&Counts::doubled,
                          fmt::format("no request accounts for seq {}", ledger_.seq() + 1));
  }
  stop_replaying();
}

void Verifier::stop_replaying() {
  figures_.counts.unverified += waiting_.size();
  waiting_.clear();
  replaying_ = false;
}

}  // namespace tercet::bench
