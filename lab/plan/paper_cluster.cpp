#include "lab/plan/paper_cluster.h"

#include <algorithm>
#include <map>

#include "common/base/clock.h"

namespace tercet::plan {
namespace {

using namespace placement;

// In one second. The controller looks five times, and each move takes a moment.
constexpr int kSeparationSearches = 5;
constexpr int kMostSeparations = 2;

std::string name_tenant(uint32_t number) { return number == 0 ? "" : std::to_string(number); }
uint32_t tenant_of(const Footprint& guest) {
  return guest.tenant.empty() ? 0 : std::stoul(guest.tenant);
}

// Times its own life.
class ScopedTiming {
 public:
  explicit ScopedTiming(std::vector<Duration>& times) : times_(times) {}
  ~ScopedTiming() { times_.push_back(real_now() - began_); }

 private:
  std::vector<Duration>& times_;
  const RealTime began_ = real_now();
};

}  // namespace

PaperCluster::PaperCluster(size_t hosts, size_t machines, size_t gateways, Capacity capacity,
                           Demand demand, size_t zones)
    : start_{demand}, gateways_(gateways) {
  for (size_t number = 0; number < hosts; ++number) {
    const HostId host{fmt::format("h{}", number + 1)};
    capacity.machine = fmt::format("m{}", number % machines + 1);
    if (zones > 1) capacity.zone = fmt::format("z{}", number % machines % zones + 1);
    fleet_.set_host(fleet_.place_of(host), capacity, true);
    referee_.add_host(host.value, capacity.machine, capacity.slots, capacity.zone);
  }
}

Result<> PaperCluster::start(uint32_t tenant, std::vector<Duration>& times) {
  start_.tenant = name_tenant(tenant);
  if (!start_.tenant.empty()) start_.lot = last_guest_;
  const auto seats = [&] {
    const ScopedTiming timing(times);
    const auto direct = choose_seats(fleet_, start_);
    return direct || !make_room(start_) ? direct : choose_seats(fleet_, start_);
  }();
  if (!seats) return fail("{}", explain(fleet_, start_));
  const size_t faults = tenant_referee_.faults();
  const GuestId guest = running_.emplace_back(GuestId{++last_guest_});
  Footprint footprint{.demand = start_.demand, .seats = *seats, .tenant = start_.tenant};
  footprint.gateway = gateways_.assign(guest, footprint, fleet_);
  record(guest, std::move(footprint));
  tally_.yielding_starts += tenant_referee_.faults() > faults;
  return {};
}

uint32_t PaperCluster::stop(uint64_t draw) {
  std::swap(running_[draw % running_.size()], running_.back());
  const uint32_t tenant = tenant_of(fleet_.footprint(running_.back()));
  fleet_.erase(running_.back());
  gateways_.remove(running_.back());
  referee_.remove(running_.back().value);
  tenant_referee_.remove(running_.back().value);
  running_.pop_back();
  return tenant;
}

void PaperCluster::set_up(Place host, bool up) {
  fleet_.set_host(host, fleet_.host(host).capacity, up);
  down_.erase(host);
  if (!up) down_.insert(host);
}

std::vector<Replacement> PaperCluster::list_paused() const {
  std::map<GuestId, Place> lost;
  for (const Place host : down_) {
    for (const GuestId guest : fleet_.host(host).guests) lost.emplace(guest, host);
  }
  std::vector<Replacement> paused;
  for (const auto& [guest, host] : lost) paused.push_back({guest, host, true});
  return paused;
}

size_t PaperCluster::repair(std::vector<Duration>& times) {
  for (size_t waves = 0;;) {
    const std::vector<Replacement> paused = list_paused();
    std::vector<Move> wave;
    for (const Replacement& seat : paused) {
      for (const bool vacates : {false, true}) {
        const auto place =
            (ScopedTiming(times), choose_learner(fleet_, {seat.guest, seat.leaving, vacates}));
        if (!place) continue;
        const size_t faults = tenant_referee_.faults();
        add_learner(wave.emplace_back(Move{seat.guest, *seat.leaving, *place}), vacates);
        tally_.yielding_replacements += tenant_referee_.faults() > faults;
        break;
      }
    }
    for (const Move& move : wave) swap(move);
    tally_.replacements += wave.size();

    const auto is_helped = [&](const Replacement& seat) {
      return (ScopedTiming(times), make_room(seat));
    };
    if (wave.empty() && std::ranges::none_of(paused, is_helped)) return waves;
    ++waves;
  }
}

bool PaperCluster::serves(GuestId guest) const {
  return std::ranges::none_of(fleet_.footprint(guest).seats,
                              [this](Place seat) { return down_.contains(seat); });
}

void PaperCluster::separate() {
  const auto permit = [this](const Move& move) { return serves(move.guest); };
  for (int search = 0, moves = 0; search < kSeparationSearches && moves < kMostSeparations &&
                                  tenant_referee_.faults() + referee_.count_sharing_a_zone() > 0;
       ++search) {
    const std::optional<Move> move = separator_.next_move(fleet_, permit);
    if (!move) continue;
    add_learner(*move, false);
    swap(*move);
    ++moves;
    ++tally_.separations;
  }
}

bool PaperCluster::make_room(const Goal& goal) {
  const std::vector<Move> moves =
      placement::make_room(fleet_, goal, std::bind_front(&PaperCluster::serves, this), ++searches_);
  for (const Move& move : moves) {
    add_learner(move, false);
    swap(move);
  }
  tally_.moves += moves.size();
  return !moves.empty();
}

void PaperCluster::add_learner(const Move& move, bool vacates) {
  Footprint footprint = fleet_.footprint(move.guest);
  footprint.learner = move.to;
  footprint.leaving = move.from;
  footprint.vacated = vacates;
  record(move.guest, std::move(footprint));
}

void PaperCluster::swap(const Move& move) {
  Footprint footprint = fleet_.footprint(move.guest);
  std::ranges::replace(footprint.seats, move.from, move.to);
  footprint.learner = footprint.leaving = std::nullopt;
  footprint.vacated = false;
  record(move.guest, std::move(footprint));
}

void PaperCluster::record(GuestId guest, Footprint footprint) {
  std::vector<std::string> seats;
  for (const Place seat : footprint.seats) {
    if (footprint.runs_on(seat)) seats.push_back(fleet_.host(seat).id.value);
  }
  const std::string learner = footprint.learner ? fleet_.host(*footprint.learner).id.value : "";
  const Result<> verdict = referee_.place(guest.value, seats, learner);
  if (!verdict && !tally_.violation) tally_.violation = verdict.error();
  ++tally_.steps;
  if (!footprint.tenant.empty()) judge_tenants(guest, footprint);
  fleet_.put(guest, std::move(footprint));
}

void PaperCluster::judge_tenants(GuestId guest, const Footprint& footprint) {
  TenantReferee::Guest judged{
      .tenant = tenant_of(footprint), .hosts = footprint.seats, .gateway = footprint.gateway.value};
  if (footprint.vacated) std::erase(judged.hosts, footprint.leaving);
  judged.votes.push_back(judged.hosts);
  if (footprint.learner) {
    judged.hosts.push_back(*footprint.learner);
    std::erase(judged.votes.emplace_back(judged.hosts), footprint.leaving);
  }
  tenant_referee_.place(guest.value, std::move(judged));
  tally_.most_meeting = std::max<uint64_t>(tally_.most_meeting, tenant_referee_.meeting().size());
  tally_.most_covered = std::max<uint64_t>(tally_.most_covered, tenant_referee_.covered().size());
}

}  // namespace tercet::plan
