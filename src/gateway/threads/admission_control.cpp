#include "gateway/threads/admission_control.h"

namespace tercet::gateway {
namespace {

// A guest whose requests wait so long to be read is flooded.
constexpr Duration kFlooded = 50ms;
// And then gets no more connections. It is under the wait at which a LoadShedder refuses so
// many, and well under a client's patience.
constexpr Duration kSaturated = 400ms;
// A client that closes its side may yet be listening, so it is served unless it has waited so long.
constexpr Duration kGivenUp = 250ms;

// About what a request costs after it has been read. Uncounted, it would seem cheaper than a
// refusal, and a guest that was refused would fall further behind. It is not measured, since that
// would bring in the hosts.
constexpr Duration kCostOfReply = 5us;
// Each connection that is turned away comes back. So new connections as a whole are charged this
// many times its cost, which keeps the rest of them in the kernel while there is other work.
constexpr Duration kPriceOfTurningAway = 800us;
constexpr Duration kCrowdMemory = 200ms;

}  // namespace

AdmissionControl::Choice AdmissionControl::choose(GuestId guest, const Caller& caller,
                                                  RealTime now) {
  const net::Party party = net::party_of(guest);
  const Duration wait = queue_.wait_of(party, now);
  const Arrival& arrival = caller.arrival;
  const bool has_gone = caller.has_ended && arrival.time < now - kGivenUp;
  if (arrival.opens_connection &&
      wait > (has_gone || caller.port_is_nearly_full ? kFlooded : kSaturated)) {
    queue_.surcharge(net::Party::kUnidentified, kPriceOfTurningAway);
    turned_away_at_ = now;
    return Choice::kRefuseAndClose;
  }
  if (has_gone) return Choice::kRefuseAndClose;
  if ((wait > kFlooded || shedders_.contains(guest)) &&
      !shedders_[guest].admits({wait, queue_.size()}, now)) {
    return Choice::kRefuse;
  }
  queue_.surcharge(party, kCostOfReply);
  return Choice::kTake;
}

bool AdmissionControl::is_crowded(RealTime now) const {
  return turned_away_at_ + kCrowdMemory > now;
}

void AdmissionControl::tidy(RealTime now) {
  absl::erase_if(shedders_, [&](const auto& each) { return each.second.is_at_rest(now); });
}

}  // namespace tercet::gateway
