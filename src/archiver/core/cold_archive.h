// An archiver's copies of guests' cold pages. Each succession has one file, in which its snapshots
// share what they have in common, so a new snapshot costs what has changed. The catalog names their
// roots.
#pragma once

#include "archiver/store/archive_store.h"
#include "host/cold/cold_keeper.h"

namespace tercet::archive {

class ColdArchive {
 public:
  // Blocks. `on_first_fetch` is given a guest's name, unless it is empty.
  ColdArchive(Loop& loop, ArchiveStore& store, cold::CacheLimits limits,
              std::function<void(const std::string&)> on_first_fetch);

  // Of the succession's file, and of nothing else.
  Bytes key_of(GuestId succession) const;
  host::ColdShelf& shelf_of(GuestId succession) { return entry_of(succession).shelf; }
  // Requires: the catalog names that root, or it is zero.
  cold::SharedVersion version_of(GuestId succession, const storage::ColdRoot& root);
  // For as long as the catalog names it, which the caller must have it do at once.
  storage::ColdRoot keep(GuestId succession, const cold::SharedVersion& version);

  // Gets the pages of a host's snapshot, and keeps them. `done` is called later, with nothing if
  // the host has not given all. What it has given is not asked of the next.
  using OnFetched = std::function<void(std::optional<storage::ColdRoot>)>;
  void fetch(Network& network, const GuestSpec& spec, const Member& host,
             const cold::PageHash& root, OnFetched done);
  bool is_fetching(GuestId succession) const;
  // Rot has been found, which the next fetch mends.
  bool wants_fetch(GuestId succession) const;
  // Until that fetch, this archiver must not count for a call or a stop.
  bool lacks_pages_of(const LogRun& run) const;

  uint64_t bytes() const;

 private:
  struct Entry {
    host::ColdShelf shelf;
    std::map<cold::PageRef, cold::SharedVersion> named;
    std::unique_ptr<host::TreeFetch> fetch;
    bool wants_fetch = false;
    bool has_fetched = false;
  };

  Entry& entry_of(GuestId succession);
  std::multimap<GuestId, storage::ColdRoot> roots_in_catalog() const;
  void do_housekeeping();
  void drop_what_is_not_named();

  Loop& loop_;
  ArchiveStore& store_;
  const cold::CacheLimits limits_;
  const std::function<void(const std::string&)> on_first_fetch_;
  std::map<GuestId, Entry> entries_;
  host::ColdKeeper keeper_;
  const std::unique_ptr<Timer> timer_;
};

}  // namespace tercet::archive
