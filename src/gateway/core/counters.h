// What a gateway has done since it started, for its metrics and for `tercet bench`.
#pragma once

#include <cstdint>

namespace tercet::gateway {

struct GatewayCounters {
  uint64_t frames_sent = 0;
  uint64_t frames_received = 0;
  uint64_t proposal_frames = 0;  // Received frames that carried a proposal or an offer.
  uint64_t bytes_sent = 0;
  uint64_t bytes_received = 0;
  uint64_t shed = 0;         // Requests that the gateway had no time for.
  uint64_t late_inputs = 0;  // Read too late for the tick before which they had arrived.
  uint64_t bystanders = 0;   // That it is in touch with now.
  uint64_t late_roll_calls = 0;
};

}  // namespace tercet::gateway
