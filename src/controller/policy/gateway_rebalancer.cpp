#include "controller/policy/gateway_rebalancer.h"

#include <algorithm>

#include "controller/placement/tenant_rules.h"
#include "controller/policy/gateway_policy.h"
#include "controller/policy/timings.h"

namespace tercet::controller {
namespace {

constexpr size_t kMaxMovesUnderWay = 32;
// Where guests stop all the time, filling must still end: new guests go by load, not by count.
constexpr int kMaxRefills = 5;

bool is_on_a_shared_gateway(const Observation& seen, const Guest& guest) {
  const auto gateway = seen.gateways.find(guest.assignment().gateway);
  return gateway != seen.gateways.end() && gateway->second.tenant.empty();
}

// Guests start, stop and lose their gateways while a plan waits.
bool still_helps(const Observation& seen, const Guest& guest, const GatewayId& to) {
  const GatewayId& from = guest.assignment().gateway;
  if (!seen.takes_guests_of(to, guest.tenant())) return false;
  if (guest.record.chosen_gateway) return guest.record.chosen_gateway == to && from != to;
  if (!seen.gateways.at(to).tenant.empty()) return is_on_a_shared_gateway(seen, guest);
  return is_on_a_shared_gateway(seen, guest) &&
         seen.load_of(from).guests > seen.load_of(to).guests + 1;
}

bool would_be_apart(const Observation& seen, const Guest& guest, const GatewayId& on) {
  return std::ranges::all_of(
      seen.fleet.footprint(guest.id()).places(), [&](placement::Place place) {
        return count_gateway_sharers(seen.fleet, guest.tenant(), on, place) == 0;
      });
}

}  // namespace

void GatewayRebalancer::on_gateway_changed(const Observation& seen, const GatewayId& id) {
  arrivals_.erase(id);
  fillings_.erase(id);
  std::erase_if(plans_, [&](const auto& entry) { return entry.second.to == id; });
  if (!seen.takes_guests(id)) return;
  arrivals_[id] = {seen.now + timings::kSettlingTime, seen.load_of(id).guests,
                   seen.guests_that_share()};
}

std::vector<GatewayRebalancer::Move> GatewayRebalancer::poll(const Observation& seen,
                                                             size_t moves_under_way) {
  std::vector<Move> moves;
  if (seen.now >= next_round_at_) {
    next_round_at_ = seen.now + timings::kBalanceRound;
    moves = shed_load(seen, kMaxMovesUnderWay - std::min(moves_under_way, kMaxMovesUnderWay));
  }
  welcome_next_arrival(seen);
  review_next_filling(seen);
  if (const auto due = take_due_plan(seen)) moves.push_back(*due);
  return moves;
}

// One gateway at a time, since each looks at every guest.
void GatewayRebalancer::welcome_next_arrival(const Observation& seen) {
  const auto settled = std::ranges::find_if(
      arrivals_, [&](const auto& entry) { return entry.second.settled_at <= seen.now; });
  if (settled == arrivals_.end()) return;
  const auto [id, arrival] = *settled;
  arrivals_.erase(settled);
  const Tenant& tenant = seen.gateways.at(id).tenant;
  for (const auto& [number, guest] : seen.guests) {
    const bool belongs_there =
        guest.record.chosen_gateway
            ? guest.record.chosen_gateway == id
            : !tenant.empty() && guest.tenant() == tenant && is_on_a_shared_gateway(seen, guest);
    if (belongs_there && guest.assignment().gateway != id) plan(seen, number, id);
  }
  if (!tenant.empty()) return;
  const uint64_t share = share_of(arrival.all_guests, seen.shared_gateways().size());
  if (has_too_few(arrival.its_guests, share)) fill(seen, id, SIZE_MAX);
}

// Only guests that have stopped are made up for. One that has left may have done so because the
// gateway is too busy or cut off from hosts, and then another would only follow it.
void GatewayRebalancer::review_next_filling(const Observation& seen) {
  const auto due = std::ranges::find_if(
      fillings_, [&](const auto& entry) { return entry.second.review_at <= seen.now; });
  if (due == fillings_.end()) return;
  auto& [id, filling] = *due;
  const size_t stopped =
      std::ranges::count_if(filling.counted, [&](GuestId guest) { return !seen.find(guest); });
  if (stopped == 0 && seen.now < filling.settled_at) {
    filling.review_at = seen.now + timings::kBalanceRound;
  } else if (stopped > 0 && ++filling.refills <= kMaxRefills && seen.takes_guests_of(id, {})) {
    fill(seen, id, stopped);
  } else {
    fillings_.erase(due);
  }
}

// Draws guests by lot from whichever gateway would have most, once all that is planned is done.
void GatewayRebalancer::fill(const Observation& seen, const GatewayId& id, size_t most) {
  struct Holding {
    size_t guests = 0;
    std::vector<GuestId> movable;
  };
  std::map<GatewayId, Holding> holdings;
  for (const GatewayId& gateway : seen.shared_gateways()) holdings[gateway];
  Filling& filling = fillings_[id];
  filling.counted.clear();
  for (const auto& [number, guest] : seen.guests) {
    const auto planned = plans_.find(number);
    const auto holding =
        holdings.find(planned == plans_.end() ? guest.assignment().gateway : planned->second.to);
    if (holding == holdings.end()) continue;
    ++holding->second.guests;
    if (holding->first == id) filling.counted.push_back(number);
    if (!guest.record.chosen_gateway) holding->second.movable.push_back(number);
  }
  const auto can_give = [](const auto& entry) {
    return entry.second.movable.empty() ? 0 : entry.second.guests;
  };
  const uint64_t share = share_of(seen.guests_that_share(), holdings.size());
  for (size_t has = holdings.at(id).guests; has < share && most > 0; ++has, --most) {
    auto& fullest = *std::ranges::max_element(holdings, {}, can_give);
    if (can_give(fullest) <= has + 1) break;
    std::vector<GuestId>& movable = fullest.second.movable;
    std::swap(movable[random_() % movable.size()], movable.back());
    plan(seen, movable.back(), id);
    filling.counted.push_back(movable.back());
    movable.pop_back();
    --fullest.second.guests;
  }
  const RealTime last_move_at = std::max(last_planned_for_, seen.now);
  filling.review_at = last_move_at + timings::kBalanceRound;
  filling.settled_at = last_move_at + timings::kSettlingTime;
}

void GatewayRebalancer::plan(const Observation& seen, GuestId guest, const GatewayId& to) {
  last_planned_for_ = std::max(last_planned_for_, seen.now) + timings::kMoveGap;
  plans_[guest] = {to, last_planned_for_};
}

std::optional<GatewayRebalancer::Move> GatewayRebalancer::take_due_plan(const Observation& seen) {
  for (auto next = plans_.begin(); next != plans_.end();) {
    const auto at = next++;
    if (seen.now < at->second.at) continue;
    const GatewayId to = at->second.to;
    const Guest* guest = seen.find(at->first);
    if (!guest || !still_helps(seen, *guest, to)) {
      plans_.erase(at);
    } else if (guest->is(GuestState::kServing) || guest->is(GuestState::kHalted)) {
      plans_.erase(at);
      return Move{guest->id(), to};
    } else {
      // Its own gateway can recover it with less than another needs. No other guest goes in its
      // place, or that one would learn of this one's hosts.
      at->second.at += timings::kSettlingTime;
    }
  }
  return std::nullopt;
}

std::vector<GatewayRebalancer::Move> GatewayRebalancer::shed_load(const Observation& seen,
                                                                  size_t most) {
  const std::vector<GatewayId> gateways = seen.shared_gateways();
  if (gateways.size() < 2) return {};
  const auto requests = [&](const GatewayId& id) { return seen.load_of(id).requests; };
  const auto [idlest, busiest] = std::ranges::minmax(gateways, {}, requests);
  const uint64_t share = share_of(requests(idlest) + requests(busiest), 2);
  uneven_rounds_ = is_too_busy(requests(busiest), share) ? uneven_rounds_ + 1 : 0;
  if (uneven_rounds_ * timings::kBalanceRound < timings::kSettlingTime) return {};

  std::vector<const Guest*> movable;
  for (const auto& [id, guest] : seen.guests) {
    const Assignment& assignment = guest.assignment();
    if (assignment.gateway == busiest && guest.is(GuestState::kServing) &&
        !guest.record.chosen_gateway &&
        std::ranges::count(keep_off_seats(seen, gateways, assignment.seats), idlest) != 0) {
      movable.push_back(&guest);
    }
  }
  std::ranges::stable_sort(movable, std::greater(), &Guest::requests_per_second);
  // First those that would meet no other tenant there, unless they have under half the mean load.
  const GatewayLoad all = seen.load_of(busiest);
  std::ranges::stable_partition(movable, [&, &to = idlest](const Guest* guest) {
    return 2 * guest->load() * all.guests >= all.requests && would_be_apart(seen, *guest, to);
  });
  std::vector<Move> moves;
  uint64_t excess = requests(busiest) - share;
  for (const Guest* guest : movable) {
    if (moves.size() == most) break;
    if (guest->load() > excess) continue;
    excess -= guest->load();
    moves.push_back({guest->id(), idlest});
  }
  return moves;
}

}  // namespace tercet::controller
