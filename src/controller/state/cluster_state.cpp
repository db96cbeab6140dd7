#include "controller/state/cluster_state.h"

#include <algorithm>
#include <cmath>
#include "common/base/codec.h"

#include "cluster/membership/record_checks.h"
#include "cluster/records/env_encryption.h"
#include "cluster/records/keys.h"
#include "common/base/check.h"
#include "common/base/hash.h"
#include "common/base/probe.h"
#include "controller/policy/footprint.h"
#include "controller/policy/standby_policy.h"
#include "controller/policy/timings.h"
#include "controller/state/seal.h"
#include "controller/state/spec_size.h"

namespace tercet::controller {
namespace {

using namespace cluster;

constexpr const char* kDrainByRoll = R"({"roll":true})";

bool is_forgotten(const GuestRecord& record, const HostId& host) {
  return std::ranges::count(record.assignment.forgotten, host) != 0;
}

std::set<HostId> hosts_of(const GuestRecord* record) {
  std::set<HostId> hosts;
  if (!record) return hosts;
  for (const Member& member : record->assignment.members()) {
    if (!is_forgotten(*record, member.host)) hosts.insert(member.host);
  }
  return hosts;
}

Member member_of(const HostRecord& host) { return {HostId{host.id}, host.address, host.machine}; }

// Its hosts may have had notice of a swap, which only a later replica config takes back.
bool drops_learner(const Assignment& before, const Assignment& after) {
  const auto drops = [](const std::optional<Learner>& from, const std::optional<Learner>& to) {
    return from && (!to || to->member.host != from->member.host);
  };
  return drops(before.learner, after.learner) || drops(before.extra(), after.extra());
}

// One that stays on its host keeps its replica, and so its number.
void name_extras(const Assignment& before, Assignment& after) {
  for (std::optional<Learner>* extra : {&after.learner, &after.standby, &after.reserve}) {
    if (!*extra || (*extra)->named_in != 0) continue;
    (*extra)->named_in = after.version;
    for (const std::optional<Learner>& earlier : {before.extra(), before.reserve}) {
      if (earlier && earlier->member.host == (*extra)->member.host) {
        (*extra)->named_in = earlier->named_in;
      }
    }
  }
}

Lineage lineage_after(const GuestRecord& record, const Assignment& next) {
  const Assignment& last = record.assignment;
  Lineage lineage = record.lineage;
  if (last.fresh && !next.fresh) lineage.first_seats = next.seat_hosts();
  if (!last.fresh && (last.seat_hosts() != next.seat_hosts() || last.zone_mates != next.zone_mates))
    ++lineage.swaps;
  if (next.forced && next.epoch != last.epoch) ++lineage.forced_recoveries;
  return lineage;
}

ConfigRecord replica_config_of(const GuestRecord& record, const HostId& host, ByteView seal_key,
                               ByteView spec_hash) {
  const Assignment& assignment = record.assignment;
  ReplicaConfig config{record.spec,        assignment.epoch, assignment.version,
                       record.epoch_nonce, record.lineage,   assignment.seat_hosts(),
                       record.suspended};
  config.seal = seal_of(seal_key, host, config, spec_hash, assignment.known_tokens);
  return {std::move(config), record.spec_checksum, number_of(assignment.format)};
}

}  // namespace

ClusterState::ClusterState(const Context& context, const Mirror& mirror, CommitChain& chain)
    : context_(context),
      mirror_(mirror),
      chain_(chain),
      directory_(mirror, chain, [this](const std::string& name) {
        const Guest* guest = find(name);
        return DirectoryWriter::Listed{guest ? &guest->record : nullptr,
                                       quarantined_.contains(name)};
      }) {
  auto format = context.read<FormatRecord>(mirror.get(keys::kFormat));
  // Tercet 0.3.0 would take a missing record for format 3.
  const bool lacks_format = format.is_damaged() || !mirror.get(keys::kFormat).value;
  format_ = Format{std::move(format).if_sound().value_or(FormatRecord{}).number};
  directory_.set_format(format_);
  for (const Store::Item& item : mirror.under(keys::kDrains)) {
    const HostId host{item.key.substr(keys::kDrains.size())};
    draining_.insert(host);
    if (item.value == kDrainByRoll) rolled_.insert(host);
  }
  std::set<std::string> names;
  for (const std::string& prefix : {keys::kGuests, keys::kSpecs}) {
    for (const Store::Item& item : mirror.under(prefix))
      names.insert(item.key.substr(prefix.size()));
  }
  for (const std::string& name : names) load(mirror, name);
  if (!lacks_format) return;
  for (const auto& [id, guest] : guests_) format_ = std::max(format_, guest.assignment().format);
  set_format(format_);
}

void ClusterState::load(const Mirror& mirror, const std::string& name) {
  TERCET_CHECK(!find(name));
  Reading<GuestRecord> reading = read_guest(mirror, name);
  if (reading.is_absent()) return end_quarantine(name);
  const std::string damage = reading.is_damaged() ? reading.damage() : "another guest has its id";
  std::optional<GuestRecord> record = std::move(reading).if_sound();
  if (record && !find(record->spec.id)) return load_sound(std::move(*record));

  TERCET_PROBE("controller: quarantined a guest");
  context_.log(
      fmt::format("{}: quarantined, since its record in etcd is damaged: {}", name, damage));
  if (!quarantined_.contains(name)) {
    const Bytes stored = mirror.get(keys::kSpecs + name).value.value_or("");
    const std::optional<GuestSpec> spec = spec_named(checksum(stored), stored);
    const bool is_its_own = spec && spec->name == name && !find(spec->id);
    quarantine({.spec = is_its_own ? *spec : GuestSpec{.name = name, .protect = true}});
  }
  quarantined_.at(name).damage = damage;
}

void ClusterState::quarantine(QuarantinedGuest guest) {
  const std::string name = guest.spec.name;
  TERCET_CHECK(!find(name));
  end_quarantine(name);
  reserve_hosts(quarantined_[name] = std::move(guest), true);
}

void ClusterState::end_quarantine(const std::string& name) {
  if (const auto ended = quarantined_.extract(name)) reserve_hosts(ended.mapped(), false);
}

void ClusterState::reserve_hosts(const QuarantinedGuest& guest, bool is_reserved) {
  std::vector<placement::Place> places;
  places.reserve(guest.hosts.size());
  for (const HostId& host : guest.hosts) places.push_back(fleet_.place_of(host));
  fleet_.set_reserved(places, start_of(guest.spec).demand, is_reserved);
}

void ClusterState::write_again(GuestId id) {
  const GuestRecord& record = guests_.at(id).record;
  append(record.spec.name, &record, &record,
         {{keys::kGuests + record.spec.name, print_record(record)},
          {keys::kSpecs + record.spec.name, stored_spec(record.spec)}});
}

void ClusterState::delete_quarantined(const std::string& name) {
  append(name, nullptr, nullptr,
         {{keys::kGuests + name, std::nullopt}, {keys::kSpecs + name, std::nullopt}});
  end_quarantine(name);
}

void ClusterState::append(const std::string& name, const GuestRecord* before,
                          const GuestRecord* after, std::vector<Store::Write> writes) {
  directory_.add_copies(name, before, after, writes);
  chain_.append(std::move(writes));
}

void ClusterState::load_sound(GuestRecord record) {
  const std::string name = record.spec.name;
  chain_.note_guest_id(record.spec.id);
  const std::vector<HostId> dropped = drop_unsound_extras(record.assignment);
  Guest& guest = admit(std::move(record));
  guest.precaution = inherited_precaution(guest, context_.loop.now());
  Assignment assignment = guest.assignment();
  if (!assignment.learner) assignment.reserve.reset();
  if (dropped.empty() && assignment == guest.assignment()) return;
  if (!dropped.empty()) {
    context_.log(fmt::format("{}: giving up a learner or standby that makes no sense", name));
    // In a new epoch, so that the seats take back any notice of a swap.
    ++assignment.epoch.value;
  }
  reassign(guest.id(), std::move(assignment));
  for (const HostId& host : dropped) {
    if (hosts_of(&guest.record).contains(host)) continue;
    write_tombstone(host, {guest.id(), false, guest.assignment().version, guest.record.lineage});
  }
}

Observation ClusterState::observe(const Health& health) const {
  return {context_.loop.now(), guests_, fleet_, draining_, gateways_, loads_, health};
}

size_t ClusterState::guests_of(const Tenant& tenant) const {
  const auto found = by_tenant_.find(tenant);
  return found == by_tenant_.end() ? 0 : found->second.size();
}

std::vector<const Guest*> ClusterState::list_guests_of(const Tenant& tenant) const {
  std::vector<const Guest*> guests;
  if (const auto found = by_tenant_.find(tenant); found != by_tenant_.end()) {
    for (const GuestId id : found->second) guests.push_back(&guests_.at(id));
  }
  return guests;
}

const Guest* ClusterState::find(GuestId id) const {
  const auto found = guests_.find(id);
  return found == guests_.end() ? nullptr : &found->second;
}

const Guest* ClusterState::find(const std::string& name) const {
  const auto found = names_.find(name);
  return found == names_.end() ? nullptr : find(found->second);
}

Guest& ClusterState::admit(GuestRecord record) {
  TERCET_CHECK(!find(record.spec.name) && !find(record.spec.id));
  end_quarantine(record.spec.name);
  Guest& guest = guests_[record.spec.id];
  guest.record = std::move(record);
  guest.epoch_since = context_.loop.now();
  guest.epoch_version = guest.assignment().version;
  names_[guest.name()] = guest.id();
  index_modules(guest.record.spec, true);
  enter(guest);
  return guest;
}

const Guest& ClusterState::add(GuestSpec spec, Assignment assignment,
                               std::optional<GatewayId> chosen_gateway, bool chosen_hosts) {
  TERCET_CHECK(!quarantined_.contains(spec.name));
  spec.id = chain_.take_guest_id();
  spec.format = assignment.format = format_;
  TERCET_CHECK(!spec.env_key.value.empty());
  assignment.version = 1;
  amend_new_guest_(spec, assignment);
  Guest& guest = admit({.spec = std::move(spec),
                        .assignment = std::move(assignment),
                        .chosen_gateway = std::move(chosen_gateway),
                        .chosen_hosts = chosen_hosts,
                        .epoch_nonce = draw_nonce()});
  guest.ladder = {.paid_at = context_.loop.now() + guest.record.spec.slip_debt,
                  .leak_paid_at = context_.loop.now() + guest.record.spec.leak_debt.value};
  if (const auto left = left_precautions_.extract(guest.tenant())) guest.precaution = left.mapped();
  write(nullptr, &guest.record);
  chain_.require_absent(keys::kGuests + guest.name());
  return guest;
}

void ClusterState::revive(GuestRecord record) {
  record.epoch_nonce = draw_nonce();
  amend_new_guest_(record.spec, record.assignment);
  Guest& guest = admit(std::move(record));
  guest.record.assignment.next_zone_mates = choose_zone_mates(fleet_, guest, guest.assignment());
  guest.record.assignment.is_in_one_zone = needs_a_second_zone(fleet_, guest.assignment());
  write(nullptr, &guest.record);
}

bool ClusterState::take_env_key(GuestId id, ByteView key) {
  if (!without_env_keys_.contains(id) || !decrypt_env(guests_.at(id).record.spec, key))
    return false;
  without_env_keys_.erase(id);
  return true;
}

void ClusterState::choose_gateway(GuestId id, const GatewayId& gateway) {
  GuestRecord& record = guests_.at(id).record;
  if (std::exchange(record.chosen_gateway, gateway) != gateway) write(&record, &record);
}

void ClusterState::reassign(GuestId id, Assignment assignment) {
  Guest& guest = guests_.at(id);
  advance(guest, guest.record, std::move(assignment));
}

void ClusterState::note_saved(uint64_t gateway_incarnation, GuestId id, const SavedMark& saved) {
  const auto found = guests_.find(id);
  if (found == guests_.end()) return;
  Guest& guest = found->second;
  if (guest.assignment().gateway_incarnation == gateway_incarnation &&
      guest.assignment().epoch == saved.epoch) {
    guest.mark = std::max(guest.mark, saved);
  }
}

void ClusterState::hand_over(GuestId id, const GatewayId& gateway, const Takeover& takeover) {
  Guest& guest = guests_.at(id);
  advance(guest, guest.record, handed_to(gateway, guest.assignment()), takeover);
}

void ClusterState::revise(GuestRecord record, Assignment assignment, ByteView token) {
  Guest& guest = guests_.at(record.spec.id);
  // Or its hosts would take this etcd for an old one.
  note_ended_upgrade(record.spec, last_ended_upgrade(guest.record.spec));
  if (record.upgrade_id != guest.record.upgrade_id ||
      record.spec.revision != guest.record.spec.revision ||
      record.spec.caller_token_hash != guest.record.spec.caller_token_hash) {
    // A stop's backup may lack this change. That stop will be refused, and its command can no
    // longer end the hold.
    Hold& hold = record.spec.archive.value.hold;
    if (!std::exchange(record.holder, {}).empty() && !awaits_user(hold)) hold = Hold::kNone;
  }
  GuestSpec seeded = record.spec;
  if (!record.key_seed.empty()) seeded.inherited_key_seed = {record.key_seed};
  note_text_of_token(seeded, token, assignment.known_tokens);
  note_change_of_tokens(guest.record.spec, record.spec, assignment.known_tokens);
  index_modules(guest.record.spec, false);
  index_modules(record.spec, true);
  advance(guest, std::move(record), std::move(assignment));
}

void ClusterState::forget_saved_tokens(GuestId id) {
  Guest& guest = guests_.at(id);
  if (guest.assignment().known_tokens.empty() || !guest.report ||
      !guest.report->has_saved_tokens.value ||
      guest.report->version != guest.assignment().version) {
    return;
  }
  Assignment assignment = guest.assignment();
  const auto is_spent = [&](const KnownToken& token) {
    return token.was_in_force || !guest.record.spec.upgrade;
  };
  if (std::erase_if(assignment.known_tokens, is_spent) > 0)
    advance(guest, guest.record, std::move(assignment));
}

const std::set<GuestId>& ClusterState::guests_naming(const std::string& hash) const {
  static const std::set<GuestId> none;
  const auto found = module_users_.find(hash);
  return found == module_users_.end() ? none : found->second;
}

void ClusterState::index_modules(const GuestSpec& spec, bool is_listed) {
  std::vector<std::string> hashes = modules_of(spec);
  if (!spec.origin.empty()) hashes.push_back(spec.origin);
  if (!spec.env_key_hash.value.empty()) hashes.push_back(env_key_name(spec));
  for (const std::string& hash : hashes) {
    std::set<GuestId>& users = module_users_[hash];
    users.erase(spec.id);
    if (is_listed) users.insert(spec.id);
    if (users.empty()) module_users_.erase(hash);
  }
}

void ClusterState::set_suspended(GuestId id, bool suspended) {
  Guest& guest = guests_.at(id);
  GuestRecord record = guest.record;
  record.suspended = suspended;
  Assignment assignment = record.assignment;
  ++assignment.epoch.value;
  assignment.forced = assignment.forced && !suspended;
  advance(guest, std::move(record), std::move(assignment));
}

void ClusterState::force_recovery(GuestId id, uint64_t earlier) {
  Guest& guest = guests_.at(id);
  GuestRecord record = guest.record;
  record.lineage.forced_recoveries = std::max(record.lineage.forced_recoveries, earlier);
  Assignment assignment = handed_to(record.assignment.gateway, record.assignment);
  assignment.forced = true;
  advance(guest, std::move(record), std::move(assignment));
}

void ClusterState::set_format(Format format) {
  format_ = format;
  directory_.set_format(format);
  chain_.append({{keys::kFormat, print_record(FormatRecord{number_of(format)})}});
}

uint64_t ClusterState::draw_nonce() const { return checksum(context_.loop.random_bytes(8)); }

void ClusterState::advance(Guest& guest, GuestRecord record, Assignment assignment,
                           const Takeover& takeover) {
  record.lineage = lineage_after(record, assignment);
  assignment.version = record.assignment.version + 1;
  if (assignment.learner) {
    assignment.standby.reset();
    assignment.retiring.reset();
  }
  TERCET_CHECK(!assignment.retiring || assignment.has_four_seats());
  TERCET_CHECK(!assignment.standby || !assignment.has_four_seats());
  name_extras(record.assignment, assignment);
  const auto &last_reserve = record.assignment.reserve, &reserve = assignment.reserve;
  if (!last_reserve || (reserve && reserve->member.host != last_reserve->member.host) ||
      assignment.epoch != record.assignment.epoch) {
    guest.reserve = {.since = context_.loop.now()};
  }
  if (!record.assignment.standby || assignment.epoch != record.assignment.epoch) {
    guest.standby = {.since = context_.loop.now()};
  }
  if (assignment.epoch != record.assignment.epoch) {
    assignment.takeover = takeover;
    assignment.takeover.are_seats_current = mirror_.is_unbroken_since(guest.served_at);
    if (!assignment.forced) assignment.takeover.saved = guest.saved();
    if (guest.ladder) {
      assignment.takeover.slips = guest.ladder->slips;
      assignment.takeover.slip_debt = std::max(0ns, guest.ladder->paid_at - context_.loop.now());
      assignment.takeover.leak_debt =
          std::max(0ns, guest.ladder->leak_paid_at - context_.loop.now());
    }
    record.epoch_nonce = draw_nonce();
    record.rebuilds_before_epoch = record.rebuilds;
    guest.epoch_since = context_.loop.now();
    guest.epoch_version = assignment.version;
    guest.report.reset();
    guest.mark = {};
    guest.replicas.clear();
    guest.sampled_at.reset();
  }
  std::erase_if(assignment.forgotten, [&](const HostId& host) {
    return std::ranges::count(assignment.seats, host, &Member::host) == 0;
  });
  record.assignment = std::move(assignment);
  rewrite(guest, std::move(record));
}

void ClusterState::fence(GuestId id) {
  Guest& guest = guests_.at(id);
  guest.is_being_stopped = true;
  Assignment assignment = guest.assignment();
  ++assignment.epoch.value;
  assignment.gateway_incarnation = 0;
  assignment.forced = false;
  advance(guest, guest.record, std::move(assignment));
}

GuestRecord ClusterState::take_out(GuestId id) {
  Guest guest = std::move(guests_.extract(id).mapped());
  withdraw(guest);
  names_.erase(guest.name());
  const RealTime now = context_.loop.now();
  std::erase_if(left_precautions_, [&](const auto& left) { return left.second.until <= now; });
  if (!guest.tenant().empty() && guest.precaution.until > now)
    left_precautions_.emplace(guest.tenant(), guest.precaution);
  index_modules(guest.record.spec, false);
  return std::move(guest.record);
}

void ClusterState::remove(GuestId id) {
  const GuestRecord record = take_out(id);
  write(&record, nullptr);
}

void ClusterState::unlist(GuestId id) {
  const GuestRecord record = take_out(id);
  std::vector<Store::Write> writes{{keys::kGuests + record.spec.name, std::nullopt},
                                   {keys::kSpecs + record.spec.name, std::nullopt}};
  for (const Member& member : record.assignment.members()) {
    const std::string key = keys::replica_config(member.host, id);
    writes.push_back({key, std::nullopt});
    writes.push_back({key + keys::kSpecSuffix, std::nullopt});
  }
  append(record.spec.name, &record, nullptr, std::move(writes));
}

bool ClusterState::take(const GuestReport& report, RealTime made_at) {
  Guest& guest = guests_.at(report.guest);
  // Its gateway has missed the news, and its watch too. A record that still waits to be committed
  // has not been missed, and to write it again would make all others wait longer.
  if (report.version < guest.assignment().version && !chain_.stalled() &&
      chain_.committed_until() - guest.written_at > timings::kMaxEtcdLag) {
    guest.written_at = context_.loop.now();
    directory_.write_again(guest.record);
  }
  const uint64_t oldest = guest.report ? guest.report->version : guest.epoch_version;
  if (report.version < oldest || report.version > guest.assignment().version) return false;

  guest.precaution = precaution_after(guest, report, context_.loop.now());
  std::map<HostId, Guest::ReplicaStatus> replicas;
  for (const ReplicaReport& replica : report.replicas) {
    const auto before = guest.replicas.find(replica.host);
    const bool same = before != guest.replicas.end() && before->second.state == replica.state;
    const bool has_voted = replica.state == ReplicaState::kVoting ||
                           (before != guest.replicas.end() && before->second.has_voted);
    const bool was_unsound =
        before != guest.replicas.end() && before->second.state != ReplicaState::kVoting;
    const RealTime now = context_.loop.now();
    replicas[replica.host] =
        same ? before->second
             : Guest::ReplicaStatus{replica.state, now, has_voted,
                                    was_unsound ? before->second.unsound_since : now};
  }
  guest.replicas = std::move(replicas);
  if (guest.assignment().standby && report.version == guest.assignment().version &&
      report.standby != guest.standby.state) {
    guest.standby = {report.standby, context_.loop.now()};
  }
  if (guest.assignment().reserve && report.version == guest.assignment().version &&
      report.reserve.value != guest.reserve.state) {
    guest.reserve = {report.reserve.value, context_.loop.now()};
  }
  if (!guest.report || !guest.report->is_handed_over.value) guest.handed_over_at = made_at;
  guest.report = report;
  sample_rate(guest);
  if (report.keys_went_to_disk.value && !guest.record.keys_went_to_disk) {
    TERCET_PROBE("controller: counted the disk that a guest's keys take");
    withdraw(guest);
    guest.record.keys_went_to_disk = true;
    enter(guest);
    write(&guest.record, &guest.record);
  }
  if (guest.is(GuestState::kServing) || guest.is(GuestState::kHalted)) guest.served_at = made_at;
  if (report.state == GuestState::kDeposed) guest.served_at = RealTime::min();
  if (report.state != GuestState::kRecovering && report.state != GuestState::kDeposed) {
    if (guest.record.spec.timing.is_scheduled()) {
      guest.ladder = {report.slips, made_at + report.slip_debt, made_at + report.slowed_for,
                      made_at + report.leak.value.debt};
    }
    // A new gateway hears of a halt again, unless a forced recovery has gone back before it.
    const bool runs = report.state == GuestState::kServing && report.lifecycle == Lifecycle::kReady;
    if (runs || !report.halt_reason.empty()) guest.halt_reason = report.halt_reason;
  }

  const uint64_t rebuilds = guest.record.rebuilds_before_epoch + report.counters.rebuilds;
  if (rebuilds > guest.record.rebuilds) {
    guest.record.rebuilds = rebuilds;
    write(&guest.record, &guest.record);
  }
  return true;
}

void ClusterState::sample_rate(Guest& guest) {
  const RealTime now = context_.loop.now();
  const uint64_t requests = guest.report->counters.requests;
  if (guest.sampled_at && now - *guest.sampled_at < timings::kRateWindow) return;
  if (guest.sampled_at && requests >= guest.sampled_requests) {
    const double rate = (requests - guest.sampled_requests) / to_seconds(now - *guest.sampled_at);
    // Small changes are not worth ranking the hosts again.
    if (std::abs(rate - guest.requests_per_second) > 0.1 * guest.load()) {
      withdraw(guest);
      guest.requests_per_second = static_cast<uint32_t>(rate);
      enter(guest);
    }
  }
  guest.sampled_at = now;
  guest.sampled_requests = requests;
}

void ClusterState::enter(const Guest& guest) {
  by_tenant_[guest.tenant()].insert(guest.id());
  if (!guest.assignment().forgotten.empty()) with_forgotten_seats_.insert(guest.id());
  if (lacks_env_key(guest.record.spec)) without_env_keys_.insert(guest.id());
  fleet_.put(guest.id(), footprint_of(guest, fleet_));
  GatewayLoad& load = loads_[guest.assignment().gateway];
  ++load.guests;
  load.requests += guest.load();
}

void ClusterState::withdraw(const Guest& guest) {
  std::set<GuestId>& siblings = by_tenant_.at(guest.tenant());
  TERCET_CHECK(siblings.erase(guest.id()) == 1);
  if (siblings.empty()) by_tenant_.erase(guest.tenant());
  with_forgotten_seats_.erase(guest.id());
  without_env_keys_.erase(guest.id());
  fleet_.erase(guest.id());
  const auto load = loads_.find(guest.assignment().gateway);
  load->second.requests -= guest.load();
  if (--load->second.guests == 0) loads_.erase(load);
}

void ClusterState::rewrite(Guest& guest, GuestRecord record) {
  const std::optional<Learner>& learner = record.assignment.learner;
  for (Member& seat : record.assignment.seats) {
    const bool stays_vacated = learner && learner->replaces == seat.host;
    if (seat.is_vacated() && !stays_vacated && hosts_.contains(seat.host)) {
      seat = member_of(hosts_.at(seat.host));
    }
  }
  if (record.assignment.reserve && !record.assignment.extra()) {
    TERCET_PROBE("controller: a reserve became the standby");
    record.assignment.standby = std::exchange(record.assignment.reserve, std::nullopt);
    guest.standby = guest.reserve;
  }
  record.assignment.next_zone_mates = choose_zone_mates(fleet_, guest, record.assignment);
  record.assignment.is_in_one_zone = needs_a_second_zone(fleet_, record.assignment);
  // No input has been accepted yet, so there is none to copy to another zone first.
  if (guest.assignment().fresh && !record.assignment.extra())
    record.assignment.zone_mates = record.assignment.next_zone_mates;
  withdraw(guest);
  const GuestRecord before = std::exchange(guest.record, std::move(record));
  enter(guest);
  guest.written_at = context_.loop.now();
  write(&before, &guest.record);
}

// A spec is written only where it is new: see spec_named().
void ClusterState::write(const GuestRecord* before, GuestRecord* after) {
  if (after) trim_to_size(after->spec);
  const GuestSpec& spec = (after ? after : before)->spec;
  const std::optional<Bytes> stored = after ? std::optional(stored_spec(spec)) : std::nullopt;
  // A spec's stored form can also change by itself, when a new leader is given the guest's key.
  const bool is_revised = !before || !stored || stored_spec(before->spec) != *stored ||
                          before->spec_checksum != checksum(*stored);
  if (after) after->spec_checksum = checksum(*stored);
  const std::set<HostId> old_hosts = hosts_of(before);
  const std::set<HostId> new_hosts = hosts_of(after);
  std::vector<Store::Write> writes{
      {keys::kGuests + spec.name, after ? std::optional(print_record(*after)) : std::nullopt}};
  if (is_revised) writes.push_back({keys::kSpecs + spec.name, stored});
  const Tombstone tombstone =
      after ? Tombstone{spec.id, false, after->assignment.version, after->lineage}
            : Tombstone{.guest = spec.id, .stopped = true};
  for (const Member& member : before ? before->assignment.members() : std::vector<Member>()) {
    const HostId& host = member.host;
    // A forgotten seat may come back with the last copy. It keeps that until it has been replaced.
    const bool keeps_its_replica = after && is_forgotten(*after, host);
    if (new_hosts.contains(host) || (keeps_its_replica && !old_hosts.contains(host))) continue;
    const std::string key = keys::replica_config(host, spec.id);
    writes.push_back({key, keeps_its_replica ? std::nullopt
                                             : std::optional(print_record(
                                                   PlacementRecord{.tombstone = tombstone}))});
    writes.push_back({key + keys::kSpecSuffix, std::nullopt});
  }
  Bytes spec_hash;
  for (const HostId& host : new_hosts) {
    const bool has_spec = old_hosts.contains(host) && !is_revised;
    if (has_spec && before->lineage == after->lineage &&
        before->assignment.format == after->assignment.format &&
        before->assignment.epoch == after->assignment.epoch &&
        !drops_learner(before->assignment, after->assignment)) {
      continue;
    }
    if (spec_hash.empty()) spec_hash = sha256(*stored);
    const std::string key = keys::replica_config(host, spec.id);
    const ConfigRecord config = replica_config_of(*after, host, context_.seal_key, spec_hash);
    writes.push_back({key, print_record(PlacementRecord{.config = config})});
    if (!has_spec) writes.push_back({key + keys::kSpecSuffix, stored});
  }
  append(spec.name, before, after, std::move(writes));
  if (!after) {
    for (const OnRemoval& note : note_removal_) note(*before);
  }
  if (after && is_revised) note_new_settings_(before ? &before->spec : nullptr, *after);
}

void ClusterState::write_tombstone(const HostId& host, const Tombstone& tombstone) {
  const std::string key = keys::replica_config(host, tombstone.guest);
  chain_.append({{key, print_record(PlacementRecord{.tombstone = tombstone})},
                 {key + keys::kSpecSuffix, std::nullopt}});
}

Member ClusterState::member_on(const HostId& host) const { return member_of(hosts_.at(host)); }

Member ClusterState::member_on_or_nowhere(const HostId& host) const {
  constexpr const char* kNowhere = "127.0.0.1:0";  // Nothing can listen on port 0.
  return hosts_.contains(host) ? member_on(host) : Member{host, kNowhere, host.value};
}

void ClusterState::set_host(const HostId& host, std::optional<HostRecord> record, bool up) {
  const placement::Place place = fleet_.place_of(host);
  if (!record) {
    hosts_.erase(host);
    return fleet_.set_host(place, std::nullopt, false);
  }
  fleet_.set_host(place,
                  {{record->machine, record->slots, record->memory_mib, record->mips,
                    record->cores * kMipsPerCore, record->zone, record->disk_mib.value_or(0),
                    record->machine_code}},
                  up && !is_draining(host));
  hosts_[host] = *record;

  for (const GuestId id : guests_on(host)) {
    Assignment assignment = guests_.at(id).assignment();
    const auto correct = [&](Member& member) {
      if (member.host == host && !member.is_vacated()) member = member_of(*record);
    };
    std::ranges::for_each(assignment.seats, correct);
    if (assignment.learner) correct(assignment.learner->member);
    if (assignment.standby) correct(assignment.standby->member);
    if (assignment.reserve) correct(assignment.reserve->member);
    if (assignment != guests_.at(id).assignment()) reassign(id, std::move(assignment));
  }
}

void ClusterState::set_draining(const HostId& host, bool draining, bool up, bool by_roll) {
  draining_.erase(host);
  if (draining) draining_.insert(host);
  rolled_.erase(host);
  if (by_roll) rolled_.insert(host);
  chain_.append({{keys::kDrains + host.value,
                  draining ? std::optional<Bytes>(by_roll ? kDrainByRoll : "{}") : std::nullopt}});
  set_host(host, hosts_.at(host), up);
}

void ClusterState::forget_host(const HostId& host) {
  for (const GuestId id : guests_on(host)) {
    Guest& guest = guests_.at(id);
    GuestRecord record = guest.record;
    if (const auto& extra = record.assignment.extra(); extra && extra->member.host == host) {
      record.assignment.learner = record.assignment.standby = std::nullopt;
    } else if (std::ranges::count(record.assignment.seats, host, &Member::host) == 0) {
      record.assignment.reserve.reset();
    } else {
      record.assignment.forgotten.push_back(host);
    }
    ++record.assignment.version;
    rewrite(guest, std::move(record));
  }
  draining_.erase(host);
  set_host(host, std::nullopt, false);
  chain_.append({{keys::kHosts + host.value, std::nullopt},
                 {keys::kDrains + host.value, std::nullopt},
                 {keys::kKept + host.value, std::nullopt},
                 {keys::own_kept(host), std::nullopt},
                 {keys::vouched(host), std::nullopt}});
}

void ClusterState::vouch_for(const HostId& host) { chain_.append({{keys::vouched(host), "{}"}}); }

// A host compares its report with its own copy, and writes both if they differ.
void ClusterState::ask_for_kept_report(const HostId& host) {
  chain_.append({{keys::own_kept(host), "{}"}});
}

void ClusterState::reinstate(GuestId id, const HostId& seat) {
  Guest& guest = guests_.at(id);
  GuestRecord record = guest.record;
  *std::ranges::find(record.assignment.seats, seat, &Member::host) = member_on(seat);
  std::erase(record.assignment.forgotten, seat);
  ++record.assignment.version;
  rewrite(guest, std::move(record));
}

void ClusterState::set_gateway(const GatewayId& id, std::optional<GatewayRecord> record) {
  gateways_.erase(id);
  if (record) gateways_.emplace(id, std::move(*record));
}

Assignment ClusterState::handed_to(const GatewayId& gateway, Assignment assignment) const {
  ++assignment.epoch.value;
  assignment.gateway = gateway;
  assignment.gateway_incarnation = gateways_.at(gateway).incarnation;
  assignment.gateway_machine = gateways_.at(gateway).machine;
  assignment.forced = false;
  return assignment;
}

}  // namespace tercet::controller
