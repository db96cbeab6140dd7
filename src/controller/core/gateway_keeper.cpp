#include "controller/core/gateway_keeper.h"

#include <algorithm>

namespace tercet::controller {
namespace {

constexpr Duration kQuiesceLimit = 2s;
// Between two epochs that a guest is given because its gateway makes no progress with it.
constexpr Duration kNewEpochGap = 3s;
// A heartbeat that came this much later than the gateway's complaint was not already on its way.
constexpr Duration kOutlivedBy = 300ms;

// When all gateways come back together, the first must not be given everybody's guests. So for this
// long none is given more than twice its share, or than a number that can hardly be a pile.
constexpr Duration kMuster = 5s;
constexpr size_t kFewGuests = 32;

// A move refuses a guest's requests for a moment, so it is made only off a gateway that has been
// busy, and much busier than another, for several rounds on end.
constexpr Duration kBalanceRound = 1s;
constexpr int kUnevenRounds = 5;
constexpr size_t kMaxMoves = 32;
constexpr uint64_t kBusyGateway = 30'000;

}  // namespace

GatewayKeeper::GatewayKeeper(const cluster::Context& context, Ledger& ledger, Roster& roster)
    : context_(context), ledger_(ledger), roster_(roster), shares_(context.loop, ledger) {}

void GatewayKeeper::set_gateway(const GatewayId& id, std::optional<cluster::GatewayRecord> record) {
  gateways_.erase(id);
  if (record) gateways_.emplace(id, std::move(*record));
  place_orphans_at_ = context_.loop.now();
  shares_.set_gateway(id, takes_guests(id));
}

bool GatewayKeeper::takes_guests(const GatewayId& id) const {
  const Roster::Node node = roster_.node(Role::kGateway, id.value);
  return gateways_.contains(id) && node.liveness == Liveness::kUp && !node.leaving;
}

bool GatewayKeeper::is_orphan(const Guest& guest) const {
  const Assignment& assignment = guest.assignment();
  const Roster::Node node = roster_.node(Role::kGateway, assignment.gateway.value);
  return node.liveness == Liveness::kDown || node.incarnation != assignment.gateway_incarnation;
}

std::vector<GatewayId> GatewayKeeper::takers() const {
  std::vector<GatewayId> ids;
  for (const auto& [id, record] : gateways_) {
    if (takes_guests(id)) ids.push_back(id);
  }
  return ids;
}

std::optional<GatewayId> GatewayKeeper::choose(const std::vector<Member>& seats,
                                               const std::optional<GatewayId>& except) const {
  std::vector<GatewayId> gateways = takers();
  std::erase(gateways, except);
  return choose_among(gateways, seats);
}

std::optional<GatewayId> GatewayKeeper::choose_among(std::vector<GatewayId> gateways,
                                                     const std::vector<Member>& seats) const {
  if (gateways.empty()) return std::nullopt;
  // A neighbour that slows a seat's machine would slow a gateway there too, which nothing hides.
  // And if the machine failed, the guest would wait for a gateway and then for a replica.
  const auto is_beside_a_seat = [&](const GatewayId& id) {
    return std::ranges::any_of(seats, [&](const Member& seat) {
      return ledger_.machine_of(seat.host) == gateways_.at(id).machine;
    });
  };
  if (2 * std::ranges::count_if(gateways, is_beside_a_seat) <= std::ssize(gateways)) {
    std::erase_if(gateways, is_beside_a_seat);
  }
  GatewayId best =
      std::ranges::min(gateways, {}, [&](const GatewayId& id) { return ledger_.load_of(id); });

  // Among the gateways that are nearly as idle, take the one with most of its neighbours: guests
  // that share a host and a gateway share their frames.
  std::map<GatewayId, int> neighbours;
  for (const Member& seat : seats) {
    for (const GuestId guest : ledger_.guests_on(seat.host)) {
      ++neighbours[ledger_.find(guest)->assignment().gateway];
    }
  }
  const uint64_t nearly_as_idle = ledger_.load_of(best) * 11 / 10 + Ledger::load_of(Guest{});
  for (const GatewayId& id : gateways) {
    if (ledger_.load_of(id) <= nearly_as_idle && neighbours[id] > neighbours[best]) best = id;
  }
  return best;
}

Assignment GatewayKeeper::handed_to(const GatewayId& gateway, Assignment assignment) const {
  ++assignment.epoch.value;
  assignment.gateway = gateway;
  assignment.gateway_incarnation = gateways_.at(gateway).incarnation;
  assignment.gateway_machine = gateways_.at(gateway).machine;
  assignment.forced = false;
  return assignment;
}

void GatewayKeeper::hand_over(const Guest& guest, const std::optional<GatewayId>& to,
                              std::string_view why) {
  if (!to) return;
  context_.log(
      fmt::format("{}: from {} to {}, {}", guest.name(), guest.assignment().gateway, *to, why));
  ledger_.reassign(guest.id(), handed_to(*to, guest.assignment()));
}

void GatewayKeeper::move(const Guest& guest, const GatewayId& to) {
  const Assignment& assignment = guest.assignment();
  moves_[guest.id()] = {to, assignment.epoch, context_.loop.now() + kQuiesceLimit};
  roster_.send(Role::kGateway, assignment.gateway.value,
               cluster::Quiesce{guest.id(), assignment.epoch});
}

// Whoever asked for it, a quiesced guest needs a new epoch.
void GatewayKeeper::take_quiesced(const Guest& guest) {
  const auto move = moves_.extract(guest.id());
  const bool as_planned = move && takes_guests(move.mapped().to);
  hand_over(guest, as_planned ? move.mapped().to : choose(guest.assignment().seats), "as planned");
}

void GatewayKeeper::review(const Guest& guest) {
  if (!guest.current_report() || context_.loop.now() - guest.epoch_since < kNewEpochGap) return;
  const Assignment& assignment = guest.assignment();
  if (guest.is(GuestState::kDeposed)) {
    hand_over(guest, choose(assignment.seats), "since a host knows of a later epoch");
  } else if (is_cut_off(guest)) {
    hand_over(guest, choose(assignment.seats, assignment.gateway),
              "since it cannot reach hosts that are up");
  }
}

// A gateway that stays knows what was saved, and can recover with less than a new one needs. So it
// is blamed only for hosts that have surely been alive all the while that it called them down.
bool GatewayKeeper::is_cut_off(const Guest& guest) const {
  const std::vector<Member>& seats = guest.assignment().seats;
  size_t missed = 0, dead = 0;
  for (const Member& seat : seats) {
    const Guest::Spell spell = guest.spell_of(seat.host);
    if (spell.state != ReplicaState::kDown) continue;
    const Roster::Node host = roster_.node(Role::kHost, seat.host.value);
    const RealTime both_since = std::max(spell.since, host.up_since + kNewEpochGap);
    const bool alive = host.liveness == Liveness::kUp && host.heard_at > both_since + kOutlivedBy;
    ++(alive ? missed : dead);
  }
  return missed > 0 && dead <= seats.size() / 2 && missed + dead > seats.size() / 2;
}

void GatewayKeeper::place_orphans() {
  place_orphans_at_ = RealTime::max();
  std::vector<GatewayId> open = takers();
  if (open.empty()) return;
  const auto up_since = [&](const GatewayId& id) {
    return roster_.node(Role::kGateway, id.value).up_since;
  };
  const RealTime mustered_at = up_since(std::ranges::min(open, {}, up_since)) + kMuster;
  const bool mustering = context_.loop.now() < mustered_at;
  if (mustering) place_orphans_at_ = mustered_at;
  const size_t share = (ledger_.guests().size() + gateways_.size() - 1) / gateways_.size();
  const size_t most = mustering ? std::max(2 * share, kFewGuests) : SIZE_MAX;

  std::vector<const Guest*> orphans;
  for (const auto& [id, guest] : ledger_.guests()) {
    if (is_orphan(guest)) orphans.push_back(&guest);
  }
  // The busiest first: they are missed most, and the rest can then even out the load.
  std::ranges::stable_sort(orphans, std::greater(), &Guest::requests_per_second);
  for (const Guest* guest : orphans) {
    const GatewayId own = guest->assignment().gateway;
    if (takes_guests(own)) {
      hand_over(*guest, own, "since that process has a successor");
    } else if (!mustering ||
               roster_.node(Role::kGateway, own.value).liveness != Liveness::kUnknown) {
      std::erase_if(open, [&](const GatewayId& id) { return ledger_.count_on(id) >= most; });
      hand_over(*guest, choose_among(open, guest->assignment().seats),
                "since that process is gone");
    }
  }
}

void GatewayKeeper::tick() {
  const RealTime now = context_.loop.now();
  if (now >= place_orphans_at_) place_orphans();
  if (const auto due = shares_.take_due()) move(*ledger_.find(due->guest), due->to);
  for (auto next = moves_.begin(); next != moves_.end();) {
    const auto [id, move] = *next++;
    const Guest* guest = ledger_.find(id);
    if (!guest || guest->assignment().epoch != move.from) {
      moves_.erase(id);
    } else if (now > move.deadline) {
      take_quiesced(*guest);
    }
  }
  if (now >= next_balance_) {
    next_balance_ = now + kBalanceRound;
    balance();
  }
}

void GatewayKeeper::balance() {
  std::vector<std::pair<uint64_t, GatewayId>> loads;
  for (const GatewayId& id : takers()) loads.emplace_back(ledger_.load_of(id), id);
  if (loads.size() < 2) return;
  const auto [idlest, busiest] = std::ranges::minmax(loads);
  const bool uneven = busiest.first > kBusyGateway && busiest.first > idlest.first * 3 / 2;
  uneven_rounds_ = uneven ? uneven_rounds_ + 1 : 0;
  if (uneven_rounds_ < kUnevenRounds) return;

  std::vector<const Guest*> movable;
  for (const auto& [id, guest] : ledger_.guests()) {
    if (guest.assignment().gateway == busiest.second && guest.is(GuestState::kServing) &&
        !guest.record.chosen_gateway) {
      movable.push_back(&guest);
    }
  }
  std::ranges::stable_sort(movable, std::greater(), &Guest::requests_per_second);
  uint64_t excess = (busiest.first - idlest.first) / 2;
  for (const Guest* guest : movable) {
    if (moves_.size() >= kMaxMoves) break;
    if (Ledger::load_of(*guest) > excess) continue;
    excess -= Ledger::load_of(*guest);
    move(*guest, idlest.second);
  }
}

}  // namespace tercet::controller
