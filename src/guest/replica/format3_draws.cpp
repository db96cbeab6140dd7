#include "guest/replica/format3_draws.h"

#include "common/base/codec.h"
#include "guest/process/message_rules.h"

namespace tercet::replica {
namespace {

// Empty if there is none.
ByteView idempotency_key_in(ByteView headers) {
  constexpr ByteView kName = "idempotency-key:";
  while (!headers.empty()) {
    const ByteView line = headers.substr(0, headers.find('\n'));
    if (guest::same_name(line.substr(0, kName.size()), kName)) return line.substr(kName.size());
    headers.remove_prefix(std::min(line.size() + 1, headers.size()));
  }
  return {};
}

}  // namespace

Format3Streams::Likeness likeness_of(const Request& call, const KeyHasher& hasher) {
  const ByteView key = idempotency_key_in(call.headers);
  if (key.empty()) return std::nullopt;
  return hasher.fingerprint({call.method, call.target, call.body, key});
}

// A halted guest draws no bytes, and must have a request in hand when its dismissal comes.
bool Format3Draws::lets_request_in(bool is_halted) const {
  if (timers_come_first() && keys_timers() && process().deadline() <= process().now()) return false;
  return !holds_requests_back() || is_halted;
}

void Format3Draws::on_waiting() {
  const VirtualTime deadline = process().deadline();
  if (keys_timers() && deadline != kNever && deadline > process().now())
    timers().note_deadline(deadline);
}

void Format3Draws::on_timeout(VirtualTime now, bool has_waited, bool has_requests) {
  // A timer that was overdue at a restore is inherited work, and so is a pause in a request.
  if (has_waited && !has_requests) begin_new_work();
  if (keys_timers() && !process().polls_for_ready_input())
    timers().note_timeout(now, has_waited, has_requests);
}

// A server that replays its answer gives it new headers, such as the date.
void Format3Draws::on_result(const CallResult& result, bool is_of_restore, VirtualTime now) {
  const Response& response = result.response;
  begin_result(result.call, hasher_.fingerprint({encode(response.status), response.body}),
               is_of_restore, now);
}

void Format3Draws::on_new_program() {
  timers().end();
  stop_inheriting();
}

Digest Format3Draws::key_of_call(uint64_t number, const Request& call, VirtualTime now) {
  return open_call(number, hasher_.fingerprint({call.method, call.target, call.body}),
                   needs_likeness() ? likeness_of(call, hasher_) : Likeness{}, now);
}

bool Format3Draws::is_ready_to_draw(size_t bytes) {
  if (supervisor_.is_busy() || !needs_rehearsal(process().stopped_at())) return true;
  rehearsed_site_ = hasher_.fingerprint({encode(bytes, process().functions_under_way())});
  if (!timers().may_rehearse(rehearsed_site_, process().stopped_at())) {
    take_lead({});
    return true;
  }
  begin_rehearsal(/*varied=*/std::nullopt);
  return false;
}

void Format3Draws::rehearse(uint64_t budget) {
  for (uint64_t spent = 0; rehearsal_ && spent < budget; spent += Rehearsal::kSlice) {
    if (auto outcome = rehearsal_->go_on()) conclude_rehearsal(std::move(*outcome));
  }
}

void Format3Draws::begin_rehearsal(std::optional<uint64_t> varied) {
  rehearsal_ = supervisor_.rehearse({stand_in(0), stand_in(1), varied});
}

// A second rehearsal, with other bytes for this draw, shows whether the call carries it. Two for
// each draw of a long run would cost too much. So the call is taken to carry all of that if it
// carries the first and the last. If it lacks the first, only the last few are tried.
void Format3Draws::conclude_rehearsal(Rehearsal::Outcome outcome) {
  constexpr uint64_t kTriedSingly = 8;
  rehearsal_.reset();
  rehearsed_.push_back(std::move(outcome));
  const Rehearsal::Outcome& first = rehearsed_.front();
  const bool is_long = first.draws > kTriedSingly;
  const auto call = first.call ? decode<Request>(*first.call) : std::nullopt;
  TimerWork::Lead lead{.draws = first.draws};
  if (call && call->method != "GET" && call->method != "HEAD") {
    if (rehearsed_.size() == 1) return begin_rehearsal(0);
    if (rehearsed_[1].call == first.call) {
      lead.draws = is_long ? first.draws - kTriedSingly : 1;
    } else {
      if (is_long && rehearsed_.size() == 2) return begin_rehearsal(first.draws - 1);
      lead.content = hasher_.fingerprint({call->method, call->target, call->body});
      if (!is_long || rehearsed_[2].call == first.call) lead.draws = 1;
    }
  }

  const VirtualTime began = process().now();
  for (const Rehearsal::Outcome& each : std::exchange(rehearsed_, {})) {
    process().charge(each.instructions);
    process().charge(each.time);
  }
  if (!lead.content) timers().note_waste(rehearsed_site_, process().now() - began, began);
  take_lead(lead);
}

}  // namespace tercet::replica
