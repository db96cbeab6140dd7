// Why a guest's new inputs are kept from it, or the guest is frozen: given no more time.
#pragma once

#include <cstdint>
#include <optional>

#include "protocol/core/messages.h"

namespace tercet::protocol {

// Unless it says otherwise, requests are refused and the results of calls wait at the gateway.
enum class Congestion : uint8_t {
  // The hosts' pace brings these about, so on a schedule each is a slip.
  kLogFull,
  kCannotRun,    // The hosts log its entries, but do not keep up with its computing. It is frozen.
  kHostsBehind,  // They are behind for any other reason. It is frozen.
  kLongPause,    // Delivery has long been paused. It is frozen, but its inputs are still saved.

  // These follow from the guest's own program, and from its slips so far.
  kBacklog,    // It leaves its inputs untaken. Results go through, since it may need one to get on.
  kUnread,     // It has not even looked at them, and they take much room.
  kSuspended,  // It owes too many slips. It is frozen.
};

// What the guest's own backlog amounts to.
inline std::optional<Congestion> congestion_in(const BacklogSample& sample) {
  if (sample.was_unread()) return Congestion::kUnread;
  return sample.was_full() ? std::optional(Congestion::kBacklog) : std::nullopt;
}

}  // namespace tercet::protocol
