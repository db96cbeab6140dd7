// All that an archiver holds, as plain data: which files make up which guest's history. It changes
// only by apply(), which the journal repeats after a restart, and when a new catalog is written.

#pragma once

#include <map>
#include <set>

#include "host/storage/snapshot_layout.h"
#include "protocol/archive/messages.h"

namespace tercet::archive {

// A state that a replay can start from.
struct ReplayBase {
  Checkpoint checkpoint;
  GuestSpec spec;
  std::vector<std::string> modules;  // That the state may need.
  std::string file;                  // Empty for a guest that has not started.
  uint64_t size = 0;
  WallTime taken;          // It is no later than this.
  storage::ColdRoot cold;  // See ColdArchive.
  // Unless empty, why S3 could not give its cold pages back. `cold` then has only their hash.
  std::string why_pages_are_lost;

  bool has_cold_pages() const { return !cold.ref.hash.is_zero() && why_pages_are_lost.empty(); }
  TERCET_FIELDS(checkpoint, spec, modules, file, size, taken, cold, why_pages_are_lost)
};

struct ClosedLog {
  Index first = 0;
  Index last = 0;
  std::string file;
  uint64_t size = 0;
  uint64_t weight = 0;  // Unpacked.
  TERCET_FIELDS(first, last, file, size, weight)
};

// One unbroken run of one guest's log.
struct LogRun {
  uint64_t number = 0;  // Among its succession's runs on this archiver.
  GuestSpec spec;       // The newest.
  Index first = 0;
  // It counts only once it reaches this. A disk that was lost may have confirmed as much.
  Index whole_at = 0;

  Index last = 0;
  Epoch last_epoch;
  Digest last_mac;
  VirtualTime last_anchor;
  WallTime calendar_origin;
  bool is_copy = false;    // From a peer, S3 or a damaged journal. No feed continues it.
  bool has_ended = false;  // The gateway of `last_epoch` let the guest go, and had saved no more.

  std::vector<ReplayBase> bases;  // Oldest first, as are the next three.
  std::vector<ClosedLog> logs;
  std::vector<LoggedUpgrade> upgrades;
  std::vector<Checkpoint> agreed;  // The last few that the log has announced.

  // The open entries come after `logs`, and only the journal knows of them. This is what they will
  // be once closed. It has a file already if some have been written to one.
  ClosedLog open;
  std::vector<PackedEntries> unfiled;  // The last open entries, which no file has been given.
  SavedEntries closed_end;             // While there are open entries, the end of `logs`.

  bool has_open_entries() const { return open.last != 0; }
  WallTime ends_at() const { return calendar_origin + last_anchor.time_since_epoch(); }
  ReplayPoint end() const { return {spec.archive.value.generation, last_epoch, last}; }
  uint64_t log_size_from(Index index) const;
  // Without its open entries. It may be left with no base.
  LogRun closed_part() const;
  // Keeps only what a replay from the last base up to that index needs, if it has such a base.
  void drop_before(Index index);

  TERCET_FIELDS(number, spec, first, whole_at, last, last_epoch, last_mac, last_anchor,
                calendar_origin, is_copy, has_ended, bases, logs, upgrades, agreed)
};

// Their snapshots and closed logs.
std::vector<std::string> files_of_runs(std::span<const LogRun> runs);

// What a catalog of format 4 lacks of a succession. See CatalogFile.
struct SuccessionNotes {
  Roster roster;
  Duration stopped_for{};           // While this archiver ran, by a clock that cannot be set.
  GuestId stopped;                  // The last of its guests whose stop a site has recorded.
  std::vector<ReplayPoint> unused;  // Format 5 has a field here.
  TERCET_FIELDS(roster, stopped_for, stopped, unused)
};

struct Succession {
  GuestId id;
  uint64_t generation = 0;  // Older ones are refused.
  std::vector<LogRun> runs;
  std::optional<WallTime> unlisted_since;  // No site has had a guest of it since.
  SuccessionNotes notes;
  Duration refused_for{};  // Its feed, for want of room. Its history must expire all the same.

  Standing standing;  // As last recorded. See Catalog::standing_of().

  // Requires: it has runs.
  WallTime oldest_moment_kept(WallTime now) const;
  // Of its closed files and cold pages, without its modules.
  uint64_t bytes() const;
  uint64_t bytes_of_files() const;
  TERCET_FIELDS(id, generation, runs, unlisted_since)
};

// A module, or an exported state that hosts are to fetch.
struct StoredBlob {
  std::string hash;
  std::string file;
  uint64_t size = 0;
  WallTime stored;
  storage::ColdRoot cold;  // That a state names,
  GuestId succession;      // and whose file has them.
  Duration age{};          // Since it was stored, or since the archiver started.
  TERCET_FIELDS(hash, file, size, stored, cold, succession)
};

struct BeginRun {
  uint64_t number = 0;
  GuestSpec spec;
  Index first = 0;
  Index whole_at = 0;
  TERCET_FIELDS(number, spec, first, whole_at)
};

// To the last run, which they follow.
struct AppendEntries {
  GuestId succession;
  SavedEntries saved;
  TERCET_FIELDS(succession, saved)
};

// In the journal, for an AppendEntries whose packed entries are that record of that file.
struct FiledEntries {
  AppendEntries appended;
  std::string file;
  uint64_t record = 0;
  TERCET_FIELDS(appended, file, record)
};

struct AddBase {
  uint64_t run = 0;
  ReplayBase base;
  TERCET_FIELDS(run, base)
};

// Of the last run.
struct EndRun {
  GuestId succession;
  TERCET_FIELDS(succession)
};

struct SetRoster {
  GuestId succession;
  Roster roster;
  TERCET_FIELDS(succession, roster)
};

// Another archiver's runs take the place of this one's.
struct AdoptRuns {
  GuestId succession;
  uint64_t generation = 0;
  SuccessionNotes notes;
  WallTime unlisted_since;
  std::vector<uint64_t>
      kept;  // The numbers of own runs that stay. None ends after the last of `runs`.
  std::vector<LogRun> runs;
  TERCET_FIELDS(succession, generation, notes, unlisted_since, kept, runs)
};

// The other members of this archiver's set. See archiver/core/set_membership.h.
struct SetPeers {
  std::string set;
  uint32_t size = 0;
  std::vector<ArchiverAddress> peers;

  bool operator==(const SetPeers&) const = default;
  TERCET_FIELDS(set, size, peers)
};

// Only journals of format 5 have these two. The folder has turned out to be an old one.
struct StopVouching {
  GuestId succession;
  TERCET_FIELDS(succession)
};

// The journal's next block follows this number.
struct SkipBlocks {
  uint64_t last = 0;
  TERCET_FIELDS(last)
};

using CatalogChange =
    std::variant<BeginRun, AppendEntries, ReviseSpec, AddBase, AskSeal, StoredBlob, SiteRecords,
                 EndRun, SetRoster, AdoptRuns, StopNotice, StopVouching, SkipBlocks, Standing,
                 SetPeers, ClaimRegister, StoreRegister, FiledEntries>;

// From a base, as far as the log and the modules go. Valid until the catalog changes.
struct ReplayRange {
  const LogRun* run = nullptr;
  const ReplayBase* base = nullptr;
  ReplayPoint end;
};

class Catalog {
 public:
  struct Printed {
    Bytes notes;  // May be empty.
    Bytes rest;
    Bytes quorum;  // The peers and the standings. Empty in format 5.
  };
  static std::optional<Catalog> parse(const Printed& printed);
  // Requires: no run has open entries.
  Printed print() const;

  void apply(CatalogChange change);
  void mark_as_copy();
  // For the copy in S3. The modules that those runs need are taken from `source`.
  void replace_runs(GuestId id, std::vector<LogRun> runs, const Catalog& source);

  // The unfiled entries of a run, which the caller must append to that file.
  using Filing = std::pair<std::string, std::vector<PackedEntries>>;
  using DrawName = std::function<std::string()>;
  // Of its last run, which must have open entries.
  Filing file_entries(GuestId succession, const DrawName& draw_name);
  // Of each run that has open entries. They are then listed as a closed file.
  std::vector<Filing> close_logs(const DrawName& draw_name);
  void grow_older(Duration passed, const std::set<GuestId>& refused = {});
  // Drops what no restore within a guest's retention needs, and guests stopped for `keep_stopped`.
  // The calendar may be wrong, so whatever goes is old enough by grow_older() too.
  void prune(WallTime now, Duration keep_stopped);
  // The same while no feed is open, so that modules need not be kept for guests that are starting.
  void prune_at_start(WallTime now, Duration keep_stopped);

  const Succession* find(GuestId succession) const;
  const std::map<GuestId, Succession>& successions() const { return successions_; }
  // With what its seal and its runs show. One that it has never heard of has an empty standing.
  Standing standing_of(GuestId succession) const;
  // Empty until it has met its set under format 6.
  const std::optional<SetPeers>& peers() const { return peers_; }
  // Of the set that it has been in. Zero if it does not know.
  uint32_t set_size() const;
  const StoredBlob* find_blob(const std::string& hash) const;
  const std::map<std::string, StoredBlob>& blobs() const { return blobs_; }
  const std::map<std::string, SiteRecords>& sites() const { return sites_; }
  const KeptRegister& kept_register() const { return register_; }
  // With whether each was stopped.
  std::map<GuestId, bool> unlisted_successions() const;
  std::vector<StoredBlob> modules_for(const Succession& succession) const;
  // By tenant: its modules, and the files of its guests that no site lists.
  std::map<std::string, uint64_t> bytes_beside_running_guests() const;
  // With their sizes.
  std::map<std::string, uint64_t> files() const;
  // With its modules.
  std::set<std::string> files_of(const Succession& succession) const;

  // The one that goes furthest, and of those the shortest. Empty if there is no whole run.
  std::optional<ReplayRange> best_range(const LogRun& run) const;
  std::optional<ReplayRange> best_range(const Succession& succession) const;
  // The newest that begins by then.
  std::optional<ReplayRange> range_at(const Succession& succession, WallTime time) const;
  // The same, unless this archiver missed a part of the log before that time.
  std::optional<ReplayRange> range_through(const Succession& succession, WallTime time) const;

 private:
  std::optional<ReplayRange> range_from(const LogRun& run, const ReplayBase& base) const;
  Succession& succession(GuestId id);
  void begin_run(BeginRun begun);
  void add_base(AddBase added);
  void adopt_runs(AdoptRuns adopted);
  void put_site(SiteRecords site);
  void store_register(StoreRegister sent);
  std::set<GuestId> listed_successions() const;
  std::set<std::string> modules_in_use() const;
  std::set<GuestId> successions_with_recorded_stops() const;
  void prune_runs(Succession& succession, WallTime now) const;
  void prune_blobs();

  std::map<GuestId, Succession> successions_;
  std::optional<SetPeers> peers_;
  std::map<std::string, StoredBlob> blobs_;
  std::map<std::string, SiteRecords> sites_;  // Until it has a register.
  KeptRegister register_;
};

}  // namespace tercet::archive
