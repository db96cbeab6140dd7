// Choosing hosts under the rule: any two guests share at most one host, learners included, and a
// guest's seats are on different machines wherever the cluster has three. A new guest's
// seats are in different zones too, while three are present. A replacement prefers that, but may
// share a zone, since its guest is paused until it has a host. In a cluster of three zones, no
// guest is ever left to one.
//
// Every search here is complete: it finds hosts whenever the rule and the budgets allow any. Among
// those it takes hosts that keep tenants apart (tenant_rules.h), and among those the emptiest.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "common/base/replication.h"
#include "common/base/result.h"
#include "controller/placement/fleet.h"

namespace tercet::placement {

// Holds of hosts that must not be chosen. May be empty.
using Avoid = std::function<bool(Place)>;

// Of a host: lower is better, and empty if it must not be chosen.
using Penalty = std::optional<unsigned>;
// From here on, it is better for two seats to share a zone than to choose that host.
constexpr unsigned kGravePenalty = 1 << 8;
using Ranking = std::function<Penalty(Place)>;

struct Start {
  Demand demand;
  size_t seats = kSeats;  // Or 1.
  std::string tenant;
  std::optional<uint64_t> lot;  // A random number, if lots are to be drawn: see lot.h.
};

// `leaving` is empty if the seat to be filled is on no host any more, or if a standby is sought,
// which must be fit to replace any seat.
struct Replacement {
  GuestId guest;
  std::optional<Place> leaving;
  // The seat is down, and will be cut off while the learner is there. So the learner may share
  // another guest with it. Its pairs with the staying seats stay taken, in case it is needed back.
  bool vacates = false;
  // A seat whose zone has all the living seats that stay. They can save nothing without a learner
  // from another.
  std::optional<Place> outside_zone_of;
};

std::optional<std::vector<Place>> choose_seats(const Fleet& fleet, const Start& start,
                                               const Avoid& avoid = {});
// Up to `limit` of the choices that the rule allows, those first that keep tenants apart best.
std::vector<std::vector<Place>> list_seats(const Fleet& fleet, const Start& start, size_t limit);
// Quicker than choosing well.
bool can_start(const Fleet& fleet, const Start& start);
// For seats that an operator chose.
Result<> check_seats(const Fleet& fleet, const Start& start, const std::vector<Place>& seats);

// Never the guest's present learner, which the one chosen is to supersede.
std::optional<Place> choose_learner(const Fleet& fleet, const Replacement& replacement,
                                    const Avoid& avoid = {});
// One of those with the least penalty, in one pass that ends at the first that has nothing against
// it.
std::optional<Place> choose_best_learner(const Fleet& fleet, const Replacement& replacement,
                                         const Ranking& ranking);
// Quicker than choosing well.
bool can_replace(const Fleet& fleet, const Replacement& replacement, const Avoid& avoid = {});
bool can_be_learner(const Fleet& fleet, const Replacement& replacement, Place place);
// The hosts that could take the learner if `other` gave up its own, of those that this affects.
std::vector<Place> freed_by(const Fleet& fleet, const Replacement& replacement, GuestId other);
// Whether the seats would be on enough machines, and in enough zones, after the swap.
bool spreads_after_swap(const Fleet& fleet, const Replacement& replacement, Place learner);

// The seats that stay, and are in the learner's zone.
size_t count_zone_sharers(const Fleet& fleet, const Replacement& replacement, Place learner);
// Whether the seats would be in as many zones as now. Every move that no fault forces must be so.
bool keeps_zones(const Fleet& fleet, const Replacement& replacement, Place learner);

// A seat that must move because the cluster has grown to three machines.
std::optional<Place> find_crowded_seat(const Fleet& fleet, GuestId guest);
// Each of its seats could be replaced, if it went down now.
bool has_spare(const Fleet& fleet, GuestId guest, const Avoid& avoid = {});

// After a search that failed: which limit was hit, and what would help.
std::string explain(const Fleet& fleet, const Start& start);
std::string explain(const Fleet& fleet, const Replacement& replacement);

}  // namespace tercet::placement
