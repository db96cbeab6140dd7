#include "controller/policy/gateway_rebalancer.h"

#include <algorithm>
#include <ranges>
#include <tuple>

#include "controller/placement/tenant_rules.h"
#include "controller/policy/gateway_policy.h"
#include "controller/policy/timings.h"

namespace tercet::controller {
namespace {

constexpr size_t kMaxMovesUnderWay = 32;

// Where guests come and go all the time, a large share is never met exactly for long.
bool is_about(uint64_t amount, uint64_t share) {
  return 20 * (std::max(amount, share) - std::min(amount, share)) <= share;
}

GatewayLoad load_of(const Guest& guest) { return {1, guest.load()}; }

bool would_be_apart(const Observation& seen, const Guest& guest, const GatewayId& on) {
  return std::ranges::all_of(
      seen.fleet.footprint(guest.id()).places(), [&](placement::Place place) {
        return count_gateway_sharers(seen.fleet, seen.fleet.footprint(guest.id()).tenant, on,
                                     place) == 0;
      });
}

}  // namespace

// The gateways, as they will be when the moves under way are over.
struct GatewayRebalancer::Survey {
  const Observation& seen;
  const GatewayForecast& forecast;
  std::vector<GatewayId> shared;
  GatewayShare share{forecast.load_of(shared), std::max<size_t>(shared.size(), 1)};
  std::map<GatewayId, std::vector<const Guest*>> movable;
  std::map<Tenant, std::vector<GatewayId>> dedicated;

  size_t weight_of(const GatewayId& id) const { return share.weigh(forecast.load_of(id)); }
  uint64_t requests_of(const GatewayId& id) const { return forecast.load_of(id).requests; }
};

void GatewayRebalancer::Correction::review(RealTime now, bool is_far_off) {
  if (!is_far_off || now < until_) return;
  from_ = now + timings::kSettlingTime;
  prolong(from_);
}

void GatewayRebalancer::Correction::prolong(RealTime now) { until_ = now + timings::kSettlingTime; }

void GatewayRebalancer::on_gateway_changed(const Observation& seen, const GatewayId& id) {
  gateways_.erase(id);
  if (seen.takes_guests(id)) gateways_[id].came_at = seen.now;
  next_look_at_ = seen.now;
}

void GatewayRebalancer::on_gateway_cut_off(const GatewayId& id) {
  if (gateways_.contains(id)) gateways_.at(id).is_cut_off = true;
}

void GatewayRebalancer::on_gateway_mended(const GatewayId& id) {
  if (gateways_.contains(id)) gateways_.at(id).is_cut_off = false;
}

std::optional<GatewayRebalancer::Move> GatewayRebalancer::poll(const Observation& seen,
                                                               const std::vector<Move>& under_way) {
  if (!rates_known_at_) rates_known_at_ = seen.now + timings::kRatesKnown;
  if (seen.now < std::max(next_look_at_, *rates_known_at_)) return std::nullopt;
  if (under_way.size() >= kMaxMovesUnderWay || !seen.health.is_calm()) return std::nullopt;
  std::erase_if(resting_,
                [&](const auto& entry) { return seen.now - entry.second >= timings::kMoveRest; });
  const std::optional<Move> move = choose_move(seen, under_way);
  if (move) resting_[move->guest] = seen.now;
  next_look_at_ = seen.now + (move ? timings::kMoveGap : timings::kBalanceRound);
  return move;
}

std::optional<GatewayRebalancer::Move> GatewayRebalancer::choose_move(
    const Observation& seen, const std::vector<Move>& under_way) {
  GatewayForecast forecast(seen);
  for (const auto& [id, to] : under_way) {
    if (const Guest* guest = seen.find(id)) forecast.move(*guest, to);
  }
  std::vector<GatewayId> fit, starved;
  for (const GatewayId& id : seen.shared_gateways()) {
    (seen.health.is_starved(id) ? starved : fit).push_back(id);
  }
  Survey survey{seen, forecast, std::move(fit)};
  for (const auto& [id, record] : seen.gateways) {
    if (!seen.takes_guests(id)) continue;
    Gateway& gateway = gateways_.try_emplace(id, Gateway{seen.now}).first->second;
    if (!record.tenant.empty()) {
      survey.dedicated[record.tenant].push_back(id);
      continue;
    }
    gateway.filling.review(seen.now, survey.share.is_too_light(forecast.load_of(id)));
    gateway.shedding.review(seen.now, survey.share.is_too_busy(forecast.load_of(id)));
    survey.movable[id];
  }
  for (const auto& [id, guest] : seen.guests) {
    // If it does not serve, its own gateway can recover it with less than another needs.
    if (!guest.is(GuestState::kServing) && !guest.is(GuestState::kHalted)) continue;
    if (std::ranges::count(under_way, id, &Move::guest) != 0) continue;
    if (const auto home = find_home(survey, guest)) return Move{id, *home};
    if (!guest.record.chosen_gateway) survey.movable[guest.assignment().gateway].push_back(&guest);
  }

  std::ranges::stable_sort(survey.shared, {}, [&](auto& id) { return survey.weight_of(id); });
  for (const GatewayId& id : starved) {
    if (const auto move = rescue(survey, id)) return move;
  }
  for (const GatewayId& id : survey.shared | std::views::reverse) {
    if (const auto move = shed(survey, id)) return move;
  }
  for (const GatewayId& id : survey.shared) {
    if (const auto move = fill(survey, id)) return move;
  }
  return std::nullopt;
}

// Where the guest belongs, if it is not there and can go now.
std::optional<GatewayId> GatewayRebalancer::find_home(const Survey& survey,
                                                      const Guest& guest) const {
  const GatewayId& present = guest.assignment().gateway;
  std::vector<GatewayId> homes;
  if (guest.record.chosen_gateway) {
    homes = {*guest.record.chosen_gateway};
  } else if (survey.dedicated.contains(guest.tenant())) {
    homes = survey.dedicated.at(guest.tenant());
  }
  if (std::ranges::count(homes, present) != 0) return std::nullopt;
  std::erase_if(homes, [&](const GatewayId& id) { return !may_move(survey.seen, guest, id); });
  if (homes.empty()) return std::nullopt;
  return std::ranges::min(homes, {}, [&](auto& id) { return survey.requests_of(id); });
}

// The busiest guest first: it slips most, and the gateway may do well enough without it.
std::optional<GatewayRebalancer::Move> GatewayRebalancer::rescue(const Survey& survey,
                                                                 const GatewayId& from) {
  const Observation& seen = survey.seen;
  if (seen.now < next_rescue_at_ || !seen.health.still_misses_ticks(from, seen.now)) {
    return std::nullopt;
  }
  std::vector<const Guest*> guests = survey.movable.at(from);
  std::ranges::stable_sort(guests, std::greater(), &Guest::requests_per_second);
  for (const Guest* guest : guests) {
    for (const GatewayId& to : keep_off_seats(seen, survey.shared, guest->assignment().seats)) {
      if (!seen.health.is_punctual(to) || !may_move(seen, *guest, to)) continue;
      next_rescue_at_ = seen.now + timings::kBalanceRound;
      return Move{guest->id(), to};
    }
  }
  return std::nullopt;
}

std::optional<GatewayRebalancer::Move> GatewayRebalancer::shed(const Survey& survey,
                                                               const GatewayId& from) {
  Correction& shedding = gateways_.at(from).shedding;
  const GatewayLoad load = survey.forecast.load_of(from);
  if (!shedding.is_under_way(survey.seen.now) || load.requests <= survey.share.requests()) {
    return std::nullopt;
  }
  std::vector<GatewayId> takers = survey.shared;
  std::ranges::stable_sort(takers, {}, [&](auto& id) { return survey.requests_of(id); });
  for (const GatewayId& to : takers) {
    const auto move = draw(survey, from, to, [&](const Guest& guest) {
      const bool is_heavy = 2 * guest.load() * load.guests >= load.requests;
      return is_heavy && survey.requests_of(to) + guest.load() <= load.requests - guest.load() &&
             std::ranges::count(keep_off_seats(survey.seen, takers, guest.assignment().seats),
                                to) != 0;
    });
    if (!move) continue;
    if (!is_about(load.requests, survey.share.requests())) shedding.prolong(survey.seen.now);
    return move;
  }
  return std::nullopt;
}

std::optional<GatewayRebalancer::Move> GatewayRebalancer::fill(const Survey& survey,
                                                               const GatewayId& to) {
  Correction& filling = gateways_.at(to).filling;
  const GatewayShare& share = survey.share;
  const GatewayLoad load = survey.forecast.load_of(to);
  if (!filling.is_under_way(survey.seen.now) || share.weigh(load) >= share.guests()) {
    return std::nullopt;
  }
  for (const GatewayId& from : survey.shared | std::views::reverse) {
    const GatewayLoad theirs = survey.forecast.load_of(from);
    if (theirs.guests <= load.guests + 1) continue;
    const auto move = draw(survey, from, to, [&](const Guest& guest) {
      return share.weigh(load + load_of(guest)) <= share.weigh(theirs - load_of(guest));
    });
    if (!move) continue;
    if (!is_about(share.weigh(load), share.guests())) filling.prolong(survey.seen.now);
    return move;
  }
  return std::nullopt;
}

// Of the guests whose move `helps`, one that placement's rules would let go there, and then one
// that makes `from` lightest. Among equals the lot decides.
std::optional<GatewayRebalancer::Move> GatewayRebalancer::draw(
    const Survey& survey, const GatewayId& from, const GatewayId& to,
    const std::function<bool(const Guest&)>& helps) {
  const Observation& seen = survey.seen;
  std::map<std::tuple<bool, bool, size_t>, std::vector<GuestId>> ranks;
  for (const Guest* guest : survey.movable.at(from)) {
    if (!helps(*guest) || !may_move(seen, *guest, to)) continue;
    ranks[{is_beside_a_seat(seen, to, guest->assignment().seats), !would_be_apart(seen, *guest, to),
           survey.share.weigh(survey.forecast.load_of(from) - load_of(*guest))}]
        .push_back(guest->id());
  }
  if (ranks.empty()) return std::nullopt;
  const std::vector<GuestId>& best = ranks.begin()->second;
  return Move{best[random_() % best.size()], to};
}

// A rest does not keep a guest from a gateway that has come since, or a rolling restart would leave
// the last gateways empty.
bool GatewayRebalancer::may_move(const Observation& seen, const Guest& guest,
                                 const GatewayId& to) const {
  const auto found = gateways_.find(to);
  if (found == gateways_.end() || !seen.takes_guests_of(to, guest.tenant())) return false;
  const auto present = seen.gateways.find(guest.assignment().gateway);
  if (present != seen.gateways.end() &&
      seen.gateways.at(to).formats.newest < present->second.formats.newest)
    return false;
  const Gateway& gateway = found->second;
  const auto moved = resting_.find(guest.id());
  return !gateway.is_cut_off && seen.now - gateway.came_at >= timings::kSettlingTime &&
         (moved == resting_.end() || moved->second < gateway.came_at);
}

}  // namespace tercet::controller
