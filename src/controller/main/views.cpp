#include "controller/main/views.h"

#include "cluster/api/restore_text.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <map>

#include "cluster/api/names.h"
#include "cluster/api/tokens.h"
#include "cluster/api/views.h"
#include "common/base/format_rules.h"
#include "common/model/seat_change.h"

namespace tercet::controller {
namespace {

std::string name_of(ReplicaState state) {
  switch (state) {
    case ReplicaState::kVoting:
      return "voting";
    case ReplicaState::kSlow:
      return "slow";
    case ReplicaState::kCatchingUp:
      return "catching-up";
    case ReplicaState::kStandingBy:
      return "ready";
    case ReplicaState::kStalled:
      return "stalled";
    case ReplicaState::kDown:
      break;
  }
  return "down";
}

std::string describe_fourth_replica(const GuestStatus& guest) {
  const auto is_admitted = [](ReplicaState state) {
    return state == ReplicaState::kVoting || state == ReplicaState::kSlow;
  };
  if (const std::optional<HostId> fourth = fourth_seat(guest.assignment)) {
    const auto replica = std::ranges::find(guest.replicas, *fourth, &ReplicaReport::host);
    if (replica == guest.replicas.end()) return name_of(ReplicaState::kDown);
    return is_admitted(replica->state) ? "ready" : name_of(replica->state);
  }
  if (guest.assignment.standby)
    return name_of(is_admitted(guest.standby) ? ReplicaState::kCatchingUp : guest.standby);
  return guest.lacks_standby_host ? "no-host" : guest.needs_standby ? "awaited" : "unneeded";
}

api::NodeView view_node(const cluster::NodeRecord& record, bool up) {
  return {record.id,    record.machine,        record.pid,  up ? "up" : "down",
          record.admin, record.formats.newest, record.zone, record.release};
}

std::vector<std::string> names_of(const std::vector<HostId>& hosts) {
  std::vector<std::string> names;
  names.reserve(hosts.size());
  for (const HostId& host : hosts) names.push_back(host.value);
  return names;
}

template <class T>
auto view_all(const std::vector<T>& items) {
  std::vector<decltype(view(items.front()))> views;
  for (const T& item : items) views.push_back(view(item));
  return views;
}

// So that h2 comes before h10.
template <class View>
std::vector<View> in_natural_order(std::vector<View> nodes) {
  std::ranges::sort(nodes, {}, [](const View& node) {
    return std::pair(node.id.size(), std::string_view(node.id));
  });
  return nodes;
}

void show_slips(const GuestStatus& guest, api::GuestView& view) {
  const Timing& timing = guest.spec.timing;
  view.suspended = guest.suspended;
  if (!timing.is_scheduled()) return;
  view.slips = guest.counters.slips;
  for (size_t kind = 0; kind < std::min(kSlipKinds, guest.counters.slips_by_kind.size()); ++kind) {
    const uint64_t slips = guest.counters.slips_by_kind[kind];
    if (slips > 0) view.slips_by_kind.push_back({std::string(kSlipTypes.at(kind).name), slips});
  }
  view.slips_left = slips_left(timing, guest.slip_debt);
  view.slip_budget = timing.slip_burst;
  view.rung = guest.rung;
  view.slowdown = guest.slowdown;
  view.deadline_ms = to_milliseconds(guest.deadline);
  view.deadline_needed_ms = to_milliseconds(guest.deadline_needed);
  view.debt_s = to_seconds(guest.slip_debt);
  view.one_host_bits = guest.leak.bits();
  view.bits_owed = guest.leak.bits_owed();
  view.least_rung = guest.leak.rung;
  view.leak_bound = leak_bound();
}

void add_shares(api::QuotaView& quota, const Timing& timing, uint32_t shares) {
  quota.shares += shares;
  if (!timing.is_scheduled()) quota.leak_bound.reset();
  if (!quota.leak_bound) return;
  const LeakBound each = leak_bound();
  quota.leak_bound->burst_bits += shares * each.burst_bits;
  quota.leak_bound->bits_per_second += shares * each.bits_per_second;
}

std::vector<api::QuotaView> view_quotas(const Status& status, const Timing& usual) {
  std::map<std::string, api::QuotaView> by_tenant;
  for (const QuotaStatus& quota : status.quotas) {
    api::QuotaView& view =
        by_tenant[quota.tenant] = {.tenant = quota.tenant,
                                   .max_guests = quota.max_guests,
                                   .free_shares_in_debt = quota.free_shares_in_debt,
                                   .leak_bound = LeakBound{}};
    add_shares(view, usual, quota.free_shares);
  }
  for (const GuestStatus& guest : status.guests) {
    const auto quota = by_tenant.find(guest.spec.tenant);
    if (quota == by_tenant.end()) continue;
    ++quota->second.guests;
    add_shares(quota->second, guest.spec.timing, 1);
  }
  std::vector<api::QuotaView> views;
  views.reserve(by_tenant.size());
  for (auto& [tenant, quota] : by_tenant) views.push_back(std::move(quota));
  return views;
}

}  // namespace

api::HostView view(const HostStatus& host) {
  api::HostView status{view_node(host.record, host.up), host.record.address, host.record.data_dir,
                       host.record.slots, host.replicas};
  for (const KeptReplica& kept : host.kept) status.kept.push_back({kept.guest.value, kept.name});
  status.drained_by_roll = host.drained_by_roll;
  if (host.up && host.draining) status.state = host.replicas == 0 ? "drained" : "draining";
  return status;
}

api::GatewayView view(const GatewayStatus& gateway) {
  return {view_node(gateway.record, gateway.up), gateway.record.url, gateway.guests,
          gateway.record.tenant};
}

const char* name_of(ArchiveWaitCause cause) {
  constexpr std::array kNames = {"", "no_quorum", "seats_behind", "unknown_guest", "lag"};
  return size_t(cause) < kNames.size() ? kNames[size_t(cause)] : "";
}

api::ArchiverView view(const ArchiverStatus& archiver) {
  return {view_node(archiver.record, archiver.up),
          archiver.record.set,
          archiver.record.tenant,
          archiver.guests,
          archiver.bytes,
          archiver.is_refilling,
          archiver.record.set_size,
          archiver.counts,
          archiver.unheard};
}

api::ControllerView view(const ControllerStatus& controller) {
  return {view_node(controller.record, controller.up), controller.leader};
}

std::string describe(const std::string& name, const RestoredFrom& from) {
  return api::describe_origin(name, from.started, from.as_of) +
         (from.may_lack_replies ? ". Replies that it gave after that moment may be missing" : "");
}

api::TenantGuestView tenant_view(const GuestStatus& guest, const OpenDeployments& unanswered) {
  const GuestSpec& spec = guest.spec;
  const bool starting = guest.assignment.fresh || is_among(unanswered, spec);
  const bool halted = !starting && !guest.halt_reason.empty();
  std::vector<api::SecretView> secrets;
  for (const GuestSecret& secret : spec.secrets.value) {
    secrets.push_back({secret.option(), secret.name});
    if (secret.expires) secrets.back().expires = to_seconds(secret.expires->time_since_epoch());
  }
  return {.name = spec.name,
          .tenant = spec.tenant,
          .url = fmt::format("{}/g/{}", guest.gateway_url, spec.name),
          .host_name = spec.host_name,
          .state = guest.is_quarantined ? "quarantined"
                                        : api::name_of(starting ? GuestState::kStarted
                                                       : halted ? GuestState::kHalted
                                                                : GuestState::kServing),
          .reason = guest.is_quarantined ? guest.reason
                    : halted             ? guest.halt_reason
                                         : "",
          .timing = std::string(api::kTimingRules[static_cast<size_t>(spec.timing.rule)]),
          .release = std::string(api::kReleaseRules[static_cast<size_t>(spec.timing.release)]),
          .module = spec.module,
          .revision = spec.revision,
          .upgrading = spec.upgrade.has_value(),
          .slowed = guest.slowed,
          .awaits_review =
              format_rules::has_archive(spec.format) && spec.archive.value.hold != Hold::kNone,
          .hold = api::kHolds.at(static_cast<size_t>(spec.archive.value.hold)),
          .secrets = std::move(secrets),
          .left_out = guest.left_out,
          .restored_from = guest.restored_from ? describe(spec.name, *guest.restored_from) : "",
          .instance = instance_of(spec),
          .feed = spec.calls.value.feed.value,
          .shard = spec.shard.value};
}

api::GuestView view(const GuestStatus& guest) {
  api::GuestView status{tenant_view(guest, {})};
  if (!guest.is_quarantined) status.state = api::name_of(guest.state);
  status.reason = guest.state == GuestState::kHalted ? guest.halt_reason : guest.reason;
  status.id = guest.spec.id.value;
  status.gateway = guest.assignment.gateway.value;
  status.displaced = guest.displaced;
  status.epoch = guest.assignment.epoch.value;
  const std::optional<HostId> fourth = fourth_seat(guest.assignment);
  status.seats = guest.assignment.seats.size();
  for (const ReplicaReport& replica : guest.replicas) {
    if (replica.host == fourth) continue;
    const bool learner =
        guest.assignment.learner && guest.assignment.learner->member.host == replica.host;
    status.replicas.push_back({replica.host.value, name_of(replica.state),
                               to_milliseconds(replica.lag), learner, learner, replica.late});
  }
  if (guest.assignment.standby) status.standby = guest.assignment.standby->member.host.value;
  if (fourth) status.standby = fourth->value;
  status.standby_state = describe_fourth_replica(guest);
  if (guest.assignment.reserve) {
    status.reserve = guest.assignment.reserve->member.host.value;
    status.reserve_state = name_of(guest.reserve);
  }
  status.snapshot_mib = guest.snapshot_mib;
  const GuestCounters& counters = guest.counters;
  status.requests = counters.requests;
  status.replies = counters.replies;
  status.refused = counters.refused;
  status.batches = counters.batches;
  status.late_medians = counters.late_medians;
  status.missed_ticks = counters.missed_ticks;
  show_slips(guest, status);
  status.stopping = status.awaits_review && !awaits_user(guest.spec.archive.value.hold);
  status.divergences = counters.divergences;
  status.last_diverged = counters.last_diverged.value;
  status.rebuilds = counters.rebuilds;
  status.longest_pause_ms = to_milliseconds(counters.longest_pause);
  status.latencies = counters.latencies.counts;
  status.counted_for_ms = to_milliseconds(counters.counted_for);
  status.format = number_of(guest.format);
  status.clock_format = number_of(guest.spec.format);
  status.key_fill_percent = guest.key_fill_percent;
  status.crashes = guest.crashes;
  status.data_used_percent = guest.data_fill.used_percent;
  status.store_full = guest.data_fill.store_is_full;
  status.waiting = explain(guest.wait);
  status.crashes_that_dropped_work = guest.dropped.crashes;
  status.dropped_results = guest.dropped.results;
  status.archive = {{},
                    guest.archive.behind,
                    to_milliseconds(guest.archive.lag),
                    name_of(guest.archive.wait.value)};
  for (const ArchiverAddress& each : guest.assignment.archivers)
    status.archive.archivers.push_back(each.id);
  status.yields = {names_of(guest.yields.meets_own_on), guest.yields.covered_by,
                   names_of(guest.yields.shares_gateway_on)};
  return status;
}

api::ClusterView view(const Status& status, const Timing& usual) {
  std::vector<double> bounds;
  for (const Duration bound : kLatencyBounds) bounds.push_back(to_milliseconds(bound));
  std::vector<api::DamagedRecordView> damaged;
  damaged.reserve(status.damaged_records.size());
  for (const auto& [key, damage, remedy] : status.damaged_records)
    damaged.push_back({key, damage, remedy});
  return {in_natural_order(view_all(status.hosts)),
          in_natural_order(view_all(status.gateways)),
          in_natural_order(view_all(status.controllers)),
          view_all(status.guests),
          view_quotas(status, usual),
          status.guests_without_spare,
          bounds,
          to_milliseconds(status.etcd_silence),
          number_of(status.format),
          status.spare_machines,
          status.spare_zones,
          status.zones,
          status.guests_sharing_a_zone,
          std::move(damaged),
          in_natural_order(view_all(status.archivers)),
          status.site};
}

// Nodes that are down are listed too, so that Prometheus misses them.
std::vector<api::ScrapeTarget> scrape_targets(
    const Status& status, const std::function<std::string(const std::string& node)>& token_for) {
  std::vector<api::ScrapeTarget> targets;
  const auto add = [&](const char* role, const auto& nodes) {
    for (const auto& node : nodes) {
      const cluster::NodeRecord& record = node.record;
      const std::pair<std::string, std::string> url = absl::StrSplit(record.admin, "://");
      const std::string path =
          fmt::format("{}{}/metrics", api::kViewPrefix, api::viewer_token(token_for(record.id)));
      targets.push_back(
          {{url.second}, {url.first, path, role, record.id, record.machine, record.zone}});
    }
  };
  add("controller", status.controllers);
  add("gateway", status.gateways);
  add("host", status.hosts);
  add("archiver", status.archivers);
  return targets;
}

std::vector<api::GuestScrapeTarget> scrape_targets(const api::TenantView& own,
                                                   const std::string& admin) {
  const std::pair<std::string, std::string> url = absl::StrSplit(admin, "://");
  std::vector<api::GuestScrapeTarget> targets;
  targets.reserve(own.guests.size());
  for (const api::TenantGuestView& guest : own.guests) {
    targets.push_back(
        {{url.second}, {url.first, fmt::format("/v1/guests/{}/metrics", guest.name), guest.name}});
  }
  return targets;
}

api::TenantView tenant_view(const Status& status, const std::string& tenant,
                            const OpenDeployments& unanswered) {
  api::TenantView visible{.site = status.site};
  for (const GuestStatus& guest : status.guests) {
    if (guest.spec.tenant == tenant) visible.guests.push_back(tenant_view(guest, unanswered));
  }
  return visible;
}

std::vector<api::QuotaLineView> view(const std::vector<QuotaUse>& uses) {
  std::vector<api::QuotaLineView> lines;
  lines.reserve(uses.size());
  for (const auto& [kind, most, used] : uses) {
    lines.push_back({std::string(kind->flag), std::string(kind->what), used, most});
  }
  return lines;
}

api::RebuildView view(const RebuildReport& report) {
  constexpr std::array kOutcomes = {"rebuilt", "pending", "refused"};
  api::RebuildView shown;
  for (const HostId& host : report.answered) shown.hosts.push_back(host.value);
  for (const RebuildVerdict& verdict : report.guests) {
    shown.guests.push_back({.id = verdict.guest.value,
                            .name = verdict.name,
                            .tenant = verdict.tenant,
                            .outcome = kOutcomes.at(static_cast<size_t>(verdict.kind)),
                            .forced = verdict.forced,
                            .reason = verdict.reason});
    for (const HostId& seat : verdict.seats) shown.guests.back().seats.push_back(seat.value);
  }
  return shown;
}

}  // namespace tercet::controller
