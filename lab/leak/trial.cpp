#include "lab/leak/trial.h"

#include <future>

#include "lab/bench/bench.h"
#include "lab/leak/fault_sender.h"
#include "lab/leak/guest_sender.h"
#include "lab/leak/key_trial.h"
#include "lab/leak/receiver.h"
#include "lab/load/waiting.h"
#include "platform/os/address.h"

namespace tercet::leak {
namespace {

constexpr Duration kWarmup = 3s;
constexpr Duration kGuestsWarmup = 8s;
// One copy is read so well that a short trial shows it.
constexpr Duration kOneCopyLength = 60s;
constexpr size_t kOneCopySymbols = 300;
// Requests a second. A receiver that has a guest beside it must leave that guest some of the host.
constexpr double kRateBesideFault = 2000;
constexpr double kRateBesideGuest = 400;
constexpr double kRateBesideOwnWork = 100;

// Those that are up, one from each machine in turn, so that any three in a row can hold a guest.
std::vector<api::HostView> interleaved(const std::vector<api::HostView>& hosts) {
  std::map<std::string, size_t> taken;
  std::multimap<size_t, api::HostView> by_round;
  for (const api::HostView& host : hosts) {
    if (host.state == "up") by_round.emplace(taken[host.machine]++, host);
  }
  std::vector<api::HostView> result;
  for (auto& [round, host] : by_round) result.push_back(std::move(host));
  return result;
}

bool has_background(const LeakSettings& settings, const Attack& attack) {
  return settings.background_rate > 0 && !attack.by_guest();
}

// The hosts that the operator chose for the receiver go first, and then those for the senders.
Result<api::ClusterView> arranged_status(const client::Cluster& cluster,
                                         const LeakSettings& settings) {
  Result<api::ClusterView> status = cluster.status();
  TERCET_TRY(status);
  status->hosts = interleaved(status->hosts);
  for (const std::vector<std::string>* chosen :
       {&settings.senders_hosts, &settings.deployment.on}) {
    std::ranges::stable_partition(status->hosts, [&](const api::HostView& host) {
      return std::ranges::count(*chosen, host.id) > 0;
    });
  }
  return status;
}

Result<api::DeployRequest> receiver_deployment(const client::Cluster& cluster,
                                               const api::ClusterView& status,
                                               const LeakSettings& settings, const Trial& trial,
                                               const Receiver& receiver) {
  api::DeployRequest deployment = settings.deployment;
  const auto chosen = std::ranges::find(status.gateways, deployment.gateway, &api::GatewayView::id);
  if (chosen != status.gateways.end()) deployment.tenant = chosen->tenant;
  deployment = named_afresh(std::move(deployment), "receiver");
  const bool control = trial.variant == "none" || trial.variant == "paper";
  (control ? deployment.timing : deployment.release) = trial.variant;
  deployment.allowed_calls = {receiver.call_origin()};
  deployment.env = receiver.guest_env();

  // With nothing to put beside it, it goes wherever there is room, as it must in a full cluster.
  const bool by_guest = trial.attack->by_guest();
  if (deployment.on.empty() && (by_guest || settings.background_rate > 0)) {
    for (size_t seat = 0; seat < 3; ++seat) deployment.on.push_back(status.hosts[seat].id);
  }
  if (trial.variant == "none") {
    deployment.on.resize(std::min<size_t>(1, deployment.on.size()));
  } else if (by_guest) {
    const auto sorted = fastest_first(cluster, deployment.on, settings.spy_wasm);
    TERCET_TRY(sorted);
    deployment.on = *sorted;
  }
  return deployment;
}

// One payments guest beside each of the probe's replicas, if there are hosts enough.
bench::Plan background_plan(const LeakSettings& settings, const client::Cluster& cluster,
                            const api::ClusterView& status, const SymbolSchedule& schedule) {
  bench::Plan plan{.guests = 3, .wasm = settings.payments_wasm, .rate = settings.background_rate};
  plan.seed = load::Random::fresh_seed();
  plan.deployment.name = fmt::format("leak-load-{:06x}", plan.seed >> 40);
  plan.skew = 0;
  plan.warmup = 0s;
  plan.duration = schedule.end() - real_now();
  plan.metered = false;
  plan.payments.caller.http.tls = cluster.tls();
  for (size_t seat = 0; seat < plan.guests; ++seat) {
    plan.placements.push_back(fmt::format("{},{},{}", status.hosts[seat].id,
                                          status.hosts[3 + (seat + 1) % 3].id,
                                          status.hosts[3 + (seat + 2) % 3].id));
  }
  return plan;
}

Result<> run_background(const client::Cluster& cluster, const bench::Plan& plan) {
  Result<bench::Observations> observed = bench::run(cluster, plan);
  TERCET_TRY(observed);
  if (observed->figures.failures.empty()) return {};
  return fail("the background payments went wrong: {}", observed->figures.failures.front());
}

Attack with_chosen_length(Attack attack, const LeakSettings& settings) {
  if (settings.length > 0s) attack.length = settings.length;
  if (settings.active > 0s) {
    attack.rest = attack.rest * (settings.active / 1us) / (attack.active / 1us);
    attack.active = settings.active;
  }
  if (attack.whole_ticks) {
    const VirtualTime period =
        round_up(VirtualTime(attack.active + attack.rest), tick_of(settings));
    attack.rest = period.time_since_epoch() - attack.active;
  }
  return attack;
}

// One copy has no threshold to find. A host takes turns among its replicas, so there a neighbour
// shows in proportion to the receiver's own work. With much of that, the host would never catch up.
Listening listening_to_one_copy(const Attack& attack) {
  const Listening& usual = attack.listening;
  if (!attack.by_guest()) return usual;
  const Duration period = attack.active + attack.rest;
  const size_t bursts = period < 100ms ? usual.bursts : period / 20ms;
  // A shorter one is lost in the jitter.
  constexpr Duration kShortestBurst = 2ms;
  return {.burden = computes(usual.burden) ? usual.burden : Burden::kSlowCode,
          .threshold = Threshold::kNone,
          .bursts = bursts,
          .share = std::max(0.15, to_seconds(kShortestBurst) / to_seconds(period / bursts)),
          .chains = usual.chains};
}

SymbolSchedule draw_schedule(const Attack& attack, const LeakSettings& settings,
                             const Trial& trial) {
  const Duration period = attack.active + attack.rest;
  size_t symbols = settings.symbols ? settings.symbols : attack.length / period;
  if (trial.variant == "none" && attack.by_guest()) {
    symbols = std::min(symbols, std::max<size_t>(kOneCopySymbols, kOneCopyLength / period));
    symbols = std::min<size_t>(symbols, 2 * kOneCopyLength / period);
  }
  const Duration warmup = attack.by_guest() ? std::min(kGuestsWarmup, attack.length) : kWarmup;
  return {real_now() + warmup, attack.active, period,
          draw_bits(std::max<size_t>(symbols, 20), load::Random::fresh_seed(), attack.ones)};
}

// Keeps what the operator sees of the receiver up to date in `result`, until `end`.
Result<> watch(const client::Cluster& cluster, const api::GuestView& guest, RealTime end,
               TrialResult& result) {
  std::vector<std::string> seats = seats_of(guest);
  while (real_now() < end) {
    TERCET_TRY(load::wait_until(std::min(end, real_now() + 1s)));
    const Result<api::GuestView> now = cluster.guest(guest.name);
    if (!now) continue;
    for (const std::string& host : std::exchange(seats, seats_of(*now))) {
      result.moves += std::ranges::count(seats, host) == 0;
    }
    result.batches = now->batches;
    result.late_medians = now->late_medians;
    result.missed_ticks = now->missed_ticks;
    result.refused = now->refused;
    result.longest_pause_ms = now->longest_pause_ms;
    result.slips = now->slips;
    result.highest_rung = std::max(result.highest_rung, now->rung);
    result.most_slowdown = std::max(result.most_slowdown, now->slowdown);
  }
  return {};
}

Result<TrialResult> run_attack(const client::Cluster& cluster, const api::ClusterView& status,
                               const LeakSettings& settings, const Trial& trial,
                               const api::GuestView& guest, Receiver& receiver) {
  const std::string& door = settings.through.empty() ? guest.gateway : settings.through;
  const auto gateway = std::ranges::find(status.gateways, door, &api::GatewayView::id);
  if (gateway == status.gateways.end()) return fail("there was no gateway {} at the start", door);
  const std::string url = gateway->url + guest.url.substr(net::split_url(guest.url).origin.size());
  const Attack attack = with_chosen_length(*trial.attack, settings);
  std::unique_ptr<Sender> sender;
  if (attack.by_guest()) {
    sender = std::make_unique<GuestSender>(cluster, status, settings, attack, guest);
  } else {
    sender = std::make_unique<FaultSender>(cluster, status, attack, guest);
  }
  TERCET_TRY(sender->prepare());

  const SymbolSchedule schedule = draw_schedule(attack, settings, trial);
  TrialResult result{.sender = std::string(attack.name),
                     .variant = trial.variant,
                     .symbols = schedule.bits.size(),
                     .symbol_ms = to_milliseconds(schedule.period),
                     .ones = static_cast<uint64_t>(std::ranges::count(schedule.bits, true))};
  auto background = std::async(std::launch::async, [&]() -> Result<> {
    if (!has_background(settings, attack)) return {};
    return run_background(cluster, background_plan(settings, cluster, status, schedule));
  });
  auto sending = std::async(std::launch::async, [&] { return sender->send(schedule); });
  auto watching =
      std::async(std::launch::async, [&] { return watch(cluster, guest, schedule.end(), result); });
  Result<ChannelReadings> readings = receiver.listen(url, gateway->admin_url, schedule);
  TERCET_TRY(readings);
  TERCET_TRY(sending.get());
  TERCET_TRY(background.get());
  TERCET_TRY(watching.get());

  result.missed_symbols = sender->missed();
  result.burst_size = std::round(receiver.burst_size());
  analyse(std::move(*readings), schedule, attack.ones, result);
  return result;
}

}  // namespace

Result<TrialResult> run_trial(const client::Cluster& cluster, const LeakSettings& settings,
                              const Trial& trial) {
  const Result<api::ClusterView> status = arranged_status(cluster, settings);
  TERCET_TRY(status);
  if (status->hosts.size() < (settings.background_rate > 0 || trial.attack->by_guest() ? 6 : 3)) {
    return fail("the attack needs 6 hosts, or 3 for an injected fault with --load 0");
  }
  if (trial.attack->sends_key) return run_key_trial(cluster, *status, settings, trial);
  const Duration tick = tick_of(settings);
  const Listening listening =
      trial.variant == "none" ? listening_to_one_copy(with_chosen_length(*trial.attack, settings))
                              : trial.attack->listening;
  double rate = trial.attack->by_guest() ? kRateBesideGuest : kRateBesideFault;
  if (trial.variant == "none" && computes(listening.burden)) rate = kRateBesideOwnWork;
  if (settings.rate > 0) rate = settings.rate;
  const auto receiver = Receiver::open({listening, rate, settings.address, tick, cluster.tls()});
  TERCET_TRY(receiver);
  const auto deployment = receiver_deployment(cluster, *status, settings, trial, **receiver);
  TERCET_TRY(deployment);
  const auto guest = DeployedGuest::deploy(cluster, *deployment, settings.spy_wasm);
  TERCET_TRY(guest);
  return run_attack(cluster, *status, settings, trial, (*guest)->status(), **receiver);
}

}  // namespace tercet::leak
