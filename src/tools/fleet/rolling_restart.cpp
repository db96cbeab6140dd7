#include "tools/fleet/rolling_restart.h"

#include <absl/strings/str_replace.h>

#include <algorithm>
#include <cstdlib>
#include <map>
#include <set>
#include <thread>

#include "cluster/records/records.h"
#include "common/base/clock.h"
#include "tools/fleet/archiver_advice.h"
#include "tools/fleet/draining.h"
#include "tools/fleet/status_summary.h"

namespace tercet::fleet {
namespace {

// Only its upgrade ends the wait of an archiver whose peer has a later release.
bool can_be_refilled(const api::ArchiverView& archiver, const api::ClusterView& status) {
  return std::ranges::none_of(status.archivers, [&](const api::ArchiverView& peer) {
    return peer.set == archiver.set && peer.newest_format > archiver.newest_format;
  });
}

// Fails, with the reason, unless the cluster could lose any one machine.
Result<> check_whole(const client::Cluster& cluster) {
  const Result<api::ClusterView> status = cluster.status();
  TERCET_TRY(status);
  for (const api::NodeView& node : all_nodes(*status)) {
    if (node.state == "down") return fail("{} is down: start it, or `tercet forget` it", node.id);
  }
  for (const api::GuestView& guest : status->guests) {
    if (guest.state == "starting" || guest.state == "halted") continue;
    if (guest.state != "serving") return fail("{} is {}", guest.name, guest.state);
    for (const api::ReplicaView& replica : guest.replicas) {
      if (replica.learner || replica.state == "voting" || replica.state == "slow") continue;
      return fail("{}'s replica on {} is {}", guest.name, replica.host, replica.state);
    }
    if (guest.archive.behind.empty()) continue;
    return fail("the archiver {} is behind {}", guest.archive.behind.front(), guest.name);
  }
  for (const api::ArchiverView& archiver : status->archivers) {
    if (!archiver.counts) return fail("{}", advise_on_restarted(*status, archiver));
    if (archiver.refilling && can_be_refilled(archiver, *status))
      return fail("the archiver {} has yet to fetch its set's stopped guests", archiver.id);
  }
  const auto faults = find_etcd_faults(cluster);
  TERCET_TRY(faults);
  if (!faults->empty()) return fail("{}", faults->front());
  return {};
}

class MachineRestart {
 public:
  MachineRestart(const client::Cluster& cluster, const RollPlan& plan, std::string machine)
      : cluster_(cluster), plan_(plan), machine_(std::move(machine)) {}

  Result<> run() {
    TERCET_TRY(await_whole());
    TERCET_TRY(find_nodes());
    const Result<> outcome = drain_and_restart();
    if (outcome || to_drain_.empty()) return outcome.and_then([this] { return await_whole(); });
    return fail("{}. Its hosts take no replicas until `tercet drain --machine {} --undo`",
                outcome.error().message, machine_);
  }

 private:
  using Incarnations = std::map<std::string, uint64_t>;

  Result<> await(const std::function<Result<>()>& check) const {
    for (const RealTime deadline = real_now() + plan_.patience;;) {
      Result<> outcome = check();
      if (outcome || real_now() >= deadline) return outcome;
      std::this_thread::sleep_for(200ms);
    }
  }

  Result<> await_whole() const {
    return await([this] { return check_whole(cluster_); });
  }

  // A host that the operator has drained is to stay so.
  Result<> find_nodes() {
    Result<api::ClusterView> status = cluster_.status();
    TERCET_TRY(status);
    own_ = std::move(*status);
    const auto is_elsewhere = [&](const api::NodeView& node) { return node.machine != machine_; };
    std::erase_if(own_.hosts, is_elsewhere);
    std::erase_if(own_.gateways, is_elsewhere);
    std::erase_if(own_.controllers, is_elsewhere);
    std::erase_if(own_.archivers, is_elsewhere);
    if (plan_.skip_drain) return {};
    for (const api::HostView& host : own_.hosts) {
      to_empty_.push_back(host.id);
      if (host.state == "up" || host.drained_by_roll) to_drain_.push_back(host.id);
    }
    return {};
  }

  Result<Incarnations> incarnations() const {
    const auto counters = cluster_.counters(own_);
    TERCET_TRY(counters);
    Incarnations found;
    for (const api::NodeCounters& node : *counters) found[node.id] = node.incarnation;
    for (const api::NodeView& node : all_nodes(own_)) {
      if (!found.contains(node.id)) return fail("{} does not answer", node.id);
    }
    return found;
  }

  Result<> check_restarted(const Incarnations& before) const {
    const Result<Incarnations> now = incarnations();
    TERCET_TRY(now);
    const std::vector<api::NodeView> nodes = all_nodes(own_);
    const std::vector<client::Readiness> health = cluster_.health(nodes);
    for (size_t at = 0; at < nodes.size(); ++at) {
      const std::string& id = nodes[at].id;
      if (now->at(id) == before.at(id)) return fail("the command did not restart {}", id);
      if (health[at] != client::Readiness::kReady) return fail("{} is not ready", id);
    }
    return {};
  }

  Result<> drain_and_restart() const {
    if (!to_empty_.empty()) plan_.on_progress(fmt::format("Draining {}.", machine_));
    for (const std::string& host : to_drain_)
      TERCET_TRY(cluster_.call(api::verbs::kDrainForRoll, host));
    TERCET_TRY(await_drained(cluster_, to_empty_, plan_.patience));
    TERCET_TRY(await_whole());
    const Result<Incarnations> before = incarnations();
    TERCET_TRY(before);
    plan_.on_progress(fmt::format("Restarting {}.", machine_));
    const std::string command = absl::StrReplaceAll(plan_.command, {{"{machine}", machine_}});
    if (std::system(command.c_str()) != 0) return fail("`{}` failed", command);
    TERCET_TRY(await([&] { return check_restarted(*before); }));
    return await([this] { return undo_drains(); });
  }

  // The operator may have drained a host meanwhile. The leader checks that too, unless it is of the
  // last release, which would refuse the query.
  Result<> undo_drains() const {
    const Result<api::ClusterView> status = cluster_.status();
    TERCET_TRY(status);
    api::ApiVerb<api::NoBody> undrain = api::verbs::kUndrain;
    const std::string pattern = fmt::format("{}{}", undrain.pattern, api::verbs::kOnlyRolls);
    const auto is_old_leader = [](const api::ControllerView& controller) {
      return controller.leader && controller.newest_format < number_of(Format::kSixth);
    };
    if (std::ranges::none_of(status->controllers, is_old_leader)) undrain.pattern = pattern.c_str();
    for (const api::HostView& host : status->hosts) {
      if (host.drained_by_roll && std::ranges::count(to_drain_, host.id) > 0)
        TERCET_TRY(cluster_.call(undrain, host.id));
    }
    return {};
  }

  const client::Cluster& cluster_;
  const RollPlan& plan_;
  const std::string machine_;
  api::ClusterView own_;  // With only this machine's nodes.
  std::vector<std::string> to_empty_;
  std::vector<std::string> to_drain_;
};

}  // namespace

Result<size_t> roll(const client::Cluster& cluster, const RollPlan& plan) {
  const Result<api::ClusterView> status = cluster.status();
  TERCET_TRY(status);
  TERCET_TRY(plan.selection.check(*status));
  std::set<std::pair<std::string, std::string>> zones_and_machines;
  for (const api::NodeView& node : all_nodes(*status)) {
    if (!plan.selection.is_empty() && !plan.selection.has(node)) continue;
    // It goes into a shell's command, and a node without credentials chooses it.
    TERCET_TRY(cluster::check_name("machine", node.machine));
    zones_and_machines.emplace(node.zone, node.machine);
  }
  if (zones_and_machines.size() > 1 && plan.command.find("{machine}") == std::string::npos) {
    return fail("the command needs {{machine}}, which stands for each machine's name");
  }
  // Guests with calls wait for a gateway of the newest release, so those stay up the longest.
  uint8_t newest = 0;
  for (const api::GatewayView& gateway : status->gateways)
    newest = std::max(newest, gateway.newest_format);
  std::vector in_order(zones_and_machines.begin(), zones_and_machines.end());
  const auto is_old = [&](const api::GatewayView& gateway) {
    return gateway.newest_format < newest;
  };
  if (std::ranges::any_of(status->gateways, is_old)) {
    std::ranges::stable_partition(in_order, [&](const auto& place) {
      return std::ranges::none_of(status->gateways, [&](const api::GatewayView& gateway) {
        return gateway.machine == place.second && !is_old(gateway);
      });
    });
  }
  // But a controller of an older release must be gone before it can be left to lead.
  uint8_t of_controllers = 0;
  for (const api::ControllerView& controller : status->controllers)
    of_controllers = std::max(of_controllers, controller.newest_format);
  std::ranges::stable_partition(in_order, [&](const auto& place) {
    return std::ranges::any_of(status->controllers, [&](const api::ControllerView& controller) {
      return controller.machine == place.second && controller.newest_format < of_controllers;
    });
  });
  for (const auto& [zone, machine] : in_order) {
    const Result<> outcome = MachineRestart(cluster, plan, machine).run();
    if (!outcome) return fail("stopped at {}: {}", machine, outcome.error().message);
  }
  return zones_and_machines.size();
}

}  // namespace tercet::fleet
