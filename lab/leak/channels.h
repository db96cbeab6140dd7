// Everything that a receiver can time.
#pragma once

#include <array>

#include "lab/leak/probe_client.h"

namespace tercet::leak {

enum Channel : uint8_t {
  kGuestClock,   // The guest's clock when it takes a request, less the time it was due.
  kClosedLoop,   // The guest's clock between two requests of a client that waits for its replies.
  kReplyTime,    // At the client.
  kAcknowledge,  // At the client.
  kOwnCall,      // The guest's clock around a call that it makes.
  kCallChain,    // The same, for calls that are each made when the last has ended.
  kRelease,      // When a reply reaches the client, less the guest's clock when it was written.
  kBurst,        // The same, for the receiver's own bursts of work.
  kPipelined,    // The guest's clock between two requests that are pipelined across a tick.
  // A gateway answers the rest itself, for no guest.
  kConnect,
  kFirstAnswer,  // A 404 on a new connection, so with the TLS handshake if there is one.
  kNotFound,
  kHealthCheck,
  kPing,       // Of HTTP/2.
  kAdminPort,  // Its health check, which only the operator should be able to reach.
  kChannels,
};

constexpr size_t kGuestsChannels = kConnect;

constexpr std::array<const char*, kChannels> kChannelNames = {
    "(a) guest's clock",   "(b) closed loop",     "(c) reply time",     "(d) acknowledgement",
    "(e) own calls",       "(f) chains of calls", "(g) release",        "(h) own bursts",
    "(i) pipelined pairs", "(j) TCP handshake",   "(k) new connection", "(l) 404",
    "(m) health check",    "(n) HTTP/2 ping",     "(o) admin port"};

using ChannelReadings = std::array<std::vector<ChannelReading>, kChannels>;

}  // namespace tercet::leak
