#include "controller/policy/gateway_policy.h"

#include <algorithm>
#include <ranges>
#include <tuple>

#include "common/model/seat_change.h"
#include "controller/policy/gateway_forecast.h"
#include "controller/policy/timings.h"

namespace tercet::controller {
namespace {

using Cause = Handover::Cause;

// A gateway serves on 1.5 s after it began a drain of up to 0.6 s, and may be unable to say so.
constexpr Duration kHandoverHolds = 900ms;

// The guests that a gateway has on some hosts.
struct Neighbours {
  int of_same_tenant = 0;
  int of_others = 0;
};

std::map<GatewayId, Neighbours> count_neighbours(const Observation& seen,
                                                 const GatewayForecast& forecast,
                                                 const Tenant& tenant,
                                                 const std::vector<Member>& seats) {
  std::map<GatewayId, Neighbours> counts;
  for (const Member& seat : seats) {
    for (const GuestId guest : seen.fleet.guests_on(seat.host)) {
      Neighbours& count = counts[forecast.gateway_of(guest)];
      ++(seen.guests.at(guest).tenant() == tenant ? count.of_same_tenant : count.of_others);
    }
  }
  return counts;
}

// Whether one more guest on `id` would give the rebalancer nothing to undo.
bool can_take_more(const GatewayForecast& forecast, const std::vector<GatewayId>& gateways,
                   const GatewayId& id) {
  const GatewayShare share(forecast.load_of(gateways) + GatewayLoad{.guests = 1}, gateways.size());
  const GatewayLoad load = forecast.load_of(id);
  return is_far_from_busy(load.requests) && !share.has_too_many(load) &&
         std::ranges::none_of(gateways, [&](const GatewayId& each) {
           return share.is_too_light(forecast.load_of(each));
         });
}

// Of the sound gateways, only those of the newest release, unless they are busy. Among those,
// first as few neighbours of other tenants as the loads allow: see placement/tenant_rules.h. Then
// the lightest, or one that is nearly as light and has more neighbours of the guest's own tenant:
// guests that share a host and a gateway share their frames. Gateways are weighed as the rebalancer
// weighs them, or the two would undo each other's work.
std::optional<GatewayId> choose_among(const Observation& seen, const GatewayForecast& forecast,
                                      std::vector<GatewayId> candidates, const Tenant& tenant,
                                      const std::vector<Member>& seats) {
  if (candidates.empty()) return std::nullopt;
  const auto was_cut_off = [&](const GatewayId& id) {
    return seen.health.cut_off_at(id).has_value();
  };
  if (!std::ranges::all_of(candidates, was_cut_off)) std::erase_if(candidates, was_cut_off);
  const auto misses_a_seat = [&](const GatewayId& id) {
    return std::ranges::any_of(
        seats, [&](const Member& seat) { return seen.health.is_path_broken(id, seat.host); });
  };
  if (!std::ranges::all_of(candidates, misses_a_seat)) std::erase_if(candidates, misses_a_seat);
  const auto is_starved = [&](const GatewayId& id) { return seen.health.is_starved(id); };
  if (!std::ranges::all_of(candidates, is_starved)) std::erase_if(candidates, is_starved);
  const auto format_of = [&](const GatewayId& id) { return seen.gateways.at(id).formats.newest; };
  const uint8_t newest = format_of(std::ranges::max(candidates, {}, format_of));
  const auto is_old = [&](const GatewayId& id) { return format_of(id) < newest; };
  const auto is_old_or_busy = [&](const GatewayId& id) {
    return is_old(id) || !is_far_from_busy(forecast.load_of(id).requests);
  };
  if (!std::ranges::all_of(candidates, is_old_or_busy)) std::erase_if(candidates, is_old);
  const std::vector<GatewayId> gateways = keep_off_seats(seen, candidates, seats);
  const GatewayShare share(forecast.load_of(candidates), candidates.size());
  const auto weight = [&](const GatewayId& id) { return share.weigh(forecast.load_of(id)); };
  std::map<GatewayId, Neighbours> neighbours = count_neighbours(seen, forecast, tenant, seats);
  const GatewayId lightest = std::ranges::min(gateways, {}, [&](const GatewayId& id) {
    return std::pair(weight(id), forecast.load_of(id).requests);
  });
  // One that is left empty would soon be filled up.
  const size_t nearly_as_light = weight(lightest) == 0 ? 0 : weight(lightest) * 11 / 10 + 1;
  const auto rank = [&](const GatewayId& id) {
    const bool heavier = weight(id) > nearly_as_light;
    return std::tuple(neighbours[id].of_others, heavier ? weight(id) : 0,
                      -neighbours[id].of_same_tenant);
  };
  GatewayId best = lightest;
  for (const GatewayId& id : gateways) {
    if (rank(id) < rank(best) &&
        (weight(id) <= nearly_as_light || can_take_more(forecast, candidates, id))) {
      best = id;
    }
  }
  return best;
}

// The handovers from a gateway that is cut off may themselves congest the queue.
bool may_be_the_repairs_doing(const Observation& seen, const Guest& guest) {
  return seen.health.are_repairs_congested() && !seen.health.cut_off_at(guest.assignment().gateway);
}

// A gateway that is really cut off calls many hosts down, and so makes a storm of its own. It must
// not keep its guests by that.
bool is_the_storms_doing(const Observation& seen, const Guest& guest) {
  if (may_be_the_repairs_doing(seen, guest)) return true;
  return seen.health.is_stormy() &&
         std::ranges::any_of(guest.assignment().seats, [&](const Member& seat) {
           return guest.replica_on(seat.host).state == ReplicaState::kDown &&
                  seen.health.is_strained(seat.host, seen.now);
         });
}

// The busiest first: they are missed most, and the rest can then even out the load.
std::vector<const Guest*> list_orphans(const Observation& seen) {
  std::vector<const Guest*> orphans;
  for (const auto& [id, guest] : seen.guests) {
    if (!guest.is_being_stopped && seen.health.is_orphan(guest)) orphans.push_back(&guest);
  }
  std::ranges::stable_sort(orphans, std::greater(), &Guest::requests_per_second);
  return orphans;
}

}  // namespace

bool is_beside_a_seat(const Observation& seen, const GatewayId& id,
                      const std::vector<Member>& seats) {
  return std::ranges::any_of(seats, [&](const Member& seat) {
    const std::string* machine = seen.fleet.machine_of(seat.host);
    return machine && *machine == seen.gateways.at(id).machine;
  });
}

std::vector<GatewayId> keep_off_seats(const Observation& seen, std::vector<GatewayId> gateways,
                                      const std::vector<Member>& seats) {
  const auto is_beside = [&](const GatewayId& id) { return is_beside_a_seat(seen, id, seats); };
  if (2 * std::ranges::count_if(gateways, is_beside) <= std::ssize(gateways)) {
    std::erase_if(gateways, is_beside);
  }
  return gateways;
}

std::optional<GatewayId> choose_gateway(const Observation& seen, const Tenant& tenant,
                                        const std::vector<Member>& seats,
                                        const std::optional<GatewayId>& except) {
  std::vector<GatewayId> gateways = seen.gateways_of(tenant);
  std::erase(gateways, except);
  // Or a guest would be passed between two of its tenant's own that are both cut off.
  const auto was_cut_off = [&](const GatewayId& id) {
    return seen.health.cut_off_at(id).has_value();
  };
  if (except && !std::ranges::all_of(seen.shared_gateways(), was_cut_off)) {
    std::erase_if(gateways, was_cut_off);
  }
  if (gateways.empty()) gateways = seen.shared_gateways();
  std::erase(gateways, except);
  return choose_among(seen, GatewayForecast(seen), gateways, tenant, seats);
}

std::optional<GatewayId> choose_next_gateway(const Observation& seen, const Guest& guest,
                                             const std::optional<GatewayId>& except) {
  return choose_gateway(seen, guest.tenant(), guest.assignment().seats, except);
}

Result<GatewayId> choose_gateway_to_revive(const Observation& seen, const GuestSpec& spec,
                                           const std::vector<Member>& seats) {
  if (auto gateway = choose_gateway(seen, spec.tenant, seats)) return std::move(*gateway);
  return fail("no gateway is up: start one");
}

// A broken host that has an input can deny it, so the seat that is slow to answer may hold the only
// other copy. A host that the controller misses too is more likely dead, and must be replaced.
Takeover describe_takeover(const Observation& seen, const Handover& handover) {
  const Guest& guest = seen.guests.at(handover.guest);
  const GuestReport* report = guest.current_report();
  const bool are_all_heard =
      std::ranges::none_of(guest.assignment().seats,
                           [&](const Member& seat) { return seen.health.is_overdue(seat.host); });
  const Duration outage = seen.health.silence_of(guest.assignment().gateway, seen.now);
  const GatewayId& last = guest.assignment().gateway;
  const bool is_planned =
      handover.cause == Handover::Cause::kPlanned || handover.cause == Handover::Cause::kOrdered;
  std::vector<GatewayId> former = guest.assignment().takeover.former_gateways;
  add_former_gateway(former, last);
  const bool is_clean =
      report && report->is_handed_over.value && seen.now - guest.handed_over_at < kHandoverHolds;
  Duration longest_lag{};
  if (is_clean) {
    for (const auto& seat : report->replicas | std::views::take(guest.assignment().seats.size()))
      longest_lag = std::max(longest_lag, seat.lag);
  }
  return {.is_excused = handover.is_excused(),
          .is_clean = is_clean,
          .third_seat_wait = are_all_heard ? std::max(0ns, timings::kThirdSeatWait - outage) : 0ns,
          // One that is stopping may be gone. If it serves on, it claims its clients' replies.
          .awaits_last_gateway = is_planned && !seen.health.is_leaving(last),
          .former_gateways = std::move(former),
          .longest_lag = longest_lag,
          .is_last_gateway_leaving = seen.health.is_leaving(last)};
}

std::optional<Handover> review_gateway(const Observation& seen, const Guest& guest) {
  if (!guest.current_report()) return std::nullopt;
  const Assignment& assignment = guest.assignment();
  // It may be that no gateway reaches those hosts, so each is tried only once.
  if (seen.health.is_kept_from_new_hosts(guest, seen.now) && !is_the_storms_doing(seen, guest)) {
    const auto to = choose_next_gateway(seen, guest, assignment.gateway);
    if (to && !seen.health.cut_off_at(*to)) return Handover{guest.id(), *to, Cause::kCutOff};
  }
  if (seen.now - guest.epoch_since < timings::kRecoveryGrace) return std::nullopt;
  const bool deposed = guest.is(GuestState::kDeposed);
  if (!deposed && (!seen.health.is_cut_off(guest) || is_the_storms_doing(seen, guest)))
    return std::nullopt;
  const auto to = deposed ? choose_next_gateway(seen, guest)
                          : choose_next_gateway(seen, guest, assignment.gateway);
  if (!to) return std::nullopt;
  return Handover{guest.id(), *to, deposed ? Cause::kDeposed : Cause::kCutOff};
}

// With two hosts dead, the gateway that stays can recover with less than a new one needs.
std::optional<Handover> review_paths(const Observation& seen, const Guest& guest) {
  const Assignment& assignment = guest.assignment();
  if (!guest.report || may_be_the_repairs_doing(seen, guest)) return std::nullopt;
  const auto count_broken_from = [&](const GatewayId& gateway) -> size_t {
    return std::ranges::count_if(assignment.seats, [&](const Member& seat) {
      return seen.health.is_path_broken(gateway, seat.host);
    });
  };
  const size_t broken = count_broken_from(assignment.gateway);
  const auto is_dead = [&](const Member& seat) {
    return seat.is_vacated() || !seen.health.is_up(seat.host) || seen.health.is_overdue(seat.host);
  };
  const size_t dead = std::ranges::count_if(assignment.seats, is_dead);
  if (broken == 0 || dead > tolerated_losses(assignment.seats.size())) return std::nullopt;

  // While it can save, seats are better replaced, which the guest does not feel.
  const auto is_in_reach = [&](const Member& seat) {
    return !is_dead(seat) && !seen.health.is_path_broken(assignment.gateway, seat.host);
  };
  // But if one of the others has restarted, a recovery needs the missed seat too.
  const bool is_stuck_recovering = !assignment.fresh && guest.current_report() &&
                                   guest.is(GuestState::kRecovering) &&
                                   seen.now - guest.epoch_since >= timings::kRecoveryGrace;
  if (can_save(assignment, is_in_reach) && !is_stuck_recovering) {
    const auto has_no_substitute = [&](const Member& seat) {
      if (!seen.health.is_path_broken(assignment.gateway, seat.host)) return false;
      if (assignment.learner)
        return seen.health.is_path_broken(assignment.gateway, assignment.learner->member.host);
      placement::Replacement replacement = seen.replacing(guest, seat.host);
      replacement.vacates = true;
      return !assignment.standby && !assignment.has_four_seats() &&
             !can_replace(seen.fleet, replacement);
    };
    if (!guest.is(GuestState::kPaused) || std::ranges::none_of(assignment.seats, has_no_substitute))
      return std::nullopt;
  }
  // It may be that no gateway reaches those hosts, so each is tried only once.
  const auto to = choose_next_gateway(seen, guest, assignment.gateway);
  if (!to || seen.health.cut_off_at(*to) || count_broken_from(*to) > 0) return std::nullopt;
  return Handover{guest.id(), *to, Cause::kCutOff};
}

// When all gateways come back from an outage, the first must not be given everybody's guests. So
// until one has been up for a while, none is given too many, and those that have registered are
// awaited. That is only for guests that the outage has stopped for long already. One that was
// served a moment ago goes to any gateway, however young, since its pause still has a bound.
OrphanPlan place_orphans(const Observation& seen, size_t limit) {
  OrphanPlan plan;
  RealTime first_up = RealTime::max();
  for (const auto& [id, record] : seen.gateways) {
    if (seen.takes_guests(id)) first_up = std::min(first_up, seen.health.up_since(id));
  }
  if (first_up == RealTime::max()) return plan;
  const RealTime settled_at = first_up + timings::kSettlingTime;
  const bool settling = seen.now < settled_at;
  if (settling) plan.ask_again_at = settled_at;
  if (seen.health.spares_a_gateway()) plan.ask_again_at = seen.now;

  const auto is_shared = [](const auto& entry) { return entry.second.tenant.empty(); };
  const size_t shared = std::max<size_t>(std::ranges::count_if(seen.gateways, is_shared), 1);
  // Rounded up, so that half of the gateways have room for every guest.
  const GatewayShare share({.guests = seen.guests_that_share() + shared - 1}, shared);
  const std::vector<GatewayId> available = seen.shared_gateways();
  GatewayForecast forecast(seen);
  for (const Guest* guest : list_orphans(seen)) {
    if (plan.handovers.size() == limit) return {std::move(plan.handovers), seen.now, true};
    const GatewayId& own = guest->assignment().gateway;
    if (seen.takes_guests_of(own, guest->tenant())) {
      plan.handovers.push_back({guest->id(), own, Cause::kGatewayRestarted});
      continue;
    }
    if (settling && seen.health.is_expected(own)) continue;
    std::vector<GatewayId> open = available;
    if (settling && !seen.health.was_heard_after(own, first_up - timings::kOutage)) {
      std::erase_if(open,
                    [&](const GatewayId& id) { return share.has_too_many(forecast.load_of(id)); });
    }
    const auto dedicated =
        guest->tenant().empty() ? std::vector<GatewayId>{} : seen.gateways_of(guest->tenant());
    if (const auto to = choose_among(seen, forecast, dedicated.empty() ? open : dedicated,
                                     guest->tenant(), guest->assignment().seats)) {
      plan.handovers.push_back({guest->id(), *to, Cause::kGatewayGone});
      forecast.move(*guest, *to);
    }
  }
  return plan;
}

}  // namespace tercet::controller
