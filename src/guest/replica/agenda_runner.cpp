#include "guest/replica/agenda_runner.h"

#include "common/base/format_rules.h"
#include "common/exchange/cut_response.h"
#include "guest/process/webhook.h"

namespace tercet::replica {

using guest::Phase;

VirtualTime AgendaRunner::next_timer() const {
  return process().phase() == Phase::kWaiting && !supervisor_.has_due_order()
             ? process().next_timer()
             : kNever;
}

VirtualTime AgendaRunner::next_webhook() const {
  const VirtualTime due = process().next_webhook();
  const OutboxSender& outbox = work_.outbox;
  if (due == kNever || !outbox.has_room(calls_, limits())) return kNever;
  return std::max(due, outbox.paused_until());
}

// A request that has stopped only to poll may yet crash, and no webhook may leave for what is
// undone.
VirtualTime AgendaRunner::next_step() const {
  const VirtualTime due = std::min(next_timer(), next_webhook());
  if (due == kNever) [[likely]]
    return kNever;
  if (supervisor_.plain().suspect != 0 && process().deadline() <= process().now()) return kNever;
  return std::max(due, work_.calendar_set_at);
}

void AgendaRunner::step(VirtualTime time, absl::FunctionRef<void(const Call&)> open_call) {
  work_.last_step = time;
  if (next_webhook() > time) {
    work_.is_in_timer = true;
    fill_.report(time);
    return supervisor_.give_timer_event();
  }
  supervisor_.note_interruption();
  const auto attempt = work_.outbox.begin_attempt(process(), calls_.last_number() + 1, limits());
  if (!attempt) return;
  supervisor_.clear_suspect();
  open_call(Call{.timeout = guest::Webhook::kAttemptTimeout,
                 .request = {"POST", attempt->url, attempt->headers, attempt->body},
                 .is_webhook = true});
  work_.last_step = process().now();
}

void AgendaRunner::record_webhook_result(ByteView id, const Response& response, VirtualTime now) {
  supervisor_.note_interruption();
  const bool is_delivered =
      is_cut_success(response) && format_rules::judges_webhooks_by_heads(supervisor_.spec().format);
  const std::string complaint =
      work_.outbox.record_result(process(), id, is_delivered ? Response{200} : response);
  if (!complaint.empty()) emitter_.tell_tenant(complaint, now);
  fill_.report(now);
}

}  // namespace tercet::replica
