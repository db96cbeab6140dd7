#include "controller/recovery/quarantine.h"

#include "cluster/membership/record_checks.h"
#include "cluster/records/keys.h"
#include "common/base/check.h"
#include "common/base/probe.h"
#include "controller/policy/evidence.h"
#include "controller/policy/gateway_policy.h"
#include "controller/policy/timings.h"
#include "controller/state/seal.h"

namespace tercet::controller {

using namespace cluster;

Quarantine::Quarantine(const Context& context, const Parts& parts)
    : context_(context), parts_(parts), has_surveyed_(parts.state.quarantined().empty()) {
  if (!has_surveyed_) survey();
}

void Quarantine::on_changed(const std::string& name) {
  ClusterState& state = parts_.state;
  const bool is_damaged = read_guest(parts_.mirror, name).is_damaged();
  if (const Guest* guest = state.find(name)) {
    if (!is_damaged) return;
    TERCET_PROBE("controller: wrote a damaged record again from memory");
    context_.log(fmt::format("{}: its record in etcd is damaged, and is written again", name));
    return state.write_again(guest->id());
  }
  // A sound record of any other name is one that this leader is about to delete.
  if (!is_damaged && !state.quarantined().contains(name)) return;
  state.load(parts_.mirror, name);
  if (state.quarantined().contains(name)) next_survey_ = RealTime::min();
}

void Quarantine::tick() {
  if (context_.loop.now() >= next_survey_) survey();
}

void Quarantine::survey() {
  next_survey_ = RealTime::max();
  ++open_surveys_;
  context_.store.list(keys::kReplicaConfigs,
                      lifetime_.guard([this](const Result<Store::Listing>& placements) {
                        has_surveyed_ = true;
                        --open_surveys_;
                        if (placements) return take_survey(*placements);
                        next_survey_ = context_.loop.now() + timings::kCommitLimit;
                      }));
}

void Quarantine::take_survey(const Store::Listing& placements) {
  std::map<std::string, QuarantinedGuest> guests = parts_.state.quarantined();
  for (const Store::Item& item : placements.items) {
    if (!keys::is_replica_config(item.key)) continue;
    const HostId host = *keys::host_of_replica_config(item.key);
    auto config =
        context_.read<PlacementRecord>(item).if_sound().value_or(PlacementRecord{}).config;
    const auto stored = std::ranges::lower_bound(placements.items, item.key + keys::kSpecSuffix, {},
                                                 &Store::Item::key);
    if (!config || stored == placements.items.end()) continue;
    const std::optional<GuestSpec> spec = spec_named(config->spec_checksum, stored->value);
    if (!spec || !guests.contains(spec->name)) continue;
    config->spec = *spec;
    if (!is_wholly_sealed(context_.seal_key, host, *config)) continue;
    QuarantinedGuest& guest = guests.at(spec->name);
    if (guest.config && guest.config->version >= config->version) continue;
    guest.spec = *spec;
    guest.config = std::move(*config);
  }
  for (auto& [name, guest] : guests) {
    // By its key alone, so that a host whose replica config is damaged counts too.
    const std::string ending = fmt::format("/{}", guest.spec.id);
    guest.hosts.clear();
    for (const Store::Item& item : placements.items) {
      if (item.key.ends_with(ending)) guest.hosts.insert(*keys::host_of_replica_config(item.key));
    }
    parts_.state.quarantine(std::move(guest));
  }
}

Outcome<Assignment> Quarantine::plan_repair(const QuarantinedGuest& guest) const {
  const ClusterState& state = parts_.state;
  if (!guest.config) {
    return refuse(Refusal::Kind::kConflict,
                  "etcd has no sound replica config of {} either. Restart its hosts, and run "
                  "`tercet rebuild` with no name, which reads their disks",
                  guest.spec.name);
  }
  // Versions rise without a new replica config, and epochs do not.
  Assignment assignment{.version = guest.config->version + kLeap,
                        .epoch = guest.config->epoch,
                        .fresh = guest.config->lineage.is_fresh(),
                        .format = state.format(),
                        .known_tokens = tokens_in(*guest.config)};
  for (const HostId& seat : guest.config->seats) {
    assignment.seats.push_back(state.member_on_or_nowhere(seat));
    if (!guest.hosts.contains(seat)) assignment.forgotten.push_back(seat);
  }
  const auto gateway =
      choose_gateway_to_revive(state.observe(parts_.health), guest.spec, assignment.seats);
  if (!gateway) return refuse(Refusal::Kind::kNotYet, "{}", gateway.error().message);
  return state.handed_to(*gateway, std::move(assignment));
}

// Any learner or standby is given up. The new epoch takes back a notice of its swap.
void Quarantine::revive(ReplicaConfig config, Assignment assignment) {
  TERCET_PROBE("controller: repaired a quarantined guest");
  TERCET_CHECK(assignment.epoch > config.epoch);
  std::set<HostId> extras = parts_.state.quarantined().at(config.spec.name).hosts;
  for (const HostId& seat : config.seats) extras.erase(seat);
  const Tombstone tombstone{config.spec.id, false, assignment.version, config.lineage};
  context_.log(fmt::format("{}: its record is rebuilt from a replica config", config.spec.name));
  parts_.state.revive({.spec = std::move(config.spec),
                       .assignment = std::move(assignment),
                       .lineage = std::move(config.lineage),
                       .suspended = config.suspended});
  for (const HostId& host : extras) parts_.state.write_tombstone(host, tombstone);
}

void Quarantine::repair(const RebuildOrder& order, Done<RebuildReport> done) {
  RebuildReport report;
  const auto found = parts_.state.quarantined().find(order.guest);
  if (found != parts_.state.quarantined().end()) {
    const QuarantinedGuest& guest = found->second;
    Outcome<Assignment> assignment = plan_repair(guest);
    if (!assignment) return done(tl::unexpected(assignment.error()));
    using Verdict = RebuildVerdict::Kind;
    report.guests.push_back({guest.spec.id, guest.spec.name, guest.spec.tenant,
                             order.dry_run ? Verdict::kPending : Verdict::kRebuilt, false,
                             assignment->seat_hosts()});
    if (order.dry_run) return done(report);
    revive(*guest.config, std::move(*assignment));
    parts_.actions.note(order.by, {.verb = "rebuild", .subject = order.guest});
  } else if (!parts_.state.find(order.guest)) {
    return done(no_such_guest(order.guest));
  }
  parts_.chain.when_committed([done = std::move(done), report](const Outcome<>& committed) {
    done(committed.map([&] { return report; }));
  });
}

Outcome<const Guest*> Quarantine::release_for_stop(const std::string& name, bool is_forced) {
  if (open_surveys_ > 0 || next_survey_ != RealTime::max())
    return refuse(Refusal::Kind::kNotYet, "the hosts of {} are not known yet: try again", name);
  const QuarantinedGuest guest = parts_.state.quarantined().at(name);
  if (guest.config) {
    Outcome<Assignment> assignment = plan_repair(guest);
    TERCET_TRY(assignment);
    revive(*guest.config, std::move(*assignment));
    return parts_.state.find(name);
  }
  if (!is_forced) {
    return refuse(Refusal::Kind::kConflict,
                  "{} was not stopped, since all its records are damaged: it may still serve, and "
                  "the archive may lack what it has confirmed. Have the operator restart its hosts "
                  "and run `tercet rebuild`. With --force it is deleted all the same",
                  name);
  }
  parts_.names.hold(name, guest.spec.tenant);
  for (const HostId& host : guest.hosts) {
    parts_.state.write_tombstone(host, {.guest = guest.spec.id, .stopped = true});
  }
  parts_.state.delete_quarantined(name);
  return nullptr;
}

}  // namespace tercet::controller
