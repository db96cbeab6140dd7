// The rules that keep tenants apart. Unlike the rule of choice.h, they yield when no host would
// do otherwise.
//
// One slow host cannot move a median, but two can. So no tenant should have a hold on two hosts of
// any guest:
//   1. A tenant's guests do not meet on a host. One of them could slow a host of the other, whose
//      clock would then follow the neighbours on a second host.
//   2. A tenant's guests together touch at most one host of anybody else's guest.
//   3. Guests of two tenants do not share both a host and a gateway.
//
// The operator's own guests have no tenant. They are protected from tenants like any other, but
// nobody is protected from them, since the operator can see everything anyway.
#pragma once

#include <cstdint>
#include <limits>
#include <optional>
#include <string>
#include <vector>

#include "controller/placement/fleet.h"

namespace tercet::placement {

// Where the three rules do not hold for one guest. A seat that is vacated counts for nothing. A
// learner counts like a seat, but not together with the seat that it replaces: while both are
// there, the other two are a quorum of the old seats and of the new.
struct Yields {
  std::vector<Place> meets_own_on;
  std::vector<std::string> covered_by;  // The tenants that touch two of its hosts.
  std::vector<Place> shares_gateway_on;
};

Yields find_yields(const Fleet& fleet, GuestId guest);

// Of a guest of `tenant` that has `gateway`: the guests on `place` with which it breaks rule 3.
unsigned count_gateway_sharers(const Fleet& fleet, const std::string& tenant,
                               const GatewayId& gateway, Place place);

// The cost of any choice that yields and takes a host of the fuller half. To yield a little less is
// not worth filling a cluster unevenly: a full host's guests are the hardest to find spares for.
constexpr unsigned kUnevenCost = std::numeric_limits<unsigned>::max();

// By how much a choice of hosts for one guest would break rules 1 and 2. The cost of a set of hosts
// is the sum over its hosts and its pairs, and is zero only if nothing would yield.
class TenantCost {
 public:
  // `fleet` must not change while this lives.
  TenantCost(const Fleet& fleet, const std::string& new_guests_tenant);
  // As if the guest were on no host.
  TenantCost(const Fleet& fleet, GuestId guest);

  // For what its own tenant would come to touch.
  unsigned of_host(Place place) const;
  // For the other tenants that touch both.
  unsigned of_pair(Place one, Place other) const;
  // Of `place` beside those of `seats` that are neither it nor `leaving`.
  unsigned of_seat(Place place, const std::vector<Place>& seats,
                   std::optional<Place> leaving) const;
  // How many hosts that cost its tenant nothing would cost something, once it is on `place`.
  unsigned rules_out(Place place) const;

 private:
  const Fleet& fleet_;
  std::optional<Fleet::TenantNumber> tenant_;
  std::vector<uint16_t> siblings_;  // By place. Empty if the tenant has no guest.
  std::vector<Place> own_places_;
  mutable std::vector<std::optional<bool>> is_costless_;  // By host: a cache for rules_out().
};

}  // namespace tercet::placement
