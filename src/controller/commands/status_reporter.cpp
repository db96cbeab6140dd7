#include "controller/commands/status_reporter.h"

#include <algorithm>

#include "cluster/membership/site_id.h"
#include "cluster/records/keys.h"
#include "controller/policy/gateway_policy.h"
#include "controller/policy/standby_policy.h"

namespace tercet::controller {
namespace {

using namespace cluster;

void sort_by_name(std::vector<GuestStatus>& guests) {
  std::ranges::sort(guests, {},
                    [](const GuestStatus& guest) -> const std::string& { return guest.spec.name; });
}

GuestStatus describe_quarantined(const QuarantinedGuest& guest) {
  return {.spec = guest.spec,
          .reason = is_quarantined(guest.spec.name).value().message,
          .is_quarantined = true};
}

}  // namespace

GuestStatus StatusReporter::describe(const Guest& guest) const {
  GuestStatus status = describe_without_yields(guest);
  status.yields = yields_of(state_.fleet(), guest.id());
  return status;
}

GuestStatus StatusReporter::describe_without_yields(const Guest& guest) const {
  const Assignment& assignment = guest.assignment();
  GuestStatus status{.spec = guest.record.spec, .assignment = assignment};
  const auto gateway = state_.gateways().find(assignment.gateway);
  if (gateway != state_.gateways().end()) {
    status.gateway_url = gateway->second.url;
    status.gateway_admin = {gateway->second.id, gateway->second.admin};
    status.displaced = !guest.tenant().empty() && gateway->second.tenant.empty() &&
                       std::ranges::any_of(state_.gateways(), [&](const auto& entry) {
                         return entry.second.tenant == guest.tenant();
                       });
  }

  GuestReport report{.reason = fmt::format("waiting to hear from gateway {}", assignment.gateway)};
  if (guest.is_being_stopped) {
    report.reason = "it is being stopped";
  } else if (health_.is_orphan(guest)) {
    const Outcome<> hands_over = replicator_.check_hands_over();
    report.reason =
        hands_over ? fmt::format("gateway {} is down: start it, or another", assignment.gateway)
                   : hands_over.error().message;
  } else if (guest.report) {
    report = *guest.report;
    if (assignment.is_in_one_zone && report.state == GuestState::kServing) {
      report.state = GuestState::kPaused;
      report.reason = "all its seats are in one zone, so requests wait until one has moved";
    }
  } else if (!assignment.fresh && state_.without_env_keys().contains(guest.id())) {
    report.reason += fmt::format(
        ", which needs the key of its environment from one of its hosts. If all their disks are "
        "lost, run `tercet restore {} --from-archive --replace --force`",
        guest.name());
  }
  status.state = report.state;
  status.reason = report.reason;
  status.halt_reason = guest.halt_reason;
  if (const std::string obstacle = seats_.obstacle(guest); !obstacle.empty()) {
    status.reason += (status.reason.empty() ? "" : "; ") + obstacle;
  }
  if (chain_.stalled() &&
      (status.state == GuestState::kPaused || status.state == GuestState::kRecovering)) {
    status.reason += fmt::format("{}etcd takes no write{}, so nothing is repaired",
                                 status.reason.empty() ? "" : "; ", chain_.why_not());
  }
  status.suspended = guest.record.suspended;
  if (guest.record.suspended) status.reason = kept_.explain_suspension(guest);
  status.format = report.format;
  status.key_fill_percent = report.key_fill_percent.value;
  status.keys_went_to_disk = guest.record.keys_went_to_disk;
  status.crashes = report.crashes.value;
  status.data_fill = report.data_fill.value;
  status.wait = report.wait.value;
  status.dropped = report.dropped.value;
  status.archive = report.archive.value;
  status.counters = report.counters;
  status.leak = report.leak.value;
  status.counters.rebuilds = guest.record.rebuilds;
  if (guest.ladder && status.spec.timing.is_scheduled()) {
    status.counters.slips = guest.ladder->slips;
    status.slip_debt = std::max(0ns, guest.ladder->paid_at - context_.loop.now());
    status.deadline = report.deadline == 0ns ? status.spec.timing.deadline : report.deadline;
    status.deadline_needed = report.deadline_needed;
    status.rung = report.rung;
    status.slowdown = report.slowdown;
    status.slowed = context_.loop.now() < guest.ladder->slowed_until;
  }
  status.needs_standby = needs_four_replicas(guest) && !assignment.has_four_seats();
  status.lacks_standby_host =
      status.needs_standby && !assignment.extra() && !can_replace(state_.fleet(), {guest.id()});
  status.standby = guest.standby.state;
  status.reserve = guest.reserve.state;
  status.snapshot_mib = report.snapshot_mib;
  for (const Member& member : assignment.members()) {
    if (assignment.standby && member == assignment.standby->member) continue;
    if (assignment.reserve && member == assignment.reserve->member) continue;
    if (member.is_vacated() || guest.has_forgotten(member.host)) continue;
    const auto replica = std::ranges::find(report.replicas, member.host, &ReplicaReport::host);
    status.replicas.push_back(replica == report.replicas.end() ? ReplicaReport{member.host}
                                                               : *replica);
    const auto host = state_.hosts().find(member.host);
    if (host != state_.hosts().end() && status.replicas.back().state == ReplicaState::kVoting) {
      status.voter_admins.push_back({host->second.id, host->second.admin});
    }
  }
  return status;
}

Outcome<GuestStatus> StatusReporter::guest_status(const std::string& name) const {
  if (const Guest* guest = state_.find(name)) return describe(*guest);
  const auto quarantined = state_.quarantined().find(name);
  if (quarantined != state_.quarantined().end()) return describe_quarantined(quarantined->second);
  return no_such_guest(name);
}

Status StatusReporter::status_of(const Tenant& tenant) const {
  Status status{.site = cluster::site_id(mirror_)};
  for (const Guest* guest : state_.list_guests_of(tenant))
    status.guests.push_back(describe(*guest));
  for (const auto& [name, guest] : state_.quarantined()) {
    if (guest.spec.tenant == tenant) status.guests.push_back(describe_quarantined(guest));
  }
  sort_by_name(status.guests);
  return status;
}

bool StatusReporter::is_up(Role role, const std::string& id) const {
  return detector_.status_of(role, id).liveness == Liveness::kUp;
}

StatusSnapshot StatusReporter::snapshot(const ControllerRecord& self) const {
  Status status = status_of_nodes(self);
  status.quotas = shares_.status();
  status.site = cluster::site_id(mirror_);
  status.etcd_silence = chain_.silence();
  status.format = state_.format();
  status.damaged_records = damaged_.all();
  status.guests.reserve(state_.guests().size());
  for (const auto& [name, id] : state_.names())
    status.guests.push_back(describe_without_yields(*state_.find(id)));
  for (const auto& [name, guest] : state_.quarantined()) {
    status.guests.push_back(describe_quarantined(guest));
    status.damaged_records.push_back(
        {keys::kGuests + name, guest.damage, fmt::format("run `tercet rebuild {}`", name)});
  }
  if (!state_.quarantined().empty()) sort_by_name(status.guests);
  return {std::move(status), state_.fleet()};
}

Status StatusReporter::status_of_nodes(const ControllerRecord& self) const {
  Status status = status_of_gateways(self);
  for (const auto& [id, record] : state_.hosts()) {
    const bool works = health_.is_up(id) && !health_.has_hung_disk(id);
    const size_t quarantined = std::ranges::count_if(
        state_.quarantined(),
        [&host = id](const auto& each) { return each.second.hosts.contains(host); });
    const size_t replicas = state_.guests_on(id).size() + quarantined;
    status.hosts.push_back({record, works, state_.is_draining(id), static_cast<uint32_t>(replicas),
                            kept_.on(id), state_.is_drained_by_roll(id)});
  }
  return status;
}

Status StatusReporter::status_of_gateways(const ControllerRecord& self) const {
  Status status;
  for (const auto& [id, record] : state_.gateways()) {
    const auto owned = static_cast<uint32_t>(state_.observe(health_).load_of(id).guests);
    status.gateways.push_back({record, is_up(Role::kGateway, id.value), owned});
  }
  // Not from the mirror, which may not yet show the record that its election wrote.
  status.controllers.push_back({self, true, true});
  for (const Store::Item& item : mirror_.under(keys::kControllers)) {
    if (const auto record = context_.read<ControllerRecord>(item).if_sound();
        record && record->id != self.id) {
      status.controllers.push_back({*record, is_up(Role::kController, record->id), false});
    }
  }
  return status;
}

}  // namespace tercet::controller
