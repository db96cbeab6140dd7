#include "controller/commands/removal_guard.h"

#include <algorithm>

#include "cluster/records/keys.h"
#include "common/model/seat_change.h"

namespace tercet::controller {

bool RemovalGuard::is_revoked(const std::string& node) const {
  return records.get(cluster::keys::kRevoked + node).value.has_value();
}

Outcome<> RemovalGuard::check_node(const std::string& node, Removal removal) const {
  TERCET_TRY(check_seats({node}, removal));
  TERCET_TRY(check_unlisted_replicas({node}));
  if (removal == Removal::kReversible) return {};  // Only a node that is down is forgotten.
  for (const auto& [id, guest] : state.guests()) {
    if (guest.assignment().gateway.value == node) TERCET_TRY(check_log_is_elsewhere(guest, health));
  }
  TERCET_TRY(check_archive(node));
  return check_another_could_lead(node);
}

Outcome<> RemovalGuard::check_move(const std::string& guest, const GatewayId& to) const {
  const Guest* found = state.find(guest);
  if (!found || found->assignment().gateway == to) return {};
  return check_log_is_elsewhere(*found, health);
}

Outcome<> RemovalGuard::check_stop(const Guest& guest) const {
  const ArchiveSettings& settings = guest.record.spec.archive.value;
  const bool is_starting = guest.assignment().fresh || (guest.report && guest.report->is_restoring);
  if (!is_starting || !settings.origin_source) return {};
  const auto restore = cluster::parse_record<cluster::RestoreRecord>(
      mirror.get(cluster::keys::kRestores + guest.name()).value.value_or(""));
  if (!restore || archivers.has_run_since(*settings.origin_source, restore->begun_at)) return {};
  return refuse(Refusal::Kind::kUndone,
                "{} was not stopped, since the archiver that it is being restored from has failed, "
                "and its hosts may have the only copy: try again once the restore has ended. With "
                "--force it is stopped all the same",
                guest.name());
}

Outcome<> RemovalGuard::check_seats(const HostId& host, Removal removal) const {
  for (const GuestId id : state.guests_on(host)) {
    const Guest& guest = *state.find(id);
    const auto is_lost = [&](const Member& seat) {
      const bool is_in_doubt = !guest.votes_on(seat.host) || !health.is_up(seat.host);
      return seat.host == host || guest.has_forgotten(seat.host) || is_revoked(seat.host.value) ||
             (removal == Removal::kFinal && is_in_doubt);
    };
    const Assignment& assignment = guest.assignment();
    if (std::ranges::count(assignment.seats, host, &Member::host) == 0 ||
        !can_save(assignment, is_lost))
      continue;
    return refuse(
        Refusal::Kind::kConflict,
        "{} has a seat of {}, and too many of that guest's seats would then be gone, with "
        "inputs that may be on no other disk. Wait until the others vote or are replaced. "
        "To give those inputs up, add --force",
        host, guest.name());
  }
  return {};
}

Outcome<> RemovalGuard::check_unlisted_replicas(const HostId& host) const {
  for (const auto& [name, guest] : state.quarantined()) {
    if (!guest.hosts.contains(host)) continue;
    return refuse(Refusal::Kind::kConflict,
                  "{0} has a replica of {1}, which is quarantined: run `tercet rebuild {1}` first. "
                  "To give that replica up, add --force",
                  host, name);
  }
  for (const KeptReplica& replica : kept.on(host)) {
    const Guest* guest = state.find(replica.guest);
    if (guest && !guest->record.suspended) continue;
    return refuse(Refusal::Kind::kConflict,
                  "{} keeps what may be the last copy of guest {}: see `tercet status`. To give it "
                  "up, add --force",
                  host, replica.guest);
  }
  return {};
}

// A gateway that is cut off calls sound seats down, and its guests must be able to leave it.
Outcome<> check_log_is_elsewhere(const Guest& guest, const Health& health) {
  const auto is_lost = [&](const Member& seat) { return !guest.votes_on(seat.host); };
  const auto runs = [&](const Member& seat) {
    return health.is_up(seat.host) && !health.is_overdue(seat.host);
  };
  if (!guest.is(GuestState::kPaused) || health.is_orphan(guest) ||
      !can_save(guest.assignment(), is_lost) ||
      (health.is_cut_off(guest) && std::ranges::all_of(guest.assignment().seats, runs)))
    return {};
  return refuse(Refusal::Kind::kConflict,
                "too few seats of {} vote, so {} may have the only copy of acknowledged inputs. "
                "Keep that gateway running, and start or add hosts",
                guest.name(), guest.assignment().gateway);
}

Outcome<> RemovalGuard::check_archive(const std::string& node) const {
  std::set<std::string> incomplete;
  const std::vector<ArchiverStatus> all = archivers.status();
  const auto given_up = std::ranges::find_if(
      all, [&](const ArchiverStatus& archiver) { return archiver.record.id == node; });
  if (given_up == all.end()) return {};
  for (const ArchiverStatus& other : all) {
    // While it is down, all others say that they are refilling, since they cannot ask it.
    const bool may_need_it =
        given_up->up ? other.is_refilling && given_up->guests > 0 : other.awaits_first_refill;
    if (may_need_it || !other.counts) incomplete.insert(other.record.id);
  }
  for (const auto& [id, guest] : state.guests()) {
    if (!guest.report) continue;
    const std::vector<std::string>& behind = guest.report->archive.value.behind;
    incomplete.insert(behind.begin(), behind.end());
  }
  const auto is_lost = [&](const ArchiverAddress& member) {
    return member.id == node || is_revoked(member.id) || !archivers.answers(member) ||
           incomplete.contains(member.id);
  };
  for (const auto& [name, set] : archivers.sets()) {
    if (std::ranges::count(set.members, node, &ArchiverAddress::id) == 0) continue;
    const std::vector<ArchiverAddress> members = set.for_assignment();
    if (std::cmp_less(std::ranges::count_if(members, is_lost), archive_quorum(members.size())))
      continue;
    return refuse(
        Refusal::Kind::kConflict,
        "{} may have the only copy of a part of the archive. Start any archiver "
        "of its set that is down, and let them catch up. To give that part up, add --force",
        node);
  }
  return {};
}

// The leader is the one controller that its own detector need not hear.
Outcome<> RemovalGuard::check_another_could_lead(const std::string& node) const {
  const auto leader = cluster::parse_record<cluster::ControllerRecord>(
      mirror.get(cluster::keys::kLeader).value.value_or(""));
  if (!leader || !mirror.get(cluster::keys::kControllers + node).value) return {};
  for (const Store::Item& item : mirror.under(cluster::keys::kControllers)) {
    const std::string id = item.key.substr(cluster::keys::kControllers.size());
    if (id != node && !is_revoked(id) &&
        (id == leader->id || detector.status_of(Role::kController, id).liveness == Liveness::kUp))
      return {};
  }
  if (detector.may_yet_hear_any(Role::kController))
    return refuse(Refusal::Kind::kNotYet, "a controller is silent just now: try again");
  return refuse(Refusal::Kind::kConflict,
                "{} is the only controller that is up: start another first", node);
}

}  // namespace tercet::controller
