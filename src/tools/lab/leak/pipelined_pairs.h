// A client that pipelines across a tick.
//
// The kernel merges what waits unread in a socket, and keeps only the newest time of arrival. So if
// a client sends one request before a tick and another just after it, the tick that the first one
// gets may show whether the gateway had read it by then. The guest's own clock tells which it got.
#pragma once

#include "tools/lab/leak/probe_client.h"

namespace tercet::leak {

// Finds the moment in the tick from which a pair is split between two ticks, from the pairs alone.
class PairAim {
 public:
  // `lead` is how long before the second request the first is sent.
  PairAim(Duration tick, Duration lead) : tick_(tick), lead_(lead) {}

  // When in each tick to send the second request.
  Duration phase() const { return phase_; }
  void observe(bool was_split);

 private:
  Duration tick_;
  Duration lead_;
  Duration phase_{};
  size_t unsplit_ = SIZE_MAX / 2;  // In a row.
};

// Sends a pair on each tick until `end`. A reading is the guest's clock between the two.
Result<> send_pipelined_pairs(const std::string& url, std::shared_ptr<net::Tls> tls, Duration tick,
                              Duration lead, RealTime end, std::vector<ChannelReading>& readings);

}  // namespace tercet::leak
