#include "controller/core/shares.h"

#include <algorithm>
#include <vector>

#include "common/base/hash.h"

namespace tercet::controller {
namespace {

// A gateway that keeps failing must not cost guests a move each time.
constexpr Duration kSteadyAfter = 5s;
constexpr Duration kMoveGap = 50ms;
// For a guest that does not serve. Its own gateway can recover it with less than another needs.
constexpr Duration kPutOff = 5s;

}  // namespace

void Shares::set_gateway(const GatewayId& id, bool takes_guests) {
  gateways_.erase(id);
  arrivals_.erase(id);
  std::erase_if(plans_, [&](const auto& entry) { return entry.second.to == id; });
  if (!takes_guests) return;
  gateways_.insert(id);
  arrivals_[id] = {loop_.now() + kSteadyAfter, ledger_.count_on(id), ledger_.guests().size()};
}

// One gateway at a time, since each looks at every guest.
void Shares::make_plans() {
  const RealTime now = loop_.now();
  const auto steady = std::ranges::find_if(
      arrivals_, [&](const auto& entry) { return entry.second.steady_at <= now; });
  if (steady == arrivals_.end()) return;
  const auto [id, arrival] = *steady;
  arrivals_.erase(steady);
  recall_guests_of(id);
  // To a new leader every gateway has just come, and busy guests may well have made them uneven.
  if (2 * arrival.its_guests < arrival.all_guests / gateways_.size()) fill(id);
}

std::optional<Shares::Move> Shares::take_due() {
  make_plans();
  for (auto next = plans_.begin(); next != plans_.end();) {
    const auto at = next++;
    if (loop_.now() < at->second.at) continue;
    const GatewayId to = at->second.to;
    const Guest* guest = ledger_.find(at->first);
    if (!guest || !still_helps(*guest, to)) {
      plans_.erase(at);
    } else if (guest->is(GuestState::kServing) || guest->is(GuestState::kHalted)) {
      plans_.erase(at);
      return Move{guest->id(), to};
    } else {
      // No other goes in its place, or that one would learn of this one's hosts.
      at->second.at += kPutOff;
    }
  }
  return std::nullopt;
}

void Shares::recall_guests_of(const GatewayId& id) {
  for (const auto& [number, guest] : ledger_.guests()) {
    if (guest.record.chosen_gateway == id && guest.assignment().gateway != id) plan(number, id);
  }
}

// Draws guests by lot from whichever gateway would have most, once all that is planned is done.
void Shares::fill(const GatewayId& id) {
  struct Holding {
    size_t guests = 0;
    std::vector<GuestId> movable;
  };
  std::map<GatewayId, Holding> holdings;
  for (const auto& [number, guest] : ledger_.guests()) {
    const auto planned = plans_.find(number);
    const GatewayId& at = planned == plans_.end() ? guest.assignment().gateway : planned->second.to;
    if (!gateways_.contains(at)) continue;
    ++holdings[at].guests;
    if (!guest.record.chosen_gateway) holdings[at].movable.push_back(number);
  }
  const auto can_give = [](const auto& entry) {
    return entry.second.movable.empty() ? 0 : entry.second.guests;
  };
  for (size_t has = holdings[id].guests; has < share(); ++has) {
    auto& fullest = *std::ranges::max_element(holdings, {}, can_give);
    if (can_give(fullest) <= has + 1) return;
    std::vector<GuestId>& movable = fullest.second.movable;
    std::swap(movable[checksum(loop_.random_bytes(8)) % movable.size()], movable.back());
    plan(movable.back(), id);
    movable.pop_back();
    --fullest.second.guests;
  }
}

void Shares::plan(GuestId guest, const GatewayId& to) {
  next_turn_ = std::max(next_turn_, loop_.now()) + kMoveGap;
  plans_[guest] = {to, next_turn_};
}

// Guests start, stop and lose their gateways while a plan waits.
bool Shares::still_helps(const Guest& guest, const GatewayId& to) const {
  const GatewayId& from = guest.assignment().gateway;
  if (guest.record.chosen_gateway) return guest.record.chosen_gateway == to && from != to;
  return ledger_.count_on(from) > ledger_.count_on(to) + 1;
}

}  // namespace tercet::controller
