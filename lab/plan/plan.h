// Capacity planning: the real placement code, run on paper through churn and failures.
#pragma once

#include <cstdint>
#include <string>

#include "common/base/fields.h"
#include "common/base/result.h"
#include "common/base/time.h"
#include "common/spec/spec.h"
#include "controller/placement/fleet.h"

namespace tercet::plan {

struct Scenario {
  uint32_t hosts = 600;
  uint32_t machines = 0;  // Zero for one a host.
  uint32_t zones = 1;     // The machines are dealt out to these in turn.
  uint32_t gateways = 0;  // Zero to leave them out.
  placement::Capacity capacity{.slots = 12};
  placement::Demand demand{.memory_mib = 128, .mips = kMipsPerCore};
  uint32_t guests = 2000;  // As many as this are wanted at all times.
  // Each start is for a tenant drawn at random from those that have fewer guests than the limit.
  uint32_t tenants = 0;       // Zero if all guests are the operator's.
  uint32_t tenant_limit = 0;  // Zero for an equal share.

  Duration duration = 1h;
  double churn = 200;  // Guests that stop each minute, at random. Others start in their place.
  double failures_per_hour = 0;  // Of single hosts, each back after `outage`.
  Duration outage = 10min;
  uint32_t lose = 0;           // Hosts that are lost at once and for good, halfway through.
  uint32_t lose_machines = 0;  // Likewise.
  uint32_t lose_zones = 0;
  uint64_t seed = 1;
};

// Where the rules that keep tenants apart had to yield.
struct TenantFindings {
  // The choices that added to the meetings and covers below.
  uint64_t yielding_starts = 0;
  uint64_t yielding_replacements = 0;
  uint64_t separations = 0;  // Replicas moved to put that right.
  // Guests that meet another of their tenant's, and guests of whose hosts another tenant touches
  // two: the most after any step, and the mean over the seconds.
  uint64_t most_meeting = 0;
  uint64_t most_covered = 0;
  double mean_meeting = 0;
  double mean_covered = 0;
  uint64_t seconds_yielding = 0;  // That ended with any such guest.
  uint64_t longest_yielding = 0;  // Of those, the most in a row.
  double cover =
      0;  // At the end: the share of the others' guests that a tenant covers, on average.
  // At the end: the guests that share both a host and a gateway with another tenant's.
  uint64_t sharing_a_gateway = 0;

  TERCET_FIELDS(yielding_starts, yielding_replacements, separations, most_meeting, most_covered,
                mean_meeting, mean_covered, seconds_yielding, longest_yielding, cover,
                sharing_a_gateway)
};

struct Findings {
  uint64_t filled = 0;  // Guests placed on the empty cluster.
  // Counted each second, after that second's starts.
  uint64_t fewest_guests = 0;
  double mean_guests = 0;
  double utilisation = 0;  // The mean share of all slots in use.

  uint64_t starts = 0;
  uint64_t refusals = 0;  // At most one a second: after it, the other starts wait.
  std::string last_refusal;
  uint64_t moves = 0;  // Replicas moved to make room.

  uint64_t hosts_failed = 0;
  uint64_t replacements = 0;
  uint64_t most_waves = 0;   // Rounds of parallel rebuilds that one failure needed.
  uint64_t most_paused = 0;  // Guests for which no host could be found.
  // At the end: the share of hosts, of at most 100 tried, whose loss would leave no guest paused.
  double survivable = 0;
  // At the end, as a cluster's status would give them: see placement::SpareRoom.
  uint32_t spare_machines = 0;
  uint32_t spare_zones = 0;
  uint32_t guests_without_spare = 0;
  uint64_t guests_sharing_a_zone = 0;

  TenantFindings tenants;

  uint64_t steps_checked = 0;
  double decision_p50_us = 0;
  double decision_p99_us = 0;
  double decision_max_us = 0;

  TERCET_FIELDS(filled, fewest_guests, mean_guests, utilisation, starts, refusals, last_refusal,
                moves, hosts_failed, replacements, most_waves, most_paused, survivable,
                spare_machines, spare_zones, guests_without_spare, guests_sharing_a_zone, tenants,
                steps_checked, decision_p50_us, decision_p99_us, decision_max_us)
};

// Fails if the rule was broken at any step.
Result<Findings> run(const Scenario& scenario);

}  // namespace tercet::plan
