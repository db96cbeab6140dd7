// Drives tests/cluster/guests/notifier.c.
#pragma once

#include "common/base/codec.h"
#include "unit/guest/replica/driver.h"

namespace tercet::replica {

class Notifier : public Driver {
 public:
  static GuestSpec spec(const std::string& version = "1") {
    GuestSpec spec = usual_spec({"HOOKS=http://merchant/hook", "VERSION=" + version});
    spec.format = Format::kFourth;
    spec.restart_on_crash = true;
    spec.calls.value.overlap = true;
    return spec;
  }

  explicit Notifier(GuestSpec settings = spec(), ByteView origin = {})
      : Driver("driven_notifier", std::move(settings), origin) {}

  // Those made since it was last asked.
  std::vector<Output> new_calls() {
    std::vector<Output> calls = outputs_of(OutputKind::kCall);
    calls.erase(calls.begin(), calls.begin() + std::exchange(seen_calls_, std::ssize(calls)));
    return calls;
  }
  void answer(const Output& call, uint16_t status) {
    deliver(CallResult{call.id, {status, "", ""}});
    run_for(1ms);
  }
  static Request request_of(const Output& call) {
    return decode<Call>(call.payload.view()).value().request;
  }

 private:
  ptrdiff_t seen_calls_ = 0;
};

}  // namespace tercet::replica
