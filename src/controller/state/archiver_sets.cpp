#include "controller/state/archiver_sets.h"

#include "cluster/records/keys.h"
#include "common/base/format_rules.h"

namespace tercet::controller {
namespace {

constexpr Duration kArchiverLookPeriod = 500ms;
// A guest that runs already has its calls held until its archivers have fetched a snapshot.
constexpr size_t kArchivedPerLook = 4;

// To a guest that runs. The first archiver of a new set must not hold every guest's calls until the
// second starts. While a set has a member too many, nobody knows which is to go.
bool may_be_given(const ArchiverSets::Set& set, const GuestSpec& spec,
                  const Assignment& assignment) {
  const Archiving archiving = archiving_of(spec, assignment);
  if (archiving == Archiving::kListed) return set.members.size() <= set.size;
  return archiving == Archiving::kUnknown || set.has_quorum();
}

}  // namespace

std::vector<ArchiverAddress> ArchiverSets::Set::for_assignment() const {
  std::vector<ArchiverAddress> all = members;
  all.resize(std::max(size, all.size()), {.id = kMissingArchiver});
  return all;
}

ArchiverSets::ArchiverSets(const cluster::Context& context, const cluster::Mirror& mirror,
                           ClusterState& state)
    : context_(context), mirror_(mirror), state_(state) {
  state.on_new_guest([this](GuestSpec& spec, Assignment& assignment) {
    if (!format_rules::has_archive(assignment.format)) return;
    const std::map<std::string, Set> known = sets();
    const auto* set = set_for(known, spec, assignment);
    if (!set || !(assignment.fresh || may_be_given(set->second, spec, assignment))) return;
    assignment.archivers = set->second.for_assignment();
    if (assignment.fresh) spec.archive.value.set = set->first;
  });
}

std::vector<cluster::ArchiverRecord> ArchiverSets::records() const {
  std::vector<cluster::ArchiverRecord> records;
  for (const Store::Item& item : mirror_.under(cluster::keys::kArchivers)) {
    if (auto record = cluster::parse_record<cluster::ArchiverRecord>(item.value.value_or("")))
      records.push_back(std::move(*record));
  }
  return records;
}

std::map<std::string, ArchiverSets::Set> ArchiverSets::sets() const {
  std::map<std::string, Set> sets;
  for (const cluster::ArchiverRecord& record : records()) {
    Set& set = sets[record.set];
    set.size = std::max<size_t>(set.size, record.set_size);
    set.tenant = std::max(set.tenant, record.tenant);
    set.members.push_back({record.id, record.address});
  }
  return sets;
}

std::vector<ArchiverAddress> ArchiverSets::all() const {
  std::vector<ArchiverAddress> all;
  for (const cluster::ArchiverRecord& record : records())
    all.push_back({record.id, record.address});
  return all;
}

std::vector<ArchiverStatus> ArchiverSets::status() const {
  std::vector<ArchiverStatus> status;
  for (const cluster::ArchiverRecord& record : records()) {
    const auto watch = watches_.find({record.id, record.address});
    const auto health = watch == watches_.end() ? std::nullopt : watch->second.health();
    status.push_back(health ? ArchiverStatus{record, true, health->guests, health->bytes}
                            : ArchiverStatus{record});
  }
  return status;
}

bool ArchiverSets::answers(const ArchiverAddress& archiver) const {
  const auto watch = watches_.find(archiver);
  return watch != watches_.end() && watch->second.health();
}

const std::pair<const std::string, ArchiverSets::Set>* ArchiverSets::set_for(
    const std::map<std::string, Set>& sets, const GuestSpec& spec, const Assignment& assignment) {
  const std::string& named = spec.archive.value.set;
  const auto may_have = [&](const std::string& name, const Set& set) {
    if (!named.empty()) return name == named;
    if (assignment.archivers.empty()) return set.tenant.empty() || set.tenant == spec.tenant;
    return std::ranges::find_first_of(set.members, assignment.archivers, {}, &ArchiverAddress::id,
                                      &ArchiverAddress::id) != set.members.end();
  };
  // Calls leave only through a set with a quorum. Of those a tenant's own comes first, and
  // rendezvous hashing spreads the rest.
  const auto rank = [&](const auto& set) {
    const auto& [name, each] = set;
    return std::tuple(each.has_quorum(), !each.tenant.empty(), each.members.size() == each.size,
                      checksum(encode(name, spec.id)));
  };
  const std::pair<const std::string, Set>* best = nullptr;
  for (const auto& set : sets) {
    if (!may_have(set.first, set.second)) continue;
    if (!best || rank(set) > rank(*best)) best = &set;
  }
  return best;
}

bool ArchiverSets::can_archive(const GuestSpec& new_guest) const {
  return format_rules::has_archive(state_.format()) && set_for(sets(), new_guest, {}) != nullptr;
}

Archiving ArchiverSets::archiving_of(const Guest& guest) const {
  const Assignment& assignment = guest.assignment();
  const Archiving recorded = tercet::archiving_of(guest.record.spec, assignment);
  if (recorded != Archiving::kNone || !format_rules::has_archive(assignment.format))
    return recorded;
  // Settings of format 3 name no set, so only the log tells that such a guest had one.
  const bool is_fed = guest.report && !guest.report->archive.value.behind.empty();
  return is_fed || set_for(sets(), guest.record.spec, assignment) ? Archiving::kUnknown : recorded;
}

void ArchiverSets::tick() {
  if (context_.loop.now() < next_look_) return;
  const std::map<std::string, Set> known = sets();
  if (known.empty()) return watches_.clear();
  next_look_ = context_.loop.now() + kArchiverLookPeriod;

  const std::vector<ArchiverAddress> listed = all();
  std::erase_if(watches_,
                [&](const auto& watch) { return std::ranges::count(listed, watch.first) == 0; });
  for (const ArchiverAddress& each : listed)
    watches_.try_emplace(each, context_.loop, context_.network, each);

  assign_sets(known);
  raise_refused_epochs();
}

void ArchiverSets::assign_sets(const std::map<std::string, Set>& known) {
  std::vector<std::pair<GuestId, std::string>> changes;
  size_t newly_archived = 0;
  for (const auto& [id, guest] : state_.guests()) {
    const Assignment& assignment = guest.assignment();
    const auto* set = set_for(known, guest.record.spec, assignment);
    if (!set || set->second.for_assignment() == assignment.archivers || guest.is_being_stopped ||
        !format_rules::has_archive(assignment.format) ||
        !may_be_given(set->second, guest.record.spec, assignment) ||
        (assignment.archivers.empty() && ++newly_archived > kArchivedPerLook)) {
      continue;
    }
    changes.emplace_back(id, set->first);
  }
  for (const auto& [id, set] : changes) {
    cluster::GuestRecord record = state_.find(id)->record;
    Assignment assignment = record.assignment;
    assignment.archivers = known.at(set).for_assignment();
    if (format_rules::has_archive(record.spec.format)) record.spec.archive.value.set = set;
    state_.revise(std::move(record), std::move(assignment));
  }
}

// A forced rebuild goes by an old disk, so its epoch may be below one that archivers have followed.
// With no force, that later epoch may be the true guest's, and this one must stay shut out.
void ArchiverSets::raise_refused_epochs() {
  std::vector<std::pair<GuestId, Assignment>> changes;
  for (const auto& [id, guest] : state_.guests()) {
    if (guest.record.lineage.forced_recoveries == 0 || guest.is_being_stopped ||
        !guest.is(GuestState::kServing) ||
        guest.report->archive.value.later_epoch <= guest.assignment().epoch) {
      continue;
    }
    Assignment& raised = changes.emplace_back(id, guest.assignment()).second;
    raised.epoch = {guest.report->archive.value.later_epoch.value + 1};
    raised.forced = false;
    context_.log(
        fmt::format("{}: a new epoch, since an archiver knows of a later one", guest.name()));
  }
  for (auto& [id, assignment] : changes) state_.reassign(id, std::move(assignment));
}

}  // namespace tercet::controller
