// Under overload thousands of sockets want attention at once. This is who gets it.
#pragma once

#include <cstdint>

#include "common/base/ids.h"

namespace tercet::net {

enum class Priority {
  kOrdinary,
  kUrgent,  // Links and etcd, without which no work that has been accepted can finish.
};

// Sockets that have one share of a busy loop between them, however many they are.
enum class Party : uint64_t {
  kUrgent,
  kOrdinary,
  kUnidentified,  // Clients that have asked for nothing yet.
  kStrays,        // Those that last asked for what is not here, or not for them.
  kQuitters,      // The handshakes of sources that keep giving up: see HandshakeQueue.
  kGuests,        // And on from here: see party_of().
};

constexpr Party party_of(Priority priority) {
  return priority == Priority::kUrgent ? Party::kUrgent : Party::kOrdinary;
}

// The clients that last asked for this guest.
constexpr Party party_of(GuestId guest) {
  return Party{static_cast<uint64_t>(Party::kGuests) + guest.value};
}

}  // namespace tercet::net
