#include "lab/deadline/measurement.h"

#include <absl/cleanup/cleanup.h>

#include <future>

#include "lab/bench/bench.h"
#include "lab/load/side_by_side.h"
#include "lab/load/waiting.h"

namespace tercet::deadline {
namespace {

constexpr size_t kAskedAtOnce = 8;
// The load runs for this long before and after it is watched.
constexpr Duration kMargin = 1s;
// A probe must not climb the ladder, which would slow it down.
constexpr uint32_t kProbesBurst = 100'000;

Result<Curve> watch(const client::Cluster& cluster, const std::vector<std::string>& guests,
                    const MeasurementPlan& plan) {
  std::vector<GuestSamples> samples(guests.size());
  // A guest that does not answer keeps an epoch of zero, and is left out.
  const auto sample = [&](api::DeadlineTrialsView GuestSamples::*into) {
    load::side_by_side(guests.size(), kAskedAtOnce, [&](size_t at) {
      samples[at].guest = guests[at];
      if (auto trials = cluster.call(api::verbs::kDeadlines, guests[at]))
        samples[at].*into = std::move(*trials);
      return Result<>{};
    });
  };
  plan.on_progress(fmt::format("Watching {} {} for {:g} s.", guests.size(),
                               guests.size() == 1 ? "guest" : "guests", to_seconds(plan.duration)));
  sample(&GuestSamples::before);
  TERCET_TRY(load::wait_until(real_now() + plan.duration));
  sample(&GuestSamples::after);
  return make_curve(samples);
}

Result<Curve> watch_probes(const client::Cluster& cluster, const MeasurementPlan& plan) {
  bench::Plan load{.rate = plan.probes * plan.probe_rate,
                   .skew = 0,
                   .guest_cap = plan.probe_rate,
                   .warmup = 0s,
                   .duration = plan.duration + 2 * kMargin,
                   .seed = load::Random::fresh_seed(),
                   .metered = false};
  load.payments.caller.http.tls = cluster.tls();
  const absl::Cleanup stop_probes = [&] {
    for (const std::string& name : load.existing) cluster.stop(name);
  };
  api::DeployRequest probe;
  probe.slip_burst = kProbesBurst;
  for (uint32_t number = 1; number <= plan.probes; ++number) {
    probe.name = fmt::format("deadline-{:06x}-{}", load.seed >> 40, number);
    TERCET_TRY(load::wait_until(real_now()));
    TERCET_TRY(cluster.deploy(probe, plan.payments_wasm));
    load.existing.push_back(probe.name);
  }

  auto loading = std::async(std::launch::async, [&] { return bench::run(cluster, load); });
  Result<Curve> curve = load::wait_until(real_now() + kMargin).and_then([&] {
    return watch(cluster, load.existing, plan);
  });
  TERCET_TRY(loading.get());
  return curve;
}

}  // namespace

Result<Curve> measure(const client::Cluster& cluster, const MeasurementPlan& plan) {
  const Result<api::ClusterView> status = cluster.status();
  TERCET_TRY(status);
  if (status->is_for_tenant()) return fail("only the cluster's operator may measure it");
  if (plan.probes > 0) return watch_probes(cluster, plan);

  std::vector<std::string> scheduled;
  for (const api::GuestView& guest : status->guests) {
    if (guest.leak_bound) scheduled.push_back(guest.name);
  }
  for (const std::string& name : plan.guests) {
    if (std::ranges::count(scheduled, name) == 0) {
      return fail("no guest named {} has a schedule: see `tercet status`", name);
    }
  }
  if (scheduled.empty()) return fail("no guest has a schedule: bring some with --probes N");
  return watch(cluster, plan.guests.empty() ? scheduled : plan.guests, plan);
}

}  // namespace tercet::deadline
