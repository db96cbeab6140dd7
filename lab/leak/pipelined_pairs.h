// A client that pipelines across a tick.
//
// The kernel merges what waits unread in a socket, and keeps only the newest time of arrival. So
// the tick that the first of two requests gets may depend on when the gateway read them. The
// guest's own clock tells which it got.
#pragma once

#include "lab/leak/attacks.h"
#include "lab/leak/probe_client.h"

namespace tercet::leak {

// A pair is split between two ticks if it is sent within a short span of each. This finds one end
// of that span, from the pairs alone.
class PairAim {
 public:
  PairAim(Duration tick, Pairing::End end)
      : tick_(tick), outwards_(end == Pairing::End::kLast ? 1 : -1) {}

  // When in each tick to send the second request.
  Duration phase() const { return phase_; }
  void observe(Duration sent_at_phase, bool was_split);

 private:
  static constexpr size_t kLostAfter = 100;

  Duration tick_;
  int outwards_;
  Duration phase_{};
  size_t unsplit_ = kLostAfter;  // In a row.
};

// Sends a pair on each tick until `end`. A reading is the guest's clock between the two.
Result<> send_pipelined_pairs(const std::string& url, std::shared_ptr<net::Tls> tls, Duration tick,
                              Pairing pairing, RealTime end, std::vector<ChannelReading>& readings);

}  // namespace tercet::leak
