#include "archiver/store/catalog.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "cluster/records/format5_records.h"
#include "common/base/codec.h"
#include "common/base/overloaded.h"

namespace tercet::archive {
namespace {

constexpr size_t kRememberedAgreements = 64;
// For hosts to fetch an exported state, or for the log to name an upgrade's module.
constexpr Duration kUnusedBlobLife = 1h;

template <class Key, class Value>
std::vector<Value> values_of(const std::map<Key, Value>& map) {
  std::vector<Value> values;
  values.reserve(map.size());
  for (const auto& [key, value] : map) values.push_back(value);
  return values;
}

void append_entries(LogRun& run, SavedEntries saved) {
  TERCET_CHECK(saved.first == run.last + 1);
  for (LoggedUpgrade& upgrade : saved.upgrades) {
    if (upgrade.index == saved.first) upgrade.epoch_before = run.last_epoch;
    run.upgrades.push_back(std::move(upgrade));
  }
  for (const Checkpoint& agreed : saved.agreed) {
    if (run.agreed.size() == kRememberedAgreements) run.agreed.erase(run.agreed.begin());
    run.agreed.push_back(agreed);
  }
  if (!run.has_open_entries()) {
    run.open = {.first = saved.first};
    run.closed_end = {.last = run.last,
                      .last_epoch = run.last_epoch,
                      .last_mac = run.last_mac,
                      .last_anchor = run.last_anchor,
                      .calendar_origin = run.calendar_origin};
  }
  run.last = run.open.last = saved.last;
  run.last_epoch = saved.last_epoch;
  run.last_mac = saved.last_mac;
  run.has_ended = false;
  run.last_anchor = saved.last_anchor;
  run.calendar_origin = saved.calendar_origin;
  run.open.size += saved.packed.bytes.size();
  run.open.weight += saved.weight;
  run.unfiled.push_back(std::move(saved.packed));
}

Catalog::Filing take_unfiled(LogRun& run, const Catalog::DrawName& draw_name) {
  TERCET_CHECK(run.has_open_entries());
  if (run.open.file.empty()) run.open.file = draw_name();
  return {run.open.file, std::exchange(run.unfiled, {})};
}

void close_open_logs(Succession& succession, const Catalog::DrawName& draw_name,
                     std::vector<Catalog::Filing>& closing) {
  for (LogRun& run : succession.runs) {
    if (!run.has_open_entries()) continue;
    closing.push_back(take_unfiled(run, draw_name));
    run.logs.push_back(std::exchange(run.open, {}));
  }
}

bool has_runs(const Succession* succession) { return succession && !succession->runs.empty(); }

// An old copy of etcd lacks guests that nobody has stopped. But the stop of a guest of format 4,
// which has no roster, may not have been recorded.
bool may_have_been_stopped(const Succession& succession) {
  return succession.notes.roster.ids.empty() || succession.runs.empty() ||
         succession.notes.stopped == succession.runs.back().spec.id;
}

}  // namespace

std::optional<Catalog> Catalog::parse(const Printed& printed) {
  Catalog catalog;
  Decoder decoder{ByteView(printed.rest)};
  for (const auto& each : decoder.take<std::vector<Succession>>())
    catalog.successions_[each.id] = each;
  for (const auto& each : decoder.take<std::vector<StoredBlob>>()) catalog.blobs_[each.hash] = each;
  for (const auto& each : decoder.take<std::vector<SiteRecords>>())
    catalog.sites_[each.site] = each;
  if (!decoder.at_end()) decoder.get(catalog.register_);
  if (!decoder.ok() || !decoder.at_end()) return std::nullopt;
  for (Decoder notes{ByteView(printed.notes)}; !notes.at_end();) {
    const auto id = notes.take<GuestId>();
    notes.get(catalog.succession(id).notes);
    if (!notes.ok()) return std::nullopt;
  }
  if (printed.quorum.empty()) return catalog;
  Decoder quorum{ByteView(printed.quorum)};
  catalog.peers_ = quorum.take<SetPeers>();
  for (const Standing& each : quorum.take<std::vector<Standing>>()) catalog.apply(each);
  if (!quorum.at_end()) {
    for (BundleLabel& label : quorum.take<std::vector<BundleLabel>>())
      catalog.bundles_.add(std::move(label));
    for (RegisterParts::Label& label : quorum.take<std::vector<RegisterParts::Label>>())
      catalog.register_parts_.add(std::move(label));
  }
  if (!quorum.ok() || !quorum.at_end()) return std::nullopt;
  return catalog;
}

Catalog::Printed Catalog::print() const {
  Printed printed{.rest = encode(values_of(successions_), values_of(blobs_), values_of(sites_))};
  // The last release can read it until a leader of format 6 has claimed the register.
  if (register_.promised > 0) encode_to(printed.rest, register_without_parts());
  for (const auto& [id, each] : successions_) encode_to(printed.notes, id, each.notes);
  if (!peers_) return printed;
  std::vector<Standing> standings;
  for (const auto& [id, each] : successions_) standings.push_back(standing_of(id));
  printed.quorum = encode(*peers_, standings);
  const std::vector<RegisterParts::Label> parts = register_parts_.labels();
  if (!bundles_.all().empty() || !parts.empty())
    encode_to(printed.quorum, bundles_.labels(), parts);
  return printed;
}

// The register's parts.

KeptRegister Catalog::register_without_parts() const {
  const auto& [mark, keepers, origins, entries, may_be_behind] = register_.copy;
  KeptRegister rest{register_.promised, {mark, keepers, origins, {}, may_be_behind}};
  for (const RegisterEntry& entry : entries) {
    if (!register_parts_.has(entry.key)) rest.copy.entries.push_back(entry);
  }
  return rest;
}

bool Catalog::give_register_part(const std::string& file, ByteView printed) {
  std::optional<std::vector<RegisterEntry>> given = register_parts_.fill(file, printed);
  if (!given) return false;
  std::vector<RegisterEntry>& entries = register_.copy.entries;
  const auto first = entries.insert(entries.end(), std::move_iterator(given->begin()),
                                    std::move_iterator(given->end()));
  std::ranges::inplace_merge(entries, first, {}, &RegisterEntry::key);
  return true;
}

void Catalog::forget_register() {
  register_.copy = {};
  register_parts_ = {};
}

std::map<std::string, Bytes> Catalog::repack_register(size_t size, const DrawName& draw_name) {
  return register_parts_.repack(peers_ ? register_.copy.entries : std::span<const RegisterEntry>(),
                                size, draw_name);
}

// Changes.

Succession& Catalog::succession(GuestId id) {
  if (const auto bundle = bundles_.with_succession(id)) unbundle(*bundle);
  return successions_.try_emplace(id, Succession{id}).first->second;
}

Succession& Catalog::known_succession(GuestId id) {
  TERCET_CHECK(find(id) != nullptr);
  return succession(id);
}

void Catalog::put_blob(const StoredBlob& blob) {
  if (const auto bundle = bundles_.with_module(blob.hash)) unbundle(*bundle);
  blobs_[blob.hash] = blob;
}

bool Catalog::can_apply(const CatalogChange& change) const {
  const auto continues = [this](const AppendEntries& appended) {
    return has_runs(find(appended.succession)) &&
           find(appended.succession)->runs.back().last + 1 == appended.saved.first;
  };
  return std::visit(
      Overloaded{
          continues,
          [&](const FiledEntries& filed) { return continues(filed.appended); },
          [&](const ReviseSpec& revised) { return has_runs(find(succession_of(revised.spec))); },
          [&](const EndRun& ended) { return has_runs(find(ended.succession)); },
          [](const auto&) { return true; },
      },
      change);
}

void Catalog::apply(CatalogChange change) {
  std::visit(
      Overloaded{
          [&](BeginRun& begun) { begin_run(std::move(begun)); },
          [&](AppendEntries& appended) {
            Succession& fed = known_succession(appended.succession);
            // A gateway that still sends entries has the guest, whatever etcd says.
            fed.notes.stopped_for = fed.refused_for = {};
            append_entries(fed.runs.back(), std::move(appended.saved));
          },
          [&](ReviseSpec& revised) {
            LogRun& run = known_succession(succession_of(revised.spec)).runs.back();
            run.spec = std::move(revised.spec);
          },
          [&](AddBase& added) { add_base(std::move(added)); },
          [&](AdoptRuns& adopted) { adopt_runs(std::move(adopted)); },
          [&](const StopNotice& stop) {
            if (find(stop.succession)) succession(stop.succession).notes.stopped = stop.guest;
          },
          [&](FiledEntries& filed) { apply(std::move(filed.appended)); },
          [](const SkipBlocks&) {},
          [&](const Standing& standing) {
            Succession& own = succession(standing.succession);
            own.generation = std::max(own.generation, standing.generation);
            own.standing = standing;
          },
          [&](SetPeers& peers) { peers_ = std::move(peers); },
          [&](const StopVouching& old) {
            for (LogRun& run : succession(old.succession).runs) run.is_copy = true;
          },
          [&](const AskSeal& seal) {
            uint64_t& generation = succession(seal.succession).generation;
            generation = std::max(generation, seal.generation);
          },
          [&](const StoredBlob& blob) { put_blob(blob); },
          [&](SiteRecords& site) { put_site(std::move(site)); },
          [&](const ClaimRegister& claim) { register_.promised = claim.term; },
          [&](StoreRegister& sent) {
            if (!sent.after) register_parts_ = {};
            for (const RegisterEntry& entry : sent.copy.entries)
              register_parts_.on_changed(entry.key);
            store_register(std::move(sent));
          },
          [&](SetRoster& set) { succession(set.succession).notes.roster = std::move(set.roster); },
          [&](const EndRun& ended) {
            known_succession(ended.succession).runs.back().has_ended = true;
          },
      },
      change);
}

// A copy has the cold pages of snapshots, but not those of exported states.
void Catalog::mark_as_copy() {
  for (auto& [id, each] : successions_) each.mark_as_copy();
  bundles_.mark_as_copies();
  register_.copy.may_be_behind = true;
  std::erase_if(blobs_, [](const auto& blob) { return !blob.second.cold.ref.hash.is_zero(); });
}

void Catalog::replace_runs(GuestId id, std::vector<LogRun> runs, const Catalog& source) {
  for (const std::string& module : modules_used_by(runs)) {
    if (const StoredBlob* blob = source.find_blob(module); blob && !find_blob(module))
      put_blob(*blob);
  }
  succession(id).runs = std::move(runs);
}

void Catalog::begin_run(BeginRun begun) {
  const GuestSpec& spec = begun.spec;
  LogRun run{begun.number, spec, begun.first, begun.whole_at, begun.first - 1};
  if (begun.first == Checkpoint{}.index && spec.origin.empty() && !spec.first_revision)
    run.bases.push_back({.spec = spec, .modules = {spec.module}, .taken = spec.born});
  succession(succession_of(spec)).runs.push_back(std::move(run));
}

void Catalog::add_base(AddBase added) {
  std::vector<LogRun>& runs = succession(succession_of(added.base.spec)).runs;
  const auto run = std::ranges::find(runs, added.run, &LogRun::number);
  if (run != runs.end()) run->bases.push_back(std::move(added.base));
}

void Catalog::adopt_runs(AdoptRuns adopted) {
  Succession& own = succession(adopted.succession);
  uint64_t number = own.runs.empty() ? 0 : own.runs.back().number;
  // Of the runs that have a moment, the last is asked. That must be the longest, and a witness.
  const auto rank = [](const LogRun& run) { return std::pair(run.end(), !run.is_copy); };
  for (LogRun& run : own.runs) {
    if (std::ranges::count(adopted.kept, run.number) == 0) continue;
    const auto later = std::ranges::find_if(
        adopted.runs, [&](const LogRun& other) { return rank(other) >= rank(run); });
    adopted.runs.insert(later, std::move(run));
  }
  own.runs = std::move(adopted.runs);
  for (LogRun& run : own.runs) run.number = ++number;
  own.generation = std::max(own.generation, adopted.generation);
  own.notes = std::move(adopted.notes);
  own.unlisted_since = adopted.unlisted_since;
}

void Catalog::put_site(SiteRecords site) {
  unbundle_all();
  std::set<GuestId> taken_over;
  for (const SiteRecords::Guest& guest : site.guests) taken_over.insert(guest.succession);
  for (auto& [id, former] : sites_) {
    std::erase_if(former.guests,
                  [&](const auto& guest) { return taken_over.contains(guest.succession); });
  }
  SiteRecords& stored = sites_[site.site];
  stored = std::move(site);
}

void Catalog::store_register(StoreRegister sent) {
  // The leader has read the sites. Only they had the stops of format 5.
  for (const auto& [id, is_stopped] :
       sites_.empty() ? std::map<GuestId, bool>() : unlisted_successions()) {
    Succession& each = succession(id);
    if (is_stopped && !each.runs.empty()) each.notes.stopped = each.runs.back().spec.id;
  }
  sites_.clear();

  std::vector<RegisterEntry> entries;
  if (sent.after) entries = std::move(register_.copy.entries);
  for (RegisterEntry& entry : sent.copy.entries) {
    auto at = std::ranges::lower_bound(entries, entry.key, {}, &RegisterEntry::key);
    if (at == entries.end() || at->key != entry.key) at = entries.insert(at, {entry.key});
    at->value = std::move(entry.value);
    if (!at->value) entries.erase(at);
  }
  register_ = {std::max(register_.promised, sent.copy.mark.term), std::move(sent.copy)};
  register_.copy.entries = std::move(entries);
}

Catalog::Filing Catalog::file_entries(GuestId succession, const DrawName& draw_name) {
  return take_unfiled(successions_.at(succession).runs.back(), draw_name);
}

std::vector<Catalog::Filing> Catalog::close_logs(const DrawName& draw_name) {
  std::vector<Filing> closing;
  for (auto& [id, each] : successions_) close_open_logs(each, draw_name, closing);
  return closing;
}

std::vector<Catalog::Filing> Catalog::close_logs_of(GuestId succession, const DrawName& draw_name) {
  std::vector<Filing> closing;
  if (const auto loose = successions_.find(succession); loose != successions_.end())
    close_open_logs(loose->second, draw_name, closing);
  return closing;
}

// Bundles.

void Catalog::give_bundle(Bundles::Number number, Bundle bundle) {
  for (const auto& [id, each] : bundle.successions) TERCET_CHECK(!successions_.contains(id));
  bundles_.fill(number, std::move(bundle));
}

void Catalog::unbundle(Bundles::Number number) {
  unbundled_files_.push_back(bundles_.all().at(number).label.file);
  Bundle bundle = bundles_.take(number);
  for (const auto& [file, size] : bundle.files()) unbundled_files_.push_back(file);
  successions_.merge(bundle.successions);
  blobs_.merge(bundle.modules);
  TERCET_CHECK(bundle.successions.empty() && bundle.modules.empty());
}

bool Catalog::drop_bundle(const std::string& file) {
  const std::optional<Bundles::Number> number = bundles_.stored_in(file);
  if (number) unbundle(*number);
  return number.has_value();
}

bool Catalog::undo_file(const std::string& file) {
  return drop_bundle(file) || register_parts_.undo(file);
}

void Catalog::unbundle_all() {
  while (!bundles_.all().empty()) unbundle(bundles_.all().begin()->first);
}

void Catalog::unbundle_due(Duration keep_stopped) {
  for (const Bundles::Number number : bundles_.list_due(keep_stopped)) unbundle(number);
}

// Those that stay as they are for longest go together, and the rest stay loose. So the guests of a
// bundle come due at about the same time, and one that was undone early does not spoil the next.
std::map<std::string, Bytes> Catalog::bundle_stopped(size_t size, Duration keep_stopped,
                                                     const DrawName& draw_name) {
  if (!peers_ || !register_.copy.exists() || !sites_.empty()) return {};
  std::vector<std::pair<Duration, GuestId>> stopped;
  for (const auto& [id, each] : successions_) {
    // It has been stopped since the last pruning, so all that follows a stop has come.
    if (!each.unlisted_since || each.notes.stopped_for == Duration{}) continue;
    if (const Duration time = time_to_bundle_for(each, keep_stopped); time > Duration{})
      stopped.emplace_back(time, id);
  }
  if (stopped.size() < size) return {};
  std::ranges::sort(stopped, std::greater());

  std::map<std::string, size_t> module_users;
  for (const auto& [id, each] : successions_) {
    for (const std::string& module : modules_used_by(each.runs)) ++module_users[module];
  }
  std::map<std::string, Bytes> files;
  std::vector<GuestId> ids;
  for (const auto& [time, id] : stopped) {
    ids.push_back(id);
    if (ids.size() < size) continue;
    Bundle bundle = take_out(std::exchange(ids, {}), module_users);
    const auto& [name, content] = *files.emplace(draw_name(), bundle.print()).first;
    bundles_.fill(bundles_.add({name, content.size()}), std::move(bundle));
  }
  return files;
}

// A module goes along if no other guest has it, and so leaves when its last guest does.
Bundle Catalog::take_out(std::span<const GuestId> ids,
                         const std::map<std::string, size_t>& module_users) {
  Bundle bundle;
  std::map<std::string, size_t> users;
  for (const GuestId id : ids) {
    successions_.at(id).standing = standing_of(id);
    const Succession& each = bundle.successions.insert(successions_.extract(id)).position->second;
    for (const std::string& module : modules_used_by(each.runs)) ++users[module];
  }
  for (const auto& [module, count] : users) {
    const StoredBlob* blob = find_blob(module);
    if (!blob) continue;
    bundle.module_sizes[module] = blob->size;
    if (count == module_users.at(module) && !bundles_.uses_module(module))
      bundle.modules.insert(blobs_.extract(module));
  }
  return bundle;
}

// Retention.

std::set<GuestId> Catalog::successions_with_recorded_stops() const {
  std::set<std::string_view> recorded;
  for (const auto& [id, site] : sites_) {
    for (const SiteRecords::Record& record : site.records) recorded.insert(record.key);
  }
  std::set<GuestId> stopped;
  for (const auto& [id, each] : successions_) {
    if (each.runs.empty()) continue;
    const GuestSpec& spec = each.runs.back().spec;
    if (recorded.contains(cluster::format5::stop_key(spec.tenant, spec.id))) stopped.insert(id);
  }
  return stopped;
}

void Catalog::grow_older(Duration passed, const std::set<GuestId>& refused) {
  for (const GuestId id : successions_with_recorded_stops())
    succession(id).notes.stopped = succession(id).runs.back().spec.id;
  const std::set<GuestId> listed = listed_successions();
  for (auto& [id, each] : successions_) {
    const bool was_stopped =
        each.unlisted_since && !listed.contains(id) && may_have_been_stopped(each);
    each.notes.stopped_for = was_stopped ? each.notes.stopped_for + passed : Duration{};
    if (refused.contains(id)) each.refused_for += passed;
  }
  for (auto& [hash, blob] : blobs_) blob.age += passed;
  bundles_.grow_older(passed);
}

void Catalog::prune(WallTime now, Duration keep_stopped) {
  unbundle_due(keep_stopped);
  const std::set<GuestId> listed = listed_successions();
  WallTime newest;
  for (const auto& [id, site] : sites_) newest = std::max(newest, site.written);
  std::erase_if(sites_, [&](const auto& site) {
    return site.second.guests.empty() && site.second.written < newest &&
           now - newest > keep_stopped;
  });
  for (auto& [id, each] : successions_) {
    each.unlisted_since = listed.contains(id)
                              ? std::nullopt
                              : std::optional(std::min(each.unlisted_since.value_or(now), now));
    if (each.unlisted_since &&
        std::min(now - *each.unlisted_since, each.notes.stopped_for) >= keep_stopped)
      each.runs.clear();
    prune_runs(each, now);
  }
  // The seal of a restore is kept for good, since a cut-off original may come back at any time. A
  // guest that was only stopped has been fenced, so its seal goes with its record.
  std::erase_if(successions_, [&](const auto& item) {
    const Succession& each = item.second;
    const bool was_only_stopped =
        each.was_only_stopped() && register_.copy.exists() && !is_in_register(each.id);
    // A promise comes before the first entries, and a head before the copy.
    const bool awaits_runs =
        each.notes.stopped_for < (was_only_stopped ? keep_stopped : kUnusedBlobLife) &&
        each.standing.promise != Promise{};
    return each.runs.empty() && !awaits_runs && (each.generation == 0 || was_only_stopped);
  });
  prune_blobs();
}

void Catalog::prune_at_start(WallTime now, Duration keep_stopped) {
  unbundle_due(keep_stopped);
  std::set<std::string> released = modules_in_use();
  prune(now, keep_stopped);
  for (const std::string& module : modules_in_use()) released.erase(module);
  for (const std::string& module : released) {
    if (!bundles_.uses_module(module)) blobs_.erase(module);
  }
}

void Catalog::prune_runs(Succession& succession, WallTime now) const {
  std::vector<LogRun>& runs = succession.runs;
  if (runs.empty()) return;
  const std::optional<ReplayRange> best = best_range(succession);
  const uint64_t best_run = best ? best->run->number : 0;
  const Index best_base = best ? best->base->checkpoint.index : 0;
  const std::optional<ReplayRange> earliest =
      range_at(succession, succession.oldest_moment_kept(now));
  const uint64_t first_run = earliest ? earliest->run->number : 0;
  Index first_base = earliest ? earliest->base->checkpoint.index : 0;
  if (first_run == best_run) first_base = std::min(first_base, best_base);

  std::erase_if(runs, [&, newest = runs.back().number](const LogRun& run) {
    return run.number < first_run || (run.number != newest && run.bases.empty());
  });
  if (!earliest) return;
  TERCET_CHECK(runs.front().number == first_run);
  runs.front().drop_before(first_base);
}

void Catalog::prune_blobs() {
  // No guest is to depend on another's bundle.
  for (const std::string& module : modules_in_use()) {
    if (const auto bundle = bundles_.with_module(module)) unbundle(*bundle);
  }
  std::erase_if(blobs_, [this, needed = modules_in_use()](const auto& blob) {
    return !needed.contains(blob.first) && !bundles_.uses_module(blob.first) &&
           blob.second.age > kUnusedBlobLife;
  });
}

// Questions.

std::set<GuestId> Catalog::listed_successions() const {
  std::set<GuestId> listed;
  for (const auto& [id, each] : successions_) {
    if (register_.copy.exists() && !each.runs.empty() &&
        each.notes.stopped != each.runs.back().spec.id) {
      listed.insert(id);
    }
  }
  for (const auto& [id, site] : sites_) {
    for (const SiteRecords::Guest& guest : site.guests) listed.insert(guest.succession);
  }
  return listed;
}

std::map<GuestId, bool> Catalog::unlisted_successions() const {
  const std::set<GuestId> listed = listed_successions(),
                          stopped = successions_with_recorded_stops();
  std::map<GuestId, bool> unlisted;
  for (const auto& [id, each] : successions_) {
    if (!listed.contains(id)) unlisted[id] = stopped.contains(id) || may_have_been_stopped(each);
  }
  return unlisted;
}

std::vector<StoredBlob> Catalog::modules_for(const Succession& succession) const {
  std::vector<StoredBlob> modules;
  for (const std::string& hash : modules_used_by(succession.runs)) {
    if (const StoredBlob* blob = find_blob(hash)) modules.push_back(*blob);
  }
  return modules;
}

std::set<std::string> Catalog::modules_in_use() const {
  std::set<std::string> used;
  for (const auto& [id, each] : successions_) used.merge(modules_used_by(each.runs));
  return used;
}

std::map<std::string, uint64_t> Catalog::bytes_beside_running_guests() const {
  const std::set<GuestId> listed = listed_successions();
  std::map<std::string, uint64_t> bytes;
  for (const auto& [tenant, use] : bundles_.tenants()) bytes[tenant] = use.files + use.modules;
  std::set<std::pair<std::string, std::string>> counted;
  for (const auto& [id, each] : successions_) {
    if (each.runs.empty()) continue;
    const std::string& tenant = each.runs.back().spec.tenant;
    uint64_t& sum = bytes[tenant];
    for (const std::string& module : modules_used_by(each.runs)) {
      const StoredBlob* blob = find_blob(module);
      if (blob && !bundles_.counts_module(tenant, module) && counted.emplace(tenant, module).second)
        sum += blob->size;
    }
    if (!listed.contains(id)) sum += each.bytes();
  }
  return bytes;
}

const Succession* Catalog::find(GuestId succession) const {
  const auto found = successions_.find(succession);
  return found == successions_.end() ? bundles_.find(succession) : &found->second;
}

std::vector<GuestId> Catalog::all_successions() const {
  std::vector<GuestId> all = bundles_.page_after(0, SIZE_MAX).successions;
  for (const auto& [id, each] : successions_) all.push_back(id);
  return all;
}

std::vector<GuestId> Catalog::find_named(const std::string& name) const {
  std::vector<GuestId> found = bundles_.find_named(name);
  for (const auto& [id, each] : successions_) {
    if (!each.runs.empty() && each.runs.back().spec.name == name) found.push_back(id);
  }
  std::ranges::sort(found);
  return found;
}

size_t Catalog::count_guests() const {
  return bundles_.count_guests() + std::ranges::count_if(successions_, [](const auto& each) {
           return !each.second.runs.empty();
         });
}

SuccessionNotes Catalog::notes_of(const Succession& succession) const {
  SuccessionNotes notes = succession.notes;
  notes.stopped_for += bundles_.age_of(succession.id);
  return notes;
}

bool Catalog::is_in_register(GuestId succession) const {
  return std::ranges::binary_search(register_.copy.entries, cluster::keys::succession(succession),
                                    {}, &RegisterEntry::key);
}

// A roster also counts any members that its set had too many.
uint32_t Catalog::set_size() const {
  size_t size = peers_ ? peers_->size : 0;
  for (const auto& [id, each] : successions_)
    size = std::max(size, std::min(each.notes.roster.ids.size(), kFullSet));
  return size;
}

bool Catalog::was_only_stopped(GuestId id) const {
  if (const auto bundled = bundles_.summary_of(id)) return bundled->was_only_stopped;
  return find(id) && find(id)->was_only_stopped();
}

Standing Catalog::standing_of(GuestId id) const {
  if (const auto bundled = bundles_.summary_of(id)) return bundled->standing;
  const Succession* own = find(id);
  Standing standing = own ? own->standing : Standing{};
  standing.succession = id;
  if (!own) return standing;
  standing.generation = own->generation;
  if (standing.set_size == 0) standing.set_size = own->notes.roster.ids.size();
  if (!own->runs.empty()) {
    const Promise followed{own->runs.back().end().generation, own->runs.back().last_epoch};
    if (standing.promise.is_before(followed)) standing.promise = followed;
  }
  if (const std::optional<ReplayRange> range = best_range(*own)) {
    standing.head = std::max(standing.head, range->end);
    standing.vouches |= !range->run->is_copy;
  }
  return standing;
}

const StoredBlob* Catalog::find_blob(const std::string& hash) const {
  const auto found = blobs_.find(hash);
  return found == blobs_.end() ? bundles_.find_module(hash) : &found->second;
}

const StoredBlob* Catalog::find_blob_in(const std::string& file) const {
  const std::optional<Bundles::FileUse> use = bundles_.with_file(file);
  for (const auto& [hash, blob] : use ? bundles_.all().at(use->bundle).modules : blobs_) {
    if (blob.file == file) return &blob;
  }
  return nullptr;
}

FileSizes Catalog::files() const {
  FileSizes files = loose_files();
  for (const auto& [number, each] : bundles_.all()) files.merge(bundles_.files_in(number));
  return files;
}

FileSizes Catalog::loose_files() const {
  FileSizes files;
  for (const auto& [hash, blob] : blobs_) files[blob.file] = blob.size;
  for (const auto& [id, each] : successions_) each.list_files(files);
  for (const auto& [number, each] : bundles_.all()) files[each.label.file] = each.label.size;
  for (const RegisterParts::Label& part : register_parts_.labels()) files[part.file] = part.size;
  return files;
}

std::set<std::string> Catalog::files_of(const Succession& succession) const {
  std::set<std::string> names;
  for (std::string& file : files_of_runs(succession.runs)) names.insert(std::move(file));
  for (const StoredBlob& module : modules_for(succession)) names.insert(module.file);
  return names;
}

std::optional<ReplayRange> Catalog::range_from(const LogRun& run, const ReplayBase& base) const {
  const auto is_stored = [&](const std::string& module) { return find_blob(module) != nullptr; };
  if (!std::ranges::all_of(base.modules, is_stored)) return std::nullopt;
  ReplayPoint end = run.end();
  for (const LoggedUpgrade& upgrade : run.upgrades) {
    if (upgrade.index < base.checkpoint.index || is_stored(upgrade.module)) continue;
    end = {end.generation, upgrade.epoch_before, upgrade.index - 1};
    break;
  }
  if (end.index < std::max(run.whole_at, base.checkpoint.index)) return std::nullopt;
  return ReplayRange{&run, &base, end};
}

std::optional<ReplayRange> Catalog::best_range(const LogRun& run) const {
  std::optional<ReplayRange> best;
  for (auto base = run.bases.rbegin(); base != run.bases.rend(); ++base) {
    const auto range = range_from(run, *base);
    if (range && (!best || range->end > best->end)) best = range;
    if (best && best->end.index == run.last) break;
  }
  return best;
}

std::optional<ReplayRange> Catalog::best_range(const Succession& succession) const {
  for (auto run = succession.runs.rbegin(); run != succession.runs.rend(); ++run) {
    if (const auto range = best_range(*run)) return range;
  }
  return std::nullopt;
}

std::optional<ReplayRange> Catalog::range_at(const Succession& succession, WallTime time) const {
  std::optional<ReplayRange> newest;
  for (const LogRun& run : succession.runs) {
    for (const ReplayBase& base : run.bases) {
      if (const auto range = base.taken <= time ? range_from(run, base) : std::nullopt)
        newest = range;
    }
  }
  return newest;
}

std::optional<ReplayRange> Catalog::range_through(const Succession& succession,
                                                  WallTime time) const {
  const std::optional<ReplayRange> range = range_at(succession, time);
  if (!range || range->end.index < range->run->last) return std::nullopt;
  if (range->run == &succession.runs.back() || time <= range->run->ends_at()) return range;
  const GuestSpec& next = std::next(range->run)->spec;
  return next.id != range->run->spec.id && time < next.born ? range : std::nullopt;
}

}  // namespace tercet::archive
