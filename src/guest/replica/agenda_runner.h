// Fires the timers of a guest's store and sends its webhooks, in turn with the guest's inputs.
#pragma once

#include <absl/functional/function_ref.h>

#include "guest/replica/fill_reporter.h"

namespace tercet::replica {

class AgendaRunner {
 public:
  // All must outlive it.
  AgendaRunner(EngineState::AgendaWork& work, const OpenCalls& calls, Supervisor& supervisor,
               Emitter& emitter, FillReporter& fill)
      : work_(work), calls_(calls), supervisor_(supervisor), emitter_(emitter), fill_(fill) {}

  // Requires, for all of these: the process is neither running nor halted.
  VirtualTime next_step() const;
  // Inputs go first, but a guest that always has one waiting still gets 1,000 steps a second.
  bool overtakes_inputs(VirtualTime time) const { return time >= work_.last_step + 1ms; }
  // Requires: next_step() has come. `open_call` sends a webhook.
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

  EngineState::AgendaWork& work_;
  const OpenCalls& calls_;
  Supervisor& supervisor_;
  Emitter& emitter_;
  FillReporter& fill_;
};

}  // namespace tercet::replica
