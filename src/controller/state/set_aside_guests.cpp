// The part of ClusterState that keeps a replaced guest until its successor has started.

#include "cluster/records/env_encryption.h"
#include "cluster/records/keys.h"
#include "common/base/check.h"
#include "common/base/codec.h"
#include "controller/state/cluster_state.h"

namespace tercet::controller {
namespace {

struct StoredAside {
  Bytes record;
  Bytes spec;

  TERCET_FIELDS(record, spec)
};

}  // namespace

// If it is damaged, `tercet status` shows its replicas as kept, for the operator to discard.
void ClusterState::load_set_aside(const Store::Item& item) {
  const StoredAside stored = decode<StoredAside>(ByteView(*item.value)).value_or(StoredAside{});
  auto record = cluster::parse_record<cluster::GuestRecord>(stored.record);
  const auto spec = record ? cluster::spec_named(record->spec_checksum, stored.spec) : std::nullopt;
  if (!spec) return chain_.append({{item.key, std::nullopt}});
  record->spec = *spec;
  set_aside_[spec->name] = std::move(*record);
}

void ClusterState::set_aside(GuestId id) {
  namespace keys = cluster::keys;
  cluster::GuestRecord record = unlist(id);
  const std::string name = record.spec.name;
  TERCET_CHECK(!set_aside_.contains(name));
  const Bytes spec = cluster::stored_spec(record.spec);
  record.spec_checksum = checksum(spec);
  std::vector<Store::Write> writes{
      {keys::kSetAside + name, encode(StoredAside{print_record(record), spec})},
      {keys::kGuests + name, std::nullopt},
      {keys::kSpecs + name, std::nullopt}};
  for (const Member& member : record.assignment.members()) {
    const std::string key = keys::replica_config(member.host, id);
    writes.push_back({key, std::nullopt});
    writes.push_back({key + keys::kSpecSuffix, std::nullopt});
  }
  chain_.append(std::move(writes));
  set_aside_[name] = std::move(record);
}

bool ClusterState::is_set_aside(GuestId id) const {
  return std::ranges::any_of(set_aside_,
                             [&](const auto& each) { return each.second.spec.id == id; });
}

void ClusterState::discard_set_aside(const std::string& name) {
  const auto found = set_aside_.extract(name);
  if (!found) return;
  const cluster::GuestRecord& record = found.mapped();
  std::vector<Store::Write> writes{{cluster::keys::kSetAside + name, std::nullopt}};
  const cluster::PlacementRecord ended{.tombstone =
                                           Tombstone{.guest = record.spec.id, .stopped = true}};
  for (const Member& member : record.assignment.members())
    writes.push_back(
        {cluster::keys::replica_config(member.host, record.spec.id), print_record(ended)});
  chain_.append(std::move(writes));
  for (const OnRemoval& note : note_removal_) note(record);
}

const Guest& ClusterState::bring_back(const cluster::GuestRecord& successor) {
  const std::string& name = successor.spec.name;
  TERCET_CHECK(successor.assignment.fresh && set_aside_.contains(name));
  cluster::GuestRecord record = std::move(set_aside_.extract(name).mapped());
  record.spec.archive.value.succession = succession_of(successor.spec);
  record.spec.archive.value.generation = successor.spec.archive.value.generation;

  Assignment& assignment = record.assignment;
  ++assignment.version;
  // An archiver may still have the successor's feed open, and would refuse an earlier epoch.
  assignment.epoch = {std::max(assignment.epoch, successor.assignment.epoch).value + 1};
  // Hosts may have moved, or been forgotten.
  for (Member& seat : assignment.seats) {
    if (!seat.is_vacated()) seat = member_on_or_nowhere(seat.host);
    if (!hosts_.contains(seat.host) && std::ranges::count(assignment.forgotten, seat.host) == 0)
      assignment.forgotten.push_back(seat.host);
  }
  for (auto* extra : {&assignment.learner, &assignment.standby, &assignment.reserve}) {
    if (*extra && !hosts_.contains((*extra)->member.host)) extra->reset();
    if (*extra) (*extra)->member = member_on((*extra)->member.host);
  }
  chain_.append({{cluster::keys::kSetAside + name, std::nullopt}});
  revive(std::move(record));
  return *find(name);
}

}  // namespace tercet::controller
