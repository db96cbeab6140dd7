#include "archiver/core/cold_archive.h"

#include "archiver/core/cold_replay.h"
#include "common/base/codec.h"
#include "common/base/probe.h"
#include "common/runtime/offload.h"
#include "guest/cold/tree_scrub.h"
#include "host/storage/file_name.h"
#include "host/storage/snapshot_file.h"
#include "protocol/core/frame.h"

namespace tercet::archive {
namespace {

// Blocks.
bool has_listed_damage(const cold::SharedVersion& version) {
  cold::ColdTree tree(version);
  return std::ranges::any_of(version->file->damage(), [&](const cold::PageFile::Damage& damage) {
    return tree.find(damage.at).value_or(damage.ref) == damage.ref;
  });
}

}  // namespace

Bytes key_of_cold_pages(const Secret& key_of_files, GuestId succession) {
  const ByteView key(reinterpret_cast<const char*>(key_of_files.data()), key_of_files.size());
  return keyed_hash(key, encode(ByteView("cold pages"), succession, 0)) +
         keyed_hash(key, encode(ByteView("cold pages"), succession, 1));
}

std::string name_of_page_file(GuestId succession) {
  return storage::file_name(storage::kColdPagesPrefix, succession.value);
}

std::shared_ptr<cold::PageFile> archived_page_file(Disk& disk, const Secret& key_of_files,
                                                   GuestId succession, cold::CacheLimits limits) {
  const auto open = [&disk, succession, key = key_of_cold_pages(key_of_files, succession)] {
    return host::open_file_of_pages(disk, succession).map([&](auto file) {
      return encrypt_cold_pages(std::move(file), key);
    });
  };
  return std::make_shared<cold::PageFile>(open, limits);
}

ColdArchive::ColdArchive(Loop& loop, ArchiveStore& store, cold::CacheLimits limits,
                         const std::function<void(GuestId)>& on_damage)
    : loop_(loop),
      store_(store),
      limits_(limits),
      on_damage_(on_damage),
      keeper_(loop,
              {.list_guests =
                   [this] {
                     std::vector<GuestId> all;
                     for (const auto& [succession, entry] : entries_) all.push_back(succession);
                     return all;
                   },
               .shelf_of =
                   [this](GuestId id) { return entries_.contains(id) ? &shelf_of(id) : nullptr; },
               .connect_to_giver = [](GuestId, size_t) { return std::nullopt; },
               .count_log_syncs = [this] { return store_.last_block(); },
               .on_damage =
                   [this, on_damage](GuestId id) {
                     want_fetch(id);
                     on_damage(id);
                   },
               .on_disk_failure = [this](const Error& error) { store_.give_up(error); }}),
      timer_(loop.make_timer([this] { do_housekeeping(); })) {
  for (const auto& [succession, root] : roots_in_catalog()) {
    Entry& entry = entry_of(succession);
    entry.shelf.file->expect_size(root.file_size);
    entry.named[root.ref] = entry.shelf.stored = entry.shelf.file->pin(root.ref);
  }
  // A file that has been lost is thus found now, and fetched again without awaiting a scrub.
  for (auto& [succession, entry] : entries_) {
    cold::TreeNode node;
    entry.wants_fetch =
        !entry.shelf.file->read_node(cold::kRootPosition, entry.shelf.stored->root, node);
  }
  Disk& disk = store.disk();
  for (const uint64_t number :
       storage::list_numbers(disk, storage::kColdPagesPrefix).value_or(std::vector<uint64_t>())) {
    if (!entries_.contains({number}))
      std::ignore = disk.remove(storage::file_name(storage::kColdPagesPrefix, number));
  }
  for (const std::string& name : disk.list().value_or(std::vector<std::string>())) {
    if (name.starts_with(ColdReplayFiles::kScratchKind)) std::ignore = disk.remove(name);
  }
}

ColdArchive::Entry& ColdArchive::entry_of(GuestId succession) {
  if (entries_.contains(succession)) return entries_.at(succession);
  if (entries_.empty()) timer_->set(loop_.now() + 1s);
  const host::ColdShelf shelf(archived_page_file(store_.disk(), store_.key(), succession, limits_));
  const std::lock_guard lock(entries_mutex_);
  return entries_.emplace(succession, Entry{shelf}).first->second;
}

// Each succession's newest snapshot's is its last.
std::multimap<GuestId, storage::ColdRoot> ColdArchive::roots_in_catalog() const {
  std::multimap<GuestId, storage::ColdRoot> roots;
  const auto add = [&](GuestId succession, const storage::ColdRoot& root) {
    if (!root.ref.hash.is_zero()) roots.emplace(succession, root);
  };
  for (const auto& [hash, blob] : store_.catalog().blobs()) add(blob.succession, blob.cold);
  for (const auto& [id, succession] : store_.catalog().successions()) {
    for (const LogRun& run : succession.runs) {
      for (const ReplayBase& base : run.bases) {
        if (base.has_cold_pages()) add(id, base.cold);
      }
    }
  }
  return roots;
}

cold::SharedVersion ColdArchive::version_of(GuestId succession, const storage::ColdRoot& root) {
  const Entry& entry = entry_of(succession);
  return root.ref.hash.is_zero() ? entry.shelf.file->pin() : entry.named.at(root.ref);
}

cold::SharedVersion ColdArchive::find_version(GuestId succession, const cold::PageRef& root) const {
  const std::lock_guard lock(entries_mutex_);
  if (!entries_.contains(succession)) return nullptr;
  for (const cold::SharedVersion& version : entries_.at(succession).shelf.file->versions()) {
    if (version->root == root) return version;
  }
  return nullptr;
}

storage::ColdRoot ColdArchive::keep(GuestId succession, const cold::SharedVersion& version) {
  TERCET_CHECK(version->file == shelf_of(succession).file);
  entry_of(succession).named[version->root] = version;
  return {version->root, version->file->size()};
}

void ColdArchive::fetch(Network& network, const GuestSpec& spec, const Member& host,
                        const cold::PageHash& root, std::function<bool(size_t)> take_room,
                        OnFetched done) {
  const GuestId succession = succession_of(spec);
  Entry& entry = entry_of(succession);
  TERCET_CHECK(!entry.fetch);
  const auto take = [this, &entry, succession, root, done = std::move(done),
                     damage_found = entry.shelf.file->damage_found()](
                        const Result<cold::SharedVersion>& fetched) {
    entry.fetch.reset();
    if (fetched) entry.shelf.fetched = *fetched;
    if (!fetched || (*fetched)->root.hash != root) return done(std::nullopt);
    entry.wants_fetch = entry.shelf.file->damage_found() != damage_found;
    TERCET_PROBE("archiver: fetched cold pages");
    entry.shelf.stored = std::exchange(entry.shelf.fetched, nullptr);
    // A fetch that has given up returns the tree that it began with, rot and all.
    offload(
        loop_, Lane::kBulk,
        [version = *fetched] {
          cold::mend_from(version);
          return has_listed_damage(version);
        },
        lifetime_.guard([this, succession](bool is_damaged) {
          if (!is_damaged || !entries_.contains(succession)) return;
          want_fetch(succession);
          on_damage_(succession);
        }));
    done(keep(succession, *fetched));
  };
  // The root has been agreed, so the host cannot send too much.
  entry.fetch = std::make_unique<host::TreeFetch>(
      loop_, network.connect(host.address, the_node(Role::kHost, host.host.value)),
      protocol::encode_hello({host.host, {{spec.id, protocol::kColdPages}}}),
      host::TreeFetch::Order{.base = entry.shelf.base_for_fetch(),
                             .targets = {{cold::kRootPosition, root}},
                             .take_room = std::move(take_room)},
      take);
}

void ColdArchive::on_adopted(GuestId succession) {
  if (!entries_.contains(succession)) return;
  Entry& entry = entry_of(succession);
  entry.wants_fetch = false;
  entry.shelf.stored = entry.shelf.fetched = nullptr;
  for (const LogRun& run : store_.catalog().find(succession)->runs) {
    for (const ReplayBase& base : run.bases) {
      if (base.has_cold_pages()) entry.shelf.stored = version_of(succession, base.cold);
    }
  }
}

bool ColdArchive::is_fetching(GuestId succession) const {
  return entries_.contains(succession) && entries_.at(succession).fetch;
}

bool ColdArchive::wants_fetch(GuestId succession) const {
  return entries_.contains(succession) && entries_.at(succession).wants_fetch;
}

bool ColdArchive::lacks_pages_of(const LogRun& run) const {
  return wants_fetch(succession_of(run.spec)) && !run.bases.empty() &&
         run.bases.back().has_cold_pages();
}

uint64_t ColdArchive::bytes() const {
  uint64_t total = 0;
  for (const auto& [succession, entry] : entries_) total += entry.shelf.file->size();
  return total;
}

uint64_t ColdArchive::bytes_in_use(GuestId succession) const {
  return entries_.contains(succession) ? entries_.at(succession).shelf.file->usage().used : 0;
}

void ColdArchive::do_housekeeping() {
  if (entries_.empty()) return;
  timer_->set(loop_.now() + 1s);
  keeper_.do_housekeeping();
  // Until then, a restart would find the catalog that was before.
  if (!store_.is_closing()) drop_what_is_not_named();
}

void ColdArchive::drop_what_is_not_named() {
  const auto roots = roots_in_catalog();
  const std::set<std::string> pinned = store_.pinned_files();
  for (auto next = entries_.begin(); next != entries_.end();) {
    const auto at = next++;
    Entry& entry = at->second;
    auto dropped = std::exchange(entry.named, {});
    for (auto [root, end] = roots.equal_range(at->first); root != end; ++root)
      entry.named.insert(dropped.extract(root->second.ref));
    // A blob may have been recorded again, with other slots.
    if (!dropped.empty()) store_.when_durable([dropped] {});

    const Succession* succession = store_.catalog().find(at->first);
    if (!entry.named.empty() || (succession && !succession->runs.empty())) continue;
    entry.shelf.stored = entry.shelf.fetched = nullptr;
    const std::string file = name_of_page_file(at->first);
    if (entry.fetch || !dropped.empty() || pinned.contains(file)) continue;
    entry.shelf.file->close();
    // It takes no time: a large file's blocks are freed later.
    std::ignore = store_.disk().remove(file);
    const std::lock_guard lock(entries_mutex_);
    entries_.erase(at);
  }
}

}  // namespace tercet::archive
