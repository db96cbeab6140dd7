#include "tools/lab/leak/trial.h"

#include <future>

#include "tools/lab/bench/bench.h"
#include "tools/lab/leak/sender.h"
#include "tools/lab/load/waiting.h"

namespace tercet::leak {
namespace {

constexpr Duration kWarmup = 3s;
constexpr uint32_t kCollectionRate = 100'000;

// Those that are up, one from each machine in turn, so that any three in a row can hold a guest.
std::vector<api::HostStatus> interleaved(const std::vector<api::HostStatus>& hosts) {
  std::map<std::string, size_t> taken;
  std::multimap<size_t, api::HostStatus> by_round;
  for (const api::HostStatus& host : hosts) {
    if (host.state == "up") by_round.emplace(taken[host.machine]++, host);
  }
  std::vector<api::HostStatus> result;
  for (auto& [round, host] : by_round) result.push_back(std::move(host));
  return result;
}

api::Deployment probe_deployment(const Settings& settings, const Trial& trial,
                                 const api::Status& status, const Receiver& receiver) {
  api::Deployment deployment = settings.deployment;
  deployment.name = fmt::format("leak-{:06x}", load::Random::fresh_seed() >> 40);
  const bool control = trial.variant == "none" || trial.variant == "paper";
  (control ? deployment.timing : deployment.release) = trial.variant;
  // With no load to put beside it, it goes wherever there is room, as it must in a full cluster.
  const size_t pinned = settings.background_rate == 0 ? 0 : trial.variant == "none" ? 1 : 3;
  for (size_t seat = 0; seat < pinned; ++seat) deployment.on.push_back(status.hosts[seat].id);
  deployment.allowed_calls = {receiver.call_origin()};
  deployment.env = receiver.probe_env();
  deployment.rate_limit = kCollectionRate;
  // Two open loops at that rate, and half as much again from the rest.
  const double work = static_cast<double>(trial.attack->probe_work) / (settings.rate * 2.5);
  deployment.env.push_back(fmt::format("WORK={:.0f}", work));
  return deployment;
}

// One payments guest beside each of the probe's replicas, if there are hosts enough.
bench::Plan background_plan(const Settings& settings, const client::Cluster& cluster,
                            const api::Status& status, const Schedule& schedule) {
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

Result<TrialResult> attack(const client::Cluster& cluster, const api::Status& status,
                           const Settings& settings, const Trial& trial,
                           const api::GuestStatus& probe, Receiver& receiver) {
  const Attack& attack = *trial.attack;
  Sender sender(cluster, status, attack, probe, settings.probe_wasm);
  TERCET_TRY(sender.prepare());

  const Duration active = settings.active > 0s ? settings.active : attack.active;
  const Schedule schedule{
      real_now() + kWarmup, active, active + attack.rest * (active / 1us) / (attack.active / 1us),
      draw_bits(settings.symbols ? settings.symbols : attack.symbols, load::Random::fresh_seed())};
  auto background = std::async(std::launch::async, [&]() -> Result<> {
    if (settings.background_rate == 0) return {};
    return run_background(cluster, background_plan(settings, cluster, status, schedule));
  });
  auto sending = std::async(std::launch::async, [&] { return sender.send(schedule); });
  const auto seen = receiver.listen(probe.url, schedule);
  TERCET_TRY(seen);
  TERCET_TRY(sending.get());
  TERCET_TRY(background.get());
  const Result<api::GuestStatus> after = cluster.guest(probe.name);
  TERCET_TRY(after);

  TrialResult result{.sender = std::string(attack.name),
                     .variant = trial.variant,
                     .symbols = schedule.bits.size(),
                     .symbol_ms = to_milliseconds(schedule.period),
                     .missed_symbols = sender.missed(),
                     .moves = sender.moves(),
                     .batches = after->batches,
                     .late_medians = after->late_medians,
                     .missed_ticks = after->missed_ticks,
                     .longest_pause_ms = after->longest_pause_ms};
  for (size_t channel = 0; channel < kChannels; ++channel) {
    result.channels.push_back(analyse(kChannelNames[channel], (*seen)[channel], schedule.period));
  }
  return result;
}

}  // namespace

bool TrialResult::is_whole() const {
  return channels.size() == kChannels && std::ranges::all_of(channels, [](const auto& channel) {
           return channel.quiet_ms.size() == 101 && channel.noisy_ms.size() == 101;
         });
}

ChannelResult analyse(std::string name, std::span<const Symbol> symbols, Duration period) {
  ChannelResult result{.name = std::move(name),
                       .ks = ks_distance(symbols, 1),
                       .accuracy = decode(symbols).accuracy()};
  const auto rate = [&](double accuracy) { return bits_per_symbol(accuracy) / to_seconds(period); };
  result.bits_per_second = {rate(result.accuracy.value), rate(result.accuracy.low),
                            rate(result.accuracy.high)};
  for (const bool bit : {false, true}) {
    const std::vector<float> values = pooled(symbols, bit);
    result.events += values.size();
    for (int percent = 0; percent <= 100; ++percent) {
      const double value = values.empty() ? 0 : quantile(values, percent / 100.0);
      (bit ? result.noisy_ms : result.quiet_ms).push_back(std::round(value * 1e3) / 1e3);
    }
  }
  return result;
}

Result<TrialResult> run_trial(const client::Cluster& cluster, const Settings& settings,
                              const Trial& trial) {
  Result<api::Status> status = cluster.status();
  TERCET_TRY(status);
  status->hosts = interleaved(status->hosts);
  if (status->hosts.size() < (settings.background_rate > 0 ? 6 : 3)) {
    return fail("the attack needs 6 hosts, or 3 with --load 0. With 9 its replicas can move");
  }
  const Duration tick =
      from_milliseconds(settings.deployment.tick_ms.value_or(to_milliseconds(Timing{}.tick)));
  auto receiver = Receiver::open({settings.rate, settings.address, tick, cluster.tls()});
  TERCET_TRY(receiver);
  const Result<api::GuestStatus> probe =
      cluster.deploy(probe_deployment(settings, trial, *status, **receiver), settings.probe_wasm);
  TERCET_TRY(probe);
  Result<TrialResult> result = attack(cluster, *status, settings, trial, *probe, **receiver);
  cluster.stop(probe->name);
  return result;
}

}  // namespace tercet::leak
