#include "lab/plan/plan.h"

#include "common/base/json.h"
#include "common/spec/replica_memory.h"
#include "lab/cli/commands.h"
#include "tools/command/common.h"
#include "tools/command/lab_commands.h"

namespace tercet::cli {
namespace {

void print(const plan::TenantFindings& found) {
  if (found.most_meeting + found.most_covered == 0) {
    fmt::print(
        "tenants     kept apart after each step: no two guests of one met, and none touched two "
        "hosts of another's guest\n");
    return;
  }
  fmt::print(
      "tenants     yielded for {} starts and {} replacements, {} replicas moved to put that "
      "right\n",
      found.yielding_starts, found.yielding_replacements, found.separations);
  fmt::print("            not apart for {} s in all, and at most {} s in a row\n",
             found.seconds_yielding, found.longest_yielding);
  fmt::print(
      "            guests that met one of their own tenant's: at most {}, {:.2f} on average\n",
      found.most_meeting, found.mean_meeting);
  fmt::print(
      "            guests with another tenant on two of their hosts: at most {}, {:.2f} on "
      "average\n",
      found.most_covered, found.mean_covered);
  fmt::print(
      "            at the end, a tenant touched two hosts of {:.2f}% of the others' guests\n",
      100 * found.cover);
}

void print(const plan::Scenario& scenario, const plan::Findings& found) {
  fmt::print(
      "guests      {} wanted, {} placed from empty, then at least {} and {:.1f} on average\n",
      scenario.guests, found.filled, found.fewest_guests, found.mean_guests);
  fmt::print("memory      {} MiB counted for each replica\n", scenario.demand.memory_mib);
  fmt::print("slots       {:.1f}% in use\n", 100 * found.utilisation);
  fmt::print("starts      {} made, {} refused, {} replicas moved to make room\n", found.starts,
             found.refusals, found.moves);
  if (found.refusals > 0) fmt::print("            last refused because {}\n", found.last_refusal);
  if (found.hosts_failed > 0) {
    fmt::print(
        "failures    {} hosts, {} replicas replaced in at most {} waves, {} guests left paused\n",
        found.hosts_failed, found.replacements, found.most_waves, found.most_paused);
  }
  fmt::print(
      "spare room  at the end, {:.0f}% of the hosts could be lost, one at a time, with no "
      "guest left paused\n",
      100 * found.survivable);
  fmt::print("            there is room to lose {}, or {}\n",
             counted(found.spare_machines, "machine", "machines"),
             counted(found.spare_zones, "zone", "zones"));
  if (found.guests_without_spare > 0 ||
      (scenario.zones >= kSeats + scenario.lose_zones && found.spare_zones == 0)) {
    fmt::print("            that is too little: a cluster would raise an alert\n");
  }
  if (scenario.zones > 1) {
    fmt::print("zones       at the end, {} guests had two seats in one\n",
               found.guests_sharing_a_zone);
  }
  fmt::print("decisions   p50 {:.1f} us, p99 {:.1f} us, longest {:.0f} us\n", found.decision_p50_us,
             found.decision_p99_us, found.decision_max_us);
  fmt::print("the rule    held after each of {} steps\n", found.steps_checked);
  if (scenario.tenants == 0) return;
  print(found.tenants);
  if (scenario.gateways > 0) {
    fmt::print(
        "gateways    at the end, {} guests shared both a host and a gateway with another tenant\n",
        found.tenants.sharing_a_gateway);
  }
}

}  // namespace

void add_plan(Command root) {
  Command command = kPlanCommand.add_to(root);
  auto& scenario = command.keep<plan::Scenario>();
  auto& guest = command.keep<GuestSpec>();
  auto& program_mib = command.keep<uint32_t>();
  program_mib = 1;
  auto& json = command.keep<bool>();
  command.option("--hosts", &scenario.hosts, "How many hosts").between(1, 100'000);
  command.option("--machines", &scenario.machines, "How many machines they are on; 0 for one each");
  command.option("--zones", &scenario.zones, "How many zones those are in").between(1, 100);
  command.option("--gateways", &scenario.gateways, "How many gateways; 0 to leave them out")
      .between(0, 10'000);
  command.option("--slots", &scenario.capacity.slots, "Replicas a host can take").between(1, 1000);
  command.option("--host-memory-mib", &scenario.capacity.memory_mib, "A host's budget; 0 for none");
  command.option("--host-mips", &scenario.capacity.mips, "A host's budget; 0 for none");
  command.option("--guests", &scenario.guests, "How many guests are wanted at all times");
  command.option("--tenants", &scenario.tenants, "How many tenants they belong to; 0 for none")
      .between(0, 1'000'000);
  command.option("--tenant-limit", &scenario.tenant_limit,
                 "The most guests that one tenant has, if that is more than an equal share");
  command.option("--memory-mib", &guest.memory_mib, "Each guest's memory limit");
  command.option("--data-mib", &guest.data_mib, "Each guest's quota of files");
  command.option("--key-limit", &guest.key_limit, "How many idempotency keys keep their replies");
  command.option("--key-history", &guest.key_history,
                 "Room reserved for older keys. From the default up, it grows to 100 million");
  command.option("--program-mib", &program_mib, "What its module takes once it is translated");
  command.option("--mips", &scenario.demand.mips, "Each guest's million instructions a second");
  command.option("--duration", &scenario.duration, "How long to run, on paper");
  command.option("--churn", &scenario.churn, "Guests that stop, and start, each minute")
      .between(0, 1e6);
  command.option("--failures-per-hour", &scenario.failures_per_hour, "Hosts that fail for a while")
      .between(0, 1e6);
  command.option("--outage", &scenario.outage, "How long such a host is away");
  command.option("--lose", &scenario.lose, "Hosts lost at once and for good, halfway through");
  command.option("--lose-machines", &scenario.lose_machines, "Likewise, whole machines");
  command.option("--lose-zones", &scenario.lose_zones, "Likewise, whole zones");
  command.option("--seed", &scenario.seed, "The same seed gives the same run");
  add_json_flag(command, json);

  command.action([&]() -> Result<> {
    guest.program_size = uint64_t{program_mib} << 20;
    scenario.demand.memory_mib = ReplicaMemory(guest).total_mib();
    const Result<plan::Findings> findings = plan::run(scenario);
    TERCET_TRY(findings);
    json ? print_json(*findings) : print(scenario, *findings);
    return {};
  });
}

}  // namespace tercet::cli
