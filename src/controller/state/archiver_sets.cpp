#include "controller/state/archiver_sets.h"

#include "cluster/records/keys.h"
#include "common/base/format_rules.h"

namespace tercet::controller {
namespace {

constexpr Duration kArchiverLookPeriod = 500ms;
// A guest that runs already has its calls held until its archivers have fetched a snapshot.
constexpr size_t kArchivedPerLook = 4;

// The first archiver of a new set must not hold every running guest's calls until the second
// starts. While a set has a member too many, nobody knows which is to go. A guest that has no
// archivers then takes all, provided that they keep its Roster: a restore could not guess so large
// a quorum.
bool may_be_given(const ArchiverSets::Set& set, const GuestSpec& spec,
                  const Assignment& assignment) {
  const Archiving archiving = archiving_of(spec, assignment);
  if (set.members.size() > set.size && archiving == Archiving::kListed) return false;
  return archiving != Archiving::kNone || set.has_quorum();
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
  state.on_new_guest(std::bind_front(&ArchiverSets::amend_new_guest, this));
}

void ArchiverSets::amend_new_guest(GuestSpec& spec, Assignment& assignment) const {
  const std::map<std::string, Set> known = sets();
  const auto* set = set_for(known, spec, assignment);
  std::string& named = spec.archive.value.set;
  if (assignment.fresh && set) named = set->first;
  if (assignment.fresh && named.empty()) {
    // Another tenant's set may be dedicated to that one.
    for (const GuestSpec* other : guests_of_absent_sets()) {
      if (other->tenant == spec.tenant) named = other->archive.value.set;
    }
  }
  if (set && may_be_given(set->second, spec, assignment))
    assignment.archivers = set->second.for_assignment();
}

std::vector<const GuestSpec*> ArchiverSets::guests_of_absent_sets() const {
  const std::map<std::string, Set> known = sets();
  std::vector<const GuestSpec*> found;
  for (const auto& [id, guest] : state_.guests()) {
    const std::string& named = guest.record.spec.archive.value.set;
    if (!named.empty() && !known.contains(named)) found.push_back(&guest.record.spec);
  }
  return found;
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
    const auto answer = watch == watches_.end() ? std::nullopt : watch->second.answer();
    // One that does not answer may be starting on an empty folder.
    ArchiverStatus& each =
        status.emplace_back(ArchiverStatus{.record = record, .is_refilling = true});
    if (!answer) continue;
    const archive::AskRoom::Answer& room = answer->room;
    // An answer from before the rise to format 6 names no peers, and says nothing of its hearing.
    const bool predates_format = go_by_quorum() && record.set_size > 1 && answer->peers.empty();
    const bool may_have_lost_files =
        watch->second.may_be_of_an_earlier_start() && (predates_format || !answer->peers.empty());
    each = {record,
            true,
            room.health.guests,
            room.health.bytes,
            room.is_refilling || may_have_lost_files,
            room.awaits_first_refill || may_have_lost_files,
            answer->counts && !predates_format,
            answer->unheard};
  }
  return status;
}

bool ArchiverSets::answers(const ArchiverAddress& archiver) const {
  const auto watch = watches_.find(archiver);
  return watch != watches_.end() && watch->second.answer();
}

bool ArchiverSets::is_a_peer(const std::string& archiver) const {
  return std::ranges::any_of(watches_, [&](const auto& watch) {
    const auto& answer = watch.second.answer();
    return answer && std::ranges::count(answer->peers, archiver) > 0;
  });
}

std::vector<std::string> ArchiverSets::spent_forgettings() const {
  std::vector<std::string> spent;
  for (const Store::Item& item : mirror_.under(cluster::keys::kForgottenArchivers)) {
    const std::string id = item.key.substr(cluster::keys::kForgottenArchivers.size());
    if (mirror_.get(cluster::keys::kArchivers + id).value ||
        (!is_a_peer(id) &&
         std::ranges::all_of(all(), std::bind_front(&ArchiverSets::answers, this))))
      spent.push_back(item.key);
  }
  return spent;
}

bool ArchiverSets::has_run_since(const ArchiverAddress& archiver, Store::Revision revision) const {
  return answers(archiver) &&
         mirror_.get(cluster::keys::kArchivers + archiver.id).modified <= revision;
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
  return set_for(sets(), new_guest, {}) != nullptr;
}

// One small disk does not hold up a set, as one lost archiver does not.
bool ArchiverSets::has_room(const Set& set, const GuestSpec& spec, uint64_t module_size,
                            const std::string& hash) const {
  const bool is_restore =
      spec.archive.value.restored_as != RestoredAs::kNothing && !state_.find(spec.id);
  size_t roomy = 0, full = 0;
  for (const ArchiverAddress& member : set.members) {
    if (!answers(member)) continue;
    const archive::AskRoom::Answer& room = watches_.at(member).answer()->room;
    const auto use = std::ranges::find(room.uses, spec.tenant, &archive::AskRoom::Use::tenant);
    const uint64_t used = is_restore || use == room.uses.end() ? 0 : use->bytes;
    const bool has_it = std::ranges::count(room.blobs, checksum(hash)) > 0;
    ++(has_it || used + module_size <= room.spare ? roomy : full);
  }
  return full == 0 || roomy >= archive_quorum(set.size);
}

Outcome<> ArchiverSets::check_room(const GuestSpec& spec, uint64_t module_size,
                                   const std::string& hash) const {
  const std::map<std::string, Set> known = sets();
  const auto* best = set_for(known, spec, {});
  if (!best || module_size == 0) return {};
  // A restore or an upgrade must not be refused for a setting that the guest has had all along.
  const bool is_new =
      spec.archive.value.restored_as == RestoredAs::kNothing && !state_.find(spec.id);
  constexpr uint64_t kLeastBytesOfRequest = 64;
  const uint64_t history =
      is_new ? spec.archive.value.retention / 1s * kLeastBytesOfRequest * spec.rate_limit : 0;
  for (const auto& [name, set] : known) {
    // A new guest's id, which it has yet to get, chooses among sets of one kind.
    const bool may_get =
        spec.archive.value.set.empty() ? set.tenant == best->second.tenant : name == best->first;
    if (!may_get) continue;
    if (history > 0 && !has_room(set, spec, history, {})) {
      return refuse(Refusal::Kind::kNoRoom,
                    "at its --rate-limit of {}, even the smallest requests would leave {} MiB in "
                    "the archive within its --retention-hours, and the archivers lack that room: "
                    "lower either, or give the archivers larger disks",
                    spec.rate_limit, history >> 20);
    }
    if (has_room(set, spec, module_size, hash)) continue;
    return refuse(Refusal::Kind::kNoRoom,
                  "the archivers have no room for more of this tenant's modules and stopped "
                  "guests: wait until earlier ones expire, or give the archivers larger disks "
                  "or a shorter --keep-stopped");
  }
  return {};
}

Archiving ArchiverSets::archiving_of(const Guest& guest) const {
  const Assignment& assignment = guest.assignment();
  const Archiving recorded = tercet::archiving_of(guest.record.spec, assignment);
  if (recorded != Archiving::kNone) return recorded;
  // Settings of format 3 name no set, so only the log tells that such a guest had one.
  const bool is_fed = guest.report && !guest.report->archive.value.behind.empty();
  const bool may_get_a_set =
      set_for(sets(), guest.record.spec, assignment) || !guests_of_absent_sets().empty();
  return is_fed || may_get_a_set ? Archiving::kUnknown : recorded;
}

void ArchiverSets::tick() {
  if (context_.loop.now() < next_look_) return;
  const std::map<std::string, Set> known = sets();
  if (known.empty()) return watches_.clear();
  next_look_ = context_.loop.now() + kArchiverLookPeriod;

  const std::vector<ArchiverAddress> listed = all();
  std::erase_if(watches_,
                [&](const auto& watch) { return std::ranges::count(listed, watch.first) == 0; });
  for (const ArchiverAddress& each : listed) {
    const auto registered_at = [this, key = cluster::keys::kArchivers + each.id] {
      return mirror_.get(key).modified;
    };
    watches_.try_emplace(each, context_.loop, context_.network, each, registered_at)
        .first->second.set_format(state_.format());
  }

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

// An old etcd gives out epochs again. A higher one does no harm, since its gateway adopts no log
// that is behind the archive. In format 5 nothing checks that, so only force raises it.
void ArchiverSets::raise_refused_epochs() {
  std::vector<std::pair<GuestId, Assignment>> changes;
  for (const auto& [id, guest] : state_.guests()) {
    if (!guest.report || guest.is_being_stopped || guest.record.suspended) continue;
    const ArchiveReport& archive = guest.report->archive.value;
    const bool may_rise =
        archive::goes_by_quorum(guest.assignment().format)
            ? archive.wait.value != ArchiveWaitCause::kSeatsBehind &&
                  !guest.is(GuestState::kDeposed)
            : guest.record.lineage.forced_recoveries > 0 && guest.is(GuestState::kServing);
    if (!may_rise || archive.is_fenced || archive.later_epoch < guest.assignment().epoch) continue;
    Assignment& raised = changes.emplace_back(id, guest.assignment()).second;
    raised.epoch = {archive.later_epoch.value + 1};
    raised.forced = raised.forced && guest.is(GuestState::kRecovering);
    context_.log(
        fmt::format("{}: a new epoch, since an archiver knows of a later one", guest.name()));
  }
  for (auto& [id, assignment] : changes) state_.reassign(id, std::move(assignment));
}

}  // namespace tercet::controller
