// Keeps headroom on hosts, by what they say of their own load: see NodeLoad::heat. A *warm* host is
// chosen last, and a *hot* one gives up a replica.
//
// A tenant can heat the hosts of its own guests, and must gain nothing by that:
//
//   - It could herd others' replicas on to a few hosts, by making all the rest warm. So only the
//     hottest quarter count as warm, and the rules that keep tenants apart still come first.
//   - It could drive a neighbour from host to host. So only a host's busiest guest is moved.
//   - It could have its own replica moved until that is beside its victim. So a move costs its
//     tenant a draw, and is made only if the tenant has all of its draws. That also leaves a
//     tenant enough of them for its late seats.
//
// A move is an ordinary swap, of which the guest sees nothing.
#pragma once

#include <optional>
#include <vector>

#include "controller/policy/observation.h"
#include "controller/policy/replacement_budget.h"

namespace tercet::controller {

struct Relief {
  GuestId guest;
  HostId from;
  HostId to;

  bool operator==(const Relief&) const = default;
};

// The hottest first.
std::vector<placement::Place> find_warm_hosts(const Observation& seen);

std::optional<Relief> choose_relief(const Observation& seen, const ReplacementBudget& budget);

}  // namespace tercet::controller
