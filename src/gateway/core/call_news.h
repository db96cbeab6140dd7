// What a guest's gateway asks the gateways that had the guest before, and what they say.
//
// A call that is open when its guest moves is sent again. If the server answers that with 409, it
// may mean "sold out" or "still at work on your first sending". The former gateway still has the
// first sending's connection, so it gets the answer that the guest would have had with no move.
#pragma once

#include <functional>
#include <optional>

#include "common/base/fields.h"
#include "common/base/ids.h"
#include "common/model/exchange.h"

namespace tercet::gateway {

// After a forced recovery, a guest may give a number to another call.
struct CallId {
  GuestId guest;
  uint64_t number = 0;
  uint64_t checksum = 0;

  auto operator<=>(const CallId&) const = default;
  TERCET_FIELDS(guest, number, checksum)
};

// Of a gateway's own sending of a call. Its views last only for the call that passes it.
struct CallNews {
  bool is_under_way = false;
  std::optional<Response> result;
  // To the end of this epoch, the result's was the call's only sending. Zero if it was a repeat.
  // With no result: to the end of this epoch, nobody sent the call at all.
  Epoch alone_through;

  TERCET_FIELDS(is_under_way, result, alone_through)
};

using HearCallNews = std::function<void(const CallNews&)>;

}  // namespace tercet::gateway
