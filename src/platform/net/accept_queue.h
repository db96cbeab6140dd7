// The kernel's queue of connections that wait to be accepted, and how long it may be.
//
// The kernel serves that queue in order. Take 4,096 waiting, an acceptor that takes 4,000 a second,
// and clients that give up after 0.5 s and dial again. Each has gone before its turn, so nobody
// gets a connection, and the crowd never thins.
//
// So a queue in which connections wait for long is cut to what the acceptor takes in a short time.
// The kernel ignores the SYNs of the rest, which costs this process nothing.
#pragma once

#include <cstdint>
#include <optional>

#include "common/base/time.h"
#include "platform/os/descriptor.h"

namespace tercet::net {

struct AcceptQueue {
  static constexpr uint32_t kLongest = 4096;
  static constexpr uint32_t kShortest = 16;
  // Half of an impatient client's timeout.
  static constexpr Duration kLongestWait = 250ms;
  static constexpr Duration kAimedWait = 100ms;

  // Empty if `listener` is closed.
  static AcceptQueue of(const Descriptor& listener);

  // The limit that it should have, if its oldest connection has waited so long. Empty if the queue
  // is in no trouble.
  std::optional<uint32_t> limit_after(Duration waited) const;

  uint32_t length = 0;
  uint32_t limit = kLongest;
  uint32_t dropped = 0;  // Attempts to connect, since the port was opened.
};

// Of a socket that has just been accepted, to the kernel's tick.
Duration time_in_accept_queue(const Descriptor& socket);

}  // namespace tercet::net
