#include "guest/replica/agenda_runner.h"

#include "common/base/codec.h"
#include "common/base/format_rules.h"
#include "common/exchange/cut_response.h"
#include "common/exchange/untrusted_url.h"
#include "guest/process/webhook.h"

namespace tercet::replica {

using guest::Phase;

VirtualTime AgendaRunner::next_timer() const {
  return process().phase() == Phase::kWaiting && !supervisor_.withholds_timers()
             ? process().next_timer()
             : kNever;
}

VirtualTime AgendaRunner::next_webhook() const {
  const VirtualTime due = process().next_webhook();
  const OutboxSender& outbox = work_.outbox;
  if (due == kNever || !outbox.has_room(calls_, limits())) return kNever;
  return std::max(due, outbox.paused_until());
}

VirtualTime AgendaRunner::next_finishing_step() const {
  return std::min(replier_.awaiting().next_look(), halt_ ? kNever : stored_calls().next_result());
}

// A halted guest's files stay as they were at its crash. A request that has stopped only to poll
// may yet crash, and nothing may leave for what is undone.
VirtualTime AgendaRunner::next_step() const {
  VirtualTime due = std::min(next_finishing_step(), feed_.next_step());
  if (!halt_) due = std::min({due, next_timer(), next_webhook(), next_stored_call()});
  if (due == kNever) [[likely]]
    return kNever;
  if (supervisor_.plain().suspect != 0 && process().deadline() <= process().now()) return kNever;
  return std::max(due, work_.calendar_set_at);
}

void AgendaRunner::step(VirtualTime time, absl::FunctionRef<void(const Call&)> open_call) {
  if (replier_.awaiting().next_look() <= time) return replier_.look_for_awaited(time);
  if (feed_.next_step() <= time) {
    feed_.step(time, open_call);
    work_.last_step = process().now();
    return;
  }
  TERCET_CHECK(!halt_);
  if (stored_calls().next_result() <= time) return store_result(time);
  work_.last_step = time;
  if (work_.earned_turns.value > 0) --work_.earned_turns.value;
  bool& has_just_called = work_.has_just_called.value;
  has_just_called = next_stored_call() <= time &&
                    !(has_just_called && std::min(next_timer(), next_webhook()) <= time);
  if (has_just_called) return send_stored_call(open_call);
  if (next_webhook() > time) {
    work_.is_in_timer = true;
    fill_.report(time);
    return supervisor_.give_timer_event();
  }
  const auto attempt = work_.outbox.begin_attempt(process(), calls_.last_number() + 1, limits());
  if (!attempt) return;
  supervisor_.clear_suspect();
  Bytes headers = attempt->headers;
  if (format_rules::marks_webhooks_urls(process().context().format))
    headers += fmt::format("{}: {}\r\n", kUntrustedUrlHeader, kUntrustedIfAnyClass);
  open_call(Call{.timeout = guest::Webhook::kAttemptTimeout,
                 .request = {"POST", attempt->url, headers, attempt->body},
                 .is_webhook = true});
  work_.last_step = process().now();
}

void AgendaRunner::store_result(VirtualTime time) {
  supervisor_.keep_files_as_they_are();
  const GuestSpec& spec = supervisor_.spec();
  const bool is_restored = spec.archive.value.restored_as != RestoredAs::kNothing;
  const bool was_stuck = stored_calls().is_stuck();
  stored_calls().store_result(process(), is_restored ? spec.born.time_since_epoch().count() : 0);
  if (!stored_calls().is_stuck()) earn_turn();
  if (stored_calls().is_stuck() && !was_stuck) {
    emitter_.tell_tenant(
        "[tercet: the results of stored calls wait for room in the store. Delete some keys, or "
        "raise --data-mib.]\n",
        time);
  }
  fill_.report(time);
}

void AgendaRunner::send_stored_call(absl::FunctionRef<void(const Call&)> open_call) {
  supervisor_.keep_files_as_they_are();
  const std::optional<Bytes> encoded =
      stored_calls().begin_call(process(), calls_.last_number() + 1);
  if (!encoded) return;
  Call call = decode<Call>(*encoded).value();
  call.is_webhook = true;
  open_call(call);
  work_.last_step = process().now();
}

void AgendaRunner::record_webhook_result(ByteView id, const Response& response, VirtualTime now) {
  const bool is_delivered =
      is_cut_success(response) && format_rules::judges_webhooks_by_heads(supervisor_.spec().format);
  const std::string complaint =
      work_.outbox.record_result(process(), id, is_delivered ? Response{200} : response);
  if (!complaint.empty()) emitter_.tell_tenant(complaint, now);
  fill_.report(now);
}

}  // namespace tercet::replica
