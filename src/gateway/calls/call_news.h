// What a guest's gateway asks the gateways that had the guest before, and what they say.
//
// A call that is open when its guest moves stays with the former gateway, which has its connection.
// The new gateway asks for the result, so the guest gets what it would have got with no move.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "common/base/fields.h"
#include "common/base/ids.h"
#include "common/exchange/exchange.h"

namespace tercet::gateway {

// After a forced recovery, a guest may give a number to another call.
struct CallId {
  GuestId guest;
  uint64_t number = 0;
  uint64_t checksum = 0;

  auto operator<=>(const CallId&) const = default;
  TERCET_FIELDS(guest, number, checksum)
};

// One in which a gateway had the guest, and has not sent the call.
struct UnsentEpoch {
  Epoch epoch;
  bool has_ended = false;       // If not, it may send it yet.
  VirtualTime inherited_until;  // No earlier epoch can have sent a call that was made after this.

  TERCET_FIELDS(epoch, has_ended, inherited_until)
};

// Of a gateway's own sending of a call. Its views last only for the call that passes it.
struct CallNews {
  bool is_under_way = false;
  std::optional<Response> result;
  // To the end of this epoch, the result accounts for every sending.
  Epoch alone_through;
  std::vector<UnsentEpoch> unsent_in;  // It travels beside the rest: see FullInquiryAnswer.

  TERCET_FIELDS(is_under_way, result, alone_through)
};

using HearCallNews = std::function<void(const CallNews&)>;

}  // namespace tercet::gateway
