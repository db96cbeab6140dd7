#include "controller/state/successions.h"

#include "cluster/records/keys.h"
#include "common/base/check.h"

namespace tercet::controller {

using Stage = cluster::SuccessionRecord::Stage;

Successions::Successions(const cluster::Context& context, const ClusterState& state,
                         Register& records, RegisterReplicator& replicator)
    : context_(context), state_(state), register_(records), replicator_(replicator) {
  for (const auto& [key, value] : records.under(cluster::keys::kSuccessions)) follow(key);
}

void Successions::follow(const std::string& key) {
  if (key.starts_with(cluster::keys::kSuccessions))
    index(cluster::keys::id_at_end_of(key), context_.read<Record>(register_.get(key)).if_sound());
}

void Successions::index(GuestId id, const std::optional<Record>& record) {
  if (const auto old = all_.extract(id)) {
    const Record& was = old.mapped();
    unended_.erase({was.name, id});
    ending_.erase(id);
    ended_[was.tenant].erase({was.end_number, id});
    if (was.final_backup) by_final_state_.erase(was.final_backup->state);
  }
  if (!record) return;
  all_[id] = *record;
  last_number_ = std::max({last_number_, record->number, record->end_number});
  if (record->stage == Stage::kEnding) ending_.insert(id);
  if (record->stage == Stage::kEnded) {
    ended_[record->tenant].emplace(record->end_number, id);
  } else {
    unended_.emplace(record->name, id);
  }
  if (record->final_backup && !record->final_backup->state.empty())
    by_final_state_[record->final_backup->state] = id;
}

void Successions::write(GuestId id, const std::optional<Record>& record) {
  index(id, record);
  const std::string key = cluster::keys::succession(id);
  register_.put(key, record ? std::optional(print_record(*record)) : std::nullopt);
  if (record) on_write_(id, *record);
}

// Questions.

const Successions::Record* Successions::find(GuestId succession) const {
  const auto found = all_.find(succession);
  return found == all_.end() ? nullptr : &found->second;
}

GuestId Successions::last_guest_of(GuestId succession) const {
  const GuestId guest = all_.at(succession).guest;
  return guest == GuestId{} ? succession : guest;
}

std::optional<GuestId> Successions::find_missing(const std::string& name) const {
  if (state_.quarantined().contains(name)) return std::nullopt;
  const Guest* listed = state_.find(name);
  for (auto at = unended_.lower_bound({name, {}}); at != unended_.end() && at->first == name;
       ++at) {
    if (find(at->second)->is_live() &&
        (!listed || succession_of(listed->record.spec) != at->second))
      return at->second;
  }
  return std::nullopt;
}

std::vector<GuestId> Successions::missing() const {
  std::vector<GuestId> found;
  for (const auto& [name, id] : unended_) {
    if (find_missing(name) == id) found.push_back(id);
  }
  return found;
}

Result<> Successions::check_is_live(const GuestSpec& spec) const {
  const Record* record = find(succession_of(spec));
  // Format 5 recorded a stop under the guest's own id.
  if (const Record* own = find(spec.id); own && !own->is_live() && own->guest == spec.id)
    record = own;
  if (!record && !replicator_.is_claimed()) return {};
  if (!record) return fail("the register has no record of it, so it was stopped long ago");
  if (!record->is_live()) return fail("it was stopped or discarded");
  if (record->guest != GuestId{} && record->guest != spec.id)
    return fail("it was replaced by a restore");
  return {};
}

std::optional<GuestId> Successions::find_by_final_state(const std::string& state) const {
  const auto found = by_final_state_.find(state);
  return found == by_final_state_.end() ? std::nullopt : std::optional(found->second);
}

bool Successions::has_final_backup(const std::string& state,
                                   const std::optional<std::string>& tenant) const {
  const std::optional<GuestId> id = find_by_final_state(state);
  return id && (!tenant || *tenant == find(*id)->tenant);
}

bool Successions::may_have_moved(GuestId succession, uint64_t generation) const {
  const Record* record = find(succession);
  return record && record->final_backup && record->final_backup->generation >= generation;
}

bool Successions::has_later_service(GuestId succession) const {
  const Record* own = find(succession);
  if (!own || own->name.empty()) return false;
  return std::ranges::any_of(all_, [&, first = Shard::name_of(own->name, 0)](const auto& each) {
    const Record& other = each.second;
    return other.name == first && other.tenant == own->tenant && other.number > own->number;
  });
}

// Starting.

Outcome<> Successions::check_name(const GuestSpec& spec, const Guest* replaced) const {
  if (!find(succession_of(spec)) && register_.bytes() > Register::kMostBytesForNewGuests) {
    return refuse(Refusal::Kind::kNoRoom,
                  "the register of names and tokens has reached {} MiB, so this cluster takes no "
                  "new guest: see docs/backups.md",
                  Register::kMostBytesForNewGuests >> 20);
  }
  const std::optional<GuestId> lost = find_missing(spec.name);
  if (!lost || lost == succession_of(spec) || replaced) return {};
  return tl::unexpected(
      Refusal{Refusal::Kind::kConflict,
              fmt::format("etcd has lost a guest named {0}, which nobody has stopped. `tercet "
                          "rebuild` or `tercet restore {0} --from-archive` brings it back, and "
                          "`tercet discard {1} --force` gives it up",
                          spec.name, last_guest_of(*lost)),
              "that name is taken: choose another, or ask the operator"});
}

Outcome<bool> Successions::may_continue_from(const std::string& state) const {
  const std::optional<GuestId> id = find_by_final_state(state);
  if (!id) return false;
  const std::string& successor = find(*id)->final_backup->successor;
  if (successor.empty()) return true;
  return refuse(Refusal::Kind::kUndone,
                "the guest of that file has been restored already, as {}, and the file lacks what "
                "it did since. Use a later backup, or --from-archive. Or leave --continue out, and "
                "review the calls with `tercet calls`",
                successor);
}

void Successions::begin(const GuestSpec& spec) {
  const GuestId id = succession_of(spec);
  Record record{spec.name,    spec.tenant,     spec.id, spec.archive.value.generation,
                Stage::kLive, last_number_ + 1};
  if (const Record* last = find(id)) {
    record.last_whole = last->last_whole;
    record.final_backup = last->final_backup;
  }
  if (record.final_backup && record.final_backup->successor.empty())
    record.final_backup->successor = spec.name;
  write(id, record);
  if (record.generation == 0) use_final_backup(spec);
}

// A fork uses the file up too: once it is released, it makes calls that the file lacks.
void Successions::use_final_backup(const GuestSpec& spec) {
  const std::optional<GuestId> id = find_by_final_state(spec.origin);
  if (!id || !find(*id)->final_backup->successor.empty()) return;
  Record record = *find(*id);
  record.final_backup->successor = spec.name;
  record.final_backup->has_moved = true;
  write(*id, record);
  const Guest* guest = state_.find(spec.id);
  if (guest && guest->assignment().fresh && spec.archive.value.restored_as == RestoredAs::kMove)
    continuing_.insert(spec.id);
}

void Successions::overrule(GuestSpec& spec) const {
  if (check_is_live(spec) || !format_rules::has_archive(spec.format)) return;
  const Record* record = find(succession_of(spec));
  ArchiveSettings& settings = spec.archive.value;
  settings.succession = succession_of(spec);
  settings.generation = std::max(settings.generation, record ? record->generation : 0) + 1;
  settings.hold = spec.allowed_calls.empty() ? Hold::kNone : Hold::kReview;
  settings.sent_in_review.clear();
}

bool Successions::may_start(const Guest& guest) const {
  const GuestSpec& spec = guest.record.spec;
  const auto is_in_its_way = [&](GuestId other) {
    return find(other)->name == spec.name || find_by_final_state(spec.origin) == other;
  };
  return replicator_.check_open() && check_is_live(spec) &&
         replicator_.is_stored(cluster::keys::succession(succession_of(spec))) &&
         std::ranges::none_of(ending_, is_in_its_way);
}

// Ending.

void Successions::end(const Guest& guest, const Ending& ending) {
  const GuestSpec& spec = guest.record.spec;
  if (continuing_.erase(spec.id) > 0 && guest.assignment().fresh) {
    if (const std::optional<GuestId> id = find_by_final_state(spec.origin)) {
      Record original = *find(*id);
      original.final_backup = {spec.origin, original.final_backup->generation};
      write(*id, original);
    }
  }
  if (!check_is_live(spec)) return;
  const Record* last = find(succession_of(spec));
  Record record = last ? *last : Record{.number = last_number_ + 1};
  record.name = spec.name;
  record.tenant = spec.tenant;
  record.guest = spec.id;
  record.generation = spec.archive.value.generation;
  record.set = spec.archive.value.set;
  record.was_starting = ending.was_starting;
  if (ending.is_archived_to_its_end) record.last_whole = spec.id;
  // Two guests may end in the same state, if one went on from the other's file and did nothing.
  Record earlier{.tenant = spec.tenant, .stage = Stage::kEnded, .end_number = last_number_ + 1};
  const bool is_final = !ending.final_state.empty() && !find_by_final_state(ending.final_state);
  // Any other file of a `stop --backup` cannot be continued, but may go on elsewhere as a fork.
  if (is_final || !guest.record.holder.empty()) {
    earlier.final_backup = record.final_backup;
    record.final_backup = {is_final ? ending.final_state : "", record.generation};
  }
  finish(succession_of(spec), std::move(record));
  // An earlier generation's file must still be refused. No succession has a later guest's id.
  if (earlier.final_backup && !earlier.final_backup->state.empty() &&
      spec.id != succession_of(spec))
    write(spec.id, earlier);
}

void Successions::give_up(GuestId succession) {
  TERCET_CHECK(find(succession) && find(succession)->is_live());
  register_.begin_step();
  finish(succession, *find(succession));
}

// The keepers seal it as they store the record, which they do before any later one.
void Successions::finish(GuestId id, Record record) {
  const bool is_sealed_with_it = record.set.empty() || record.set == register_.label().keepers;
  record.stage = is_sealed_with_it ? Stage::kEnded : Stage::kEnding;
  record.end_number = last_number_ + 1;
  write(id, record);
  prune(record.tenant);
  TERCET_CHECK(find(id));  // The archivers learn of a stop only from its record.
}

void Successions::tick() {
  for (const GuestId id : std::set(ending_)) {
    Record record = *find(id);
    if (!replicator_.is_stored(cluster::keys::succession(id), record.set)) continue;
    record.stage = Stage::kEnded;
    register_.begin_step();
    write(id, record);
  }
}

// A few at a time, since they join the transaction of a stop.
void Successions::prune(const std::string& tenant) {
  constexpr size_t kMostAtOnce = 4;
  const auto& ended = ended_[tenant];
  std::vector<std::pair<GuestId, std::optional<Record>>> changes;
  size_t later = ended.size();
  for (auto at = ended.begin(); later-- > kMostEnded && changes.size() < kMostAtOnce; ++at) {
    const Record& record = *find(at->second);
    if (!record.final_backup || later >= kMostFinalBackups) {
      changes.emplace_back(at->second, std::nullopt);
    } else if (!record.name.empty()) {
      changes.emplace_back(at->second, record).second->name.clear();
    }
  }
  for (const auto& [id, record] : changes) write(id, record);
}

}  // namespace tercet::controller
