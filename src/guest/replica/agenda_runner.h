// Does what a guest's store says is to be done, in turn with the guest's inputs: it fires timers,
// sends webhooks and stored calls, stores their results, and answers the requests that await keys.
#pragma once

#include <absl/functional/function_ref.h>

#include "guest/replica/feed_sender.h"
#include "guest/replica/replier.h"

namespace tercet::replica {

class AgendaRunner {
 public:
  // All must outlive it.
  AgendaRunner(EngineState::Plain& plain, Supervisor& supervisor, Replier& replier,
               Emitter& emitter, FillReporter& fill, FeedSender& feed)
      : work_(plain.agenda.value),
        calls_(plain.calls),
        halt_(plain.halt),
        supervisor_(supervisor),
        replier_(replier),
        emitter_(emitter),
        fill_(fill),
        feed_(feed) {}

  // Requires, for all of these: the process is not running.
  VirtualTime next_step() const;
  // Inputs go first, so a backlog of timers or webhooks keeps no client waiting. But a guest that
  // always has an input waiting still gets 1,000 steps a second, and one more for each webhook or
  // call that it commits and each result that it is to book. So it sends as fast as it commits.
  // Steps that only finish what an input has begun go before all of those.
  bool overtakes_inputs(VirtualTime time) const {
    return work_.earned_turns.value > 0 || time >= work_.last_step + 1ms ||
           next_finishing_step() <= time;
  }
  void earn_turn() {
    // A job that commits thousands at once keeps inputs waiting for only so many.
    constexpr uint8_t kMostTurns = 64;
    if (!process().guesses() && work_.earned_turns.value < kMostTurns) ++work_.earned_turns.value;
  }
  // Requires: next_step() has come. `open_call` sends a webhook, a stored call or a batch.
  void step(VirtualTime time, absl::FunctionRef<void(const Call&)> open_call);
  void record_webhook_result(ByteView id, const Response& response, VirtualTime now);

  // However long a timer's handler takes, inputs have their turn after it.
  void on_guest_stopped() {
    if (!work_.is_in_timer) [[likely]]
      return;
    work_.last_step = process().now();
    work_.is_in_timer =
        !process().context().watches_timers && process().deadline() <= process().now();
  }

 private:
  guest::Process& process() const { return supervisor_.process(); }
  OpenCalls::Limits limits() const { return OpenCalls::limits_of(supervisor_.spec()); }
  VirtualTime next_timer() const;
  VirtualTime next_webhook() const;
  StoredCallSender& stored_calls() const { return work_.stored_calls.value; }
  VirtualTime next_stored_call() const {
    if (process().next_stored_call() == kNever) return kNever;
    return stored_calls().next_call(process(), calls_, limits());
  }
  VirtualTime next_finishing_step() const;
  void store_result(VirtualTime time);
  void send_stored_call(absl::FunctionRef<void(const Call&)> open_call);

  EngineState::AgendaWork& work_;
  const OpenCalls& calls_;
  const std::optional<Output>& halt_;
  Supervisor& supervisor_;
  Replier& replier_;
  Emitter& emitter_;
  FillReporter& fill_;
  FeedSender& feed_;
};

}  // namespace tercet::replica
