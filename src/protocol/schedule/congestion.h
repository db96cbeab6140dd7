// Why a guest's new inputs are kept from it, or the guest is frozen: given no more time.
#pragma once

#include <cstdint>
#include <optional>

#include "protocol/admission/admission.h"

namespace tercet::protocol {

// Unless it says otherwise, requests are refused and the results of calls wait at the gateway.
enum class Congestion : uint8_t {
  // The hosts' pace brings these about, so on a schedule each is a slip.
  kLogFull,
  kCannotRun,    // The hosts log its entries, but do not keep up with its computing. It is frozen.
  kHostsBehind,  // They are behind for any other reason. It is frozen.
  kLongPause,    // Delivery has long been paused. It is frozen, but its inputs are still saved.

  // These follow from the guest's own program.
  kBacklog,  // It leaves its inputs untaken. Results go through, since it may need one to get on.
  kUnread,   // It has not even looked at them, and they take much room.
};

constexpr std::optional<Congestion> congestion_of(OwnBacklog backlog) {
  if (backlog == OwnBacklog::kNone) return std::nullopt;
  return backlog == OwnBacklog::kUnread ? Congestion::kUnread : Congestion::kBacklog;
}

// Why the request that has just come is refused: for a `congestion`, or else by the budget.
inline std::optional<Congestion> refusal_of(std::optional<Congestion> congestion,
                                            AdmissionBudget& budget, VirtualTime now) {
  if (congestion) {
    budget.count_refusal(now);
    return congestion;
  }
  const auto reason = budget.refusal(now);
  if (!reason) return std::nullopt;
  return reason == AdmissionBudget::Reason::kHosts ? Congestion::kHostsBehind
                                                   : Congestion::kBacklog;
}

}  // namespace tercet::protocol
