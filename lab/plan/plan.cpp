#include "lab/plan/plan.h"

#include <algorithm>
#include <map>
#include <random>

#include "lab/plan/paper_cluster.h"

#include "common/base/replication.h"
#include "controller/placement/spare_room.h"

namespace tercet::plan {
namespace {

using placement::Place;

constexpr size_t kHostsSurveyed = 100;

class PlanRun {
 public:
  explicit PlanRun(const Scenario& scenario)
      : scenario_(scenario),
        random_(scenario.seed),
        cluster_(scenario.hosts, scenario.machines ? scenario.machines : scenario.hosts,
                 scenario.gateways, scenario.capacity, scenario.demand, scenario.zones),
        guests_by_tenant_(scenario.tenants + 1) {}

  Result<Findings> play() {
    fill();
    findings_.filled = findings_.fewest_guests = cluster_.guests();
    const int64_t seconds = scenario_.duration / 1s;
    double guest_seconds = cluster_.guests();
    for (int64_t second = 1; second <= seconds; ++second) {
      cluster_.separate();
      if (second == (seconds + 1) / 2) lose_machines_and_zones();
      fail_and_repair(second, second == (seconds + 1) / 2 ? scenario_.lose : 0);
      for (size_t stops = draw(scenario_.churn / 60); stops > 0 && cluster_.guests() > 0; --stops) {
        --guests_by_tenant_[cluster_.stop(random_())];
      }
      fill();
      findings_.fewest_guests = std::min<uint64_t>(findings_.fewest_guests, cluster_.guests());
      guest_seconds += cluster_.guests();
      count_yields(seconds);
    }
    if (const auto& violation = cluster_.tally().violation) {
      return fail("the placement rule was broken: {}", violation->message);
    }
    findings_.mean_guests = guest_seconds / (seconds + 1);
    return sum_up();
  }

 private:
  size_t draw(double mean) {
    return mean > 0 ? std::poisson_distribution<size_t>(mean)(random_) : 0;
  }

  uint32_t draw_tenant() {
    if (scenario_.tenants == 0) return 0;
    const uint32_t share = (scenario_.guests + scenario_.tenants - 1) / scenario_.tenants;
    while (true) {
      const uint32_t tenant = 1 + random_() % scenario_.tenants;
      if (guests_by_tenant_[tenant] < std::max(share, scenario_.tenant_limit)) return tenant;
    }
  }

  void count_yields(int64_t seconds) {
    TenantFindings& found = findings_.tenants;
    const TenantReferee& referee = cluster_.tenant_referee();
    found.mean_meeting += static_cast<double>(referee.meeting().size()) / seconds;
    found.mean_covered += static_cast<double>(referee.covered().size()) / seconds;
    yielding_for_ = referee.faults() > 0 ? yielding_for_ + 1 : 0;
    found.seconds_yielding += yielding_for_ > 0;
    found.longest_yielding = std::max(found.longest_yielding, yielding_for_);
  }

  void fill() {
    while (cluster_.guests() < scenario_.guests) {
      const uint32_t tenant = draw_tenant();
      if (const Result<> started = cluster_.start(tenant, times_); !started) {
        ++findings_.refusals;
        findings_.last_refusal = started.error().message;
        return;
      }
      ++findings_.starts;
      ++guests_by_tenant_[tenant];
    }
  }

  void take_down(int64_t until) {
    if (back_at_.size() == scenario_.hosts) return;
    Place host = random_() % scenario_.hosts;
    while (!back_at_.emplace(host, until).second) host = random_() % scenario_.hosts;
    cluster_.set_up(host, false);
    ++findings_.hosts_failed;
  }

  void lose_machines_and_zones() {
    for (Place host = 0; host < scenario_.hosts; ++host) {
      const uint32_t machine = scenario_.machines ? host % scenario_.machines : host;
      if (machine >= scenario_.lose_machines && machine % scenario_.zones >= scenario_.lose_zones)
        continue;
      findings_.hosts_failed += back_at_.insert_or_assign(host, INT64_MAX).second;
      cluster_.set_up(host, false);
    }
  }

  void fail_and_repair(int64_t second, size_t lost_for_good) {
    std::erase_if(back_at_, [&](const auto& entry) {
      if (entry.second <= second) cluster_.set_up(entry.first, true);
      return entry.second <= second;
    });
    for (; lost_for_good > 0; --lost_for_good) take_down(INT64_MAX);
    for (size_t failures = draw(scenario_.failures_per_hour / 3600); failures > 0; --failures) {
      take_down(second + scenario_.outage / 1s);
    }
    findings_.most_waves = std::max<uint64_t>(findings_.most_waves, cluster_.repair(times_));
    findings_.most_paused = std::max<uint64_t>(findings_.most_paused, cluster_.paused());
  }

  double survey() const {
    const size_t tried = std::min<size_t>(kHostsSurveyed, scenario_.hosts);
    size_t survived = 0;
    for (size_t at = 0; at < tried; ++at) {
      PaperCluster trial = cluster_;
      std::vector<Duration> ignored;
      trial.set_up(at * scenario_.hosts / tried, false);
      trial.repair(ignored);
      survived += trial.paused() == 0;
    }
    return static_cast<double>(survived) / tried;
  }

  void sum_up_tenants() {
    TenantFindings& found = findings_.tenants;
    const PaperCluster::Tally& tally = cluster_.tally();
    found.yielding_starts = tally.yielding_starts;
    found.yielding_replacements = tally.yielding_replacements;
    found.separations = tally.separations;
    found.most_meeting = tally.most_meeting;
    found.most_covered = tally.most_covered;
    found.sharing_a_gateway = cluster_.tenant_referee().count_sharing_a_gateway();
    found.cover = cluster_.tenant_referee().mean_cover(scenario_.tenants);
  }

  Findings sum_up() {
    sum_up_tenants();
    findings_.utilisation =
        kSeats * findings_.mean_guests / scenario_.hosts / scenario_.capacity.slots;
    findings_.moves = cluster_.tally().moves;
    findings_.replacements = cluster_.tally().replacements;
    findings_.steps_checked = cluster_.tally().steps;
    findings_.survivable = survey();
    const placement::SpareRoom spare = measure_spare_room(cluster_.fleet());
    findings_.spare_machines = spare.machines;
    findings_.spare_zones = spare.zones;
    findings_.guests_without_spare = spare.guests_without_spare;
    findings_.guests_sharing_a_zone = cluster_.referee().count_sharing_a_zone();
    std::ranges::sort(times_);
    const auto microseconds = [&](double quantile) {
      return times_.empty() ? 0 : times_[quantile * (times_.size() - 1)].count() / 1e3;
    };
    findings_.decision_p50_us = microseconds(0.5);
    findings_.decision_p99_us = microseconds(0.99);
    findings_.decision_max_us = microseconds(1);
    return findings_;
  }

  const Scenario& scenario_;
  std::mt19937_64 random_;
  PaperCluster cluster_;
  std::vector<uint32_t> guests_by_tenant_;
  uint64_t yielding_for_ = 0;         // Seconds.
  std::map<Place, int64_t> back_at_;  // Of the hosts that are down.
  std::vector<Duration> times_;
  Findings findings_;
};

}  // namespace

Result<Findings> run(const Scenario& scenario) { return PlanRun(scenario).play(); }

}  // namespace tercet::plan
