#include "controller/past/successions.h"

#include "cluster/records/keys.h"
#include "common/base/check.h"
#include "common/base/probe.h"
#include "common/model/shard_choice.h"

namespace tercet::controller {

using Stage = cluster::SuccessionRecord::Stage;

namespace {

bool is_of_unopened_service(const GuestSpec& spec, const ClusterState& state) {
  if (!is_unopened_shard(spec)) return false;
  const Shard& shard = *spec.shard.value;
  for (uint32_t number = 0; number < shard.count; ++number) {
    const Guest* other = state.find(Shard::name_of(shard.service, number));
    if (other && !is_unopened_shard(other->record.spec)) return false;
  }
  return true;
}

}  // namespace

Successions::Successions(const cluster::Context& context, const ClusterState& state,
                         Register& records, RegisterReplicator& replicator, Past& past)
    : context_(context), state_(state), register_(records), replicator_(replicator), past_(past) {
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
    ended_.erase({was.end_number, id});
    if (was.final_backup) by_final_state_.erase(was.final_backup->state);
  }
  if (!record) return;
  all_[id] = *record;
  last_number_ = std::max({last_number_, record->number, record->end_number});
  if (record->stage == Stage::kEnding) ending_.insert(id);
  if (record->stage == Stage::kEnded) {
    ended_.emplace(record->end_number, id);
  } else {
    unended_.emplace(record->name, id);
  }
  if (record->final_backup && !record->final_backup->state.empty())
    by_final_state_[record->final_backup->state] = id;
}

// An ended record keeps its place in its page, so that it is not forgotten after later ones.
void Successions::write(GuestId id, const Record& record) {
  if (record.stage != Stage::kEnded || all_.contains(id) || !replace_packed(id, record)) {
    index(id, record);
    register_.put(cluster::keys::succession(id), print_record(record));
    replace_packed(id, std::nullopt);
  }
  on_write_(id, record);
}

// Questions.

std::optional<Successions::Record> Successions::find(GuestId succession) const {
  if (const auto found = all_.find(succession); found != all_.end()) return found->second;
  auto packed = find_packed(succession.value);
  if (!packed || packed->first != succession) return std::nullopt;
  return std::move(packed->second);
}

GuestId Successions::last_guest_of(GuestId succession) const {
  const GuestId guest = find(succession).value().guest;
  return guest == GuestId{} ? succession : guest;
}

std::optional<GuestId> Successions::find_missing(const std::string& name) const {
  if (state_.quarantined().contains(name)) return std::nullopt;
  const Guest* listed = state_.find(name);
  for (auto at = unended_.lower_bound({name, {}}); at != unended_.end() && at->first == name;
       ++at) {
    if (all_.at(at->second).is_live() &&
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
  std::optional<Record> record = find(succession_of(spec));
  // Format 5 recorded a stop under the guest's own id.
  if (auto own = find(spec.id); own && !own->is_live() && own->guest == spec.id)
    record = std::move(own);
  if (!record && !replicator_.is_claimed()) return {};
  if (!record) return fail("the register has no record of it, so it was stopped long ago");
  if (!record->is_live()) return fail("it was stopped or discarded");
  if (record->guest != GuestId{} && record->guest != spec.id)
    return fail("it was replaced by a restore");
  return {};
}

std::optional<GuestId> Successions::find_by_final_state(const std::string& state) const {
  if (const auto found = by_final_state_.find(state); found != by_final_state_.end())
    return found->second;
  const auto packed = state.empty() ? std::nullopt : find_packed(cluster::past_key_of(state));
  if (!packed || all_.contains(packed->first)) return std::nullopt;
  const std::optional<cluster::FinalBackup>& file = packed->second.final_backup;
  return file && file->state == state ? std::optional(packed->first) : std::nullopt;
}

bool Successions::has_final_backup(const std::string& state,
                                   const std::optional<std::string>& tenant) const {
  const std::optional<GuestId> id = find_by_final_state(state);
  return id && (!tenant || *tenant == find(*id)->tenant);
}

bool Successions::may_have_moved(GuestId succession, uint64_t generation) const {
  const std::optional<Record> record = find(succession);
  return record && record->final_backup && record->final_backup->generation >= generation;
}

bool Successions::has_later_service(GuestId succession) const {
  const std::optional<Record> own = find(succession);
  if (!own || own->name.empty()) return false;
  const auto is_later = [&, first = Shard::name_of(own->name, 0)](const Record& other) {
    return other.name == first && other.number > own->number && !other.was_unopened;
  };
  const auto is_later_unpacked = [&](const auto& each) {
    return each.second.tenant == own->tenant && is_later(each.second);
  };
  const auto is_later_packed = [&](const cluster::PastEntry& entry) {
    return is_later(cluster::unpack_succession(entry).value_or(Record{}));
  };
  return std::ranges::any_of(all_, is_later_unpacked) ||
         std::ranges::any_of(past_.stops().entries_of(own->tenant), is_later_packed);
}

// Starting.

Outcome<> Successions::check_name(const GuestSpec& spec, const Guest* replaced) const {
  if (past_.is_full() && !find(succession_of(spec))) {
    return refuse(Refusal::Kind::kNoRoom,
                  "the register of names and tokens is full, so this cluster takes no new guest: "
                  "see docs/backups.md");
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
  const std::string successor = find(*id)->final_backup->successor;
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
  if (const std::optional<Record> last = find(id)) {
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
  const std::optional<Record> record = find(succession_of(spec));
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
  const std::optional<Record> last = find(succession_of(spec));
  Record record = last ? *last : Record{.number = last_number_ + 1};
  record.name = spec.name;
  record.tenant = spec.tenant;
  record.guest = spec.id;
  record.generation = spec.archive.value.generation;
  record.set = spec.archive.value.set;
  record.was_starting = ending.was_starting;
  record.was_unopened = is_of_unopened_service(spec, state_);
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
  TERCET_CHECK(all_.contains(id));  // Only a key of its own makes every archiver seal it.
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

// Packing.

std::optional<std::pair<GuestId, Successions::Record>> Successions::find_packed(
    uint64_t key) const {
  std::optional<PastPages::Found> found = past_.stops().find(key);
  if (!found) found = past_.files().find(key);
  std::optional<Record> record = found ? cluster::unpack_succession(found->entry) : std::nullopt;
  if (!record) return std::nullopt;
  record->tenant = std::move(found->tenant);
  return std::pair(GuestId{found->entry.key}, std::move(*record));
}

bool Successions::replace_packed(GuestId id, const std::optional<Record>& record) {
  bool is_packed = false;
  for (PastPages* pages : {&past_.stops(), &past_.files()}) {
    const std::optional<PastPages::Found> found = pages->find(id.value);
    if (!found) continue;
    is_packed = true;
    pages->replace(found->tenant, id.value,
                   record ? std::optional(cluster::pack_succession(id, *record)) : std::nullopt);
  }
  return is_packed;
}

// An archiver seals a succession that it has never heard of only for a key of its own. And the next
// leader finds the highest number only among those.
void Successions::pack() {
  for (size_t due = past_.count_due(ended_.size()); due > 0; --due) {
    const auto [number, oldest] = *ended_.begin();
    if ((number > 0 && number == last_number_) ||
        !replicator_.is_stored(cluster::keys::succession(oldest)))
      return;
    pack(oldest);
  }
}

void Successions::pack(GuestId id) {
  TERCET_PROBE("controller: packed a stop");
  const Record record = all_.at(id);
  register_.begin_step();
  replace_packed(id, std::nullopt);
  past_.stops().add(record.tenant, cluster::pack_succession(id, record));
  index(id, std::nullopt);
  register_.put(cluster::keys::succession(id), std::nullopt);
  drop_old_pages(record.tenant);
}

void Successions::drop_old_pages(const Tenant& tenant) {
  PastPages &stops = past_.stops(), &files = past_.files();
  if (stops.size_without_oldest(tenant).entries < kMostEnded) return;
  for (const cluster::PastEntry& entry : stops.oldest_of(tenant)) {
    std::optional<Record> record = cluster::unpack_succession(entry);
    if (!record || !record->final_backup || files.find(entry.key)) continue;
    record->name.clear();
    register_.begin_step();
    files.add(tenant, cluster::pack_succession(GuestId{entry.key}, std::move(*record)));
  }
  stops.drop_oldest(tenant);
  while (files.size_without_oldest(tenant).entries >= kMostFinalBackups) files.drop_oldest(tenant);
}

}  // namespace tercet::controller
