// One guest's line to its node's trace, which is usually switched off.
#pragma once

#include "common/base/hash.h"
#include "common/model/trace.h"

namespace tercet::protocol {

class Tracer {
 public:
  explicit Tracer(GuestId guest) : guest_(guest) {}

  void set_trace_sink(trace::Sink* sink) { sink_ = sink && sink->follows(guest_) ? sink : nullptr; }

  // Lets a caller skip an event that is costly to make.
  bool enabled() const { return sink_ != nullptr; }
  void trace(const trace::Event& event) const {
    if (sink_) sink_->record(guest_, event);
  }

 private:
  GuestId guest_;
  trace::Sink* sink_ = nullptr;
};

inline trace::Produced describe(const Output& output) {
  // Copies whose clocks have counted differently do not agree, and the audit must see that too.
  return {output.kind, output.id, output.at, checksum(output.payload.view(), output.instructions)};
}

}  // namespace tercet::protocol
