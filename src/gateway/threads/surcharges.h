// What a client thread charges in its fair queue for work that a request causes later.
#pragma once

#include "common/base/ids.h"
#include "gateway/load/load_shedder.h"
#include "platform/loop/fair_queue.h"

namespace tercet::gateway {

inline void surcharge_for_taking(net::FairQueue& queue, GuestId guest, bool is_local) {
  // Uncounted, it would give a guest with many requests on each connection more than its share. It
  // is not measured, since that would bring in the hosts.
  constexpr Duration kCostOfReply = 5us;
  // A request for another gateway's guest costs the cluster twice as much, and is charged ten
  // times. Clients that time out try the next gateway. With equal shares their retries would keep
  // direct requests waiting, which would then become retries too.
  constexpr Duration kCostOfHop = 150us;
  queue.surcharge(net::party_of(guest), is_local ? kCostOfReply : kCostOfHop);
}

// A flood's new connection that is turned away comes back. So new connections as a whole are
// charged many times its cost, which keeps the rest of them in the kernel while there is other
// work.
inline void surcharge_for_closing(net::FairQueue& queue, const LoadShedder::Request& request) {
  constexpr Duration kPriceOfTurningAway = 800us;
  if (request.opens_connection && request.wait > LoadShedder::kLongestWait / 2)
    queue.surcharge(net::Party::kUnidentified, kPriceOfTurningAway);
}

}  // namespace tercet::gateway
