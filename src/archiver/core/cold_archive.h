// An archiver's copies of guests' cold pages. Each succession has one file, in which its snapshots
// share what they have in common, so a new snapshot costs what has changed. The catalog names their
// roots.
#pragma once

#include <mutex>

#include "archiver/store/archive_store.h"
#include "host/cold/cold_keeper.h"

namespace tercet::archive {

// Of the succession's file, and of nothing else.
Bytes key_of_cold_pages(const Secret& key_of_files, GuestId succession);
std::string name_of_page_file(GuestId succession);
std::shared_ptr<cold::PageFile> archived_page_file(Disk& disk, const Secret& key_of_files,
                                                   GuestId succession,
                                                   cold::CacheLimits limits = {});

class ColdArchive {
 public:
  // Blocks. `on_damage` is given a succession for which wants_fetch() has become true.
  ColdArchive(Loop& loop, ArchiveStore& store, cold::CacheLimits limits,
              const std::function<void(GuestId)>& on_damage);

  host::ColdShelf& shelf_of(GuestId succession) { return entry_of(succession).shelf; }
  // Requires: the catalog names that root, or it is zero.
  cold::SharedVersion version_of(GuestId succession, const storage::ColdRoot& root);
  // Any thread may call this one. Null if that root has been dropped.
  cold::SharedVersion find_version(GuestId succession, const cold::PageRef& root) const;
  // For as long as the catalog names it, which the caller must have it do at once.
  storage::ColdRoot keep(GuestId succession, const cold::SharedVersion& version);

  // Gets the pages of a host's snapshot, and keeps them. `done` is called later, with nothing if
  // the host has not given all. What it has given is not asked of the next.
  using OnFetched = std::function<void(std::optional<storage::ColdRoot>)>;
  void fetch(Network& network, const GuestSpec& spec, const Member& host,
             const cold::PageHash& root, std::function<bool(size_t)> take_room, OnFetched done);
  // The catalog has taken runs from another archiver, whose pages have just been read.
  void on_adopted(GuestId succession);
  bool is_fetching(GuestId succession) const;
  // Rot has been found, which the next fetch mends.
  bool wants_fetch(GuestId succession) const;
  void want_fetch(GuestId succession) { entry_of(succession).wants_fetch = true; }
  // Until that fetch, this archiver must not count for a call or a stop.
  bool lacks_pages_of(const LogRun& run) const;

  uint64_t bytes() const;
  // Its file has free slots too, which later pages fill.
  uint64_t bytes_in_use(GuestId succession) const;

 private:
  struct Entry {
    host::ColdShelf shelf;
    std::map<cold::PageRef, cold::SharedVersion> named;
    std::unique_ptr<host::TreeFetch> fetch;
    bool wants_fetch = false;
  };

  Entry& entry_of(GuestId succession);
  std::multimap<GuestId, storage::ColdRoot> roots_in_catalog() const;
  void do_housekeeping();
  void drop_what_is_not_named();

  Loop& loop_;
  ArchiveStore& store_;
  const cold::CacheLimits limits_;
  const std::function<void(GuestId)> on_damage_;
  // Held to add or remove an entry, and by other threads to find one's file.
  mutable std::mutex entries_mutex_;
  std::map<GuestId, Entry> entries_;
  host::ColdKeeper keeper_;
  const std::unique_ptr<Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace tercet::archive
