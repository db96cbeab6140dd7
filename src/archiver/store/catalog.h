// All that an archiver holds, as plain data: which files make up which guest's history. It changes
// only by apply(), which the journal repeats after a restart, and when a new catalog is written.
//
// A succession or a module is either *loose* or in one of the Bundles, which hold most stopped
// guests. Any change makes it loose first. Whatever is done again and again may visit only those.

#pragma once

#include "archiver/store/bundles.h"
#include "archiver/store/register_parts.h"

namespace tercet::archive {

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
    Bytes quorum;  // The peers, the standings and the labels of files. Empty in format 5.
  };
  // It has only the labels of its bundles and of its register's parts, until it is given those.
  static std::optional<Catalog> parse(const Printed& printed);
  void give_bundle(Bundles::Number number, Bundle bundle);
  // False if `printed` is no such part.
  bool give_register_part(const std::string& file, ByteView printed);
  // For want of a part. It keeps its promise.
  void forget_register();
  // Requires: no run has open entries.
  Printed print() const;

  // False for a change to a run that it lacks, since that was in a bundle that it was not given.
  bool can_apply(const CatalogChange& change) const;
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
  std::vector<Filing> close_logs_of(GuestId succession, const DrawName& draw_name);
  void grow_older(Duration passed, const std::set<GuestId>& refused = {});
  // Drops what no restore within a guest's retention needs, and guests stopped for `keep_stopped`.
  // The calendar may be wrong, so whatever goes is old enough by grow_older() too.
  void prune(WallTime now, Duration keep_stopped);
  // The same while no feed is open, so that modules need not be kept for guests that are starting.
  void prune_at_start(WallTime now, Duration keep_stopped);

  // Makes bundles of `size` stopped guests each. Returns their files' names and contents, which the
  // caller must write before this catalog. Requires: it has just been pruned.
  std::map<std::string, Bytes> bundle_stopped(size_t size, Duration keep_stopped,
                                              const DrawName& draw_name);
  // Undoes the bundle in that file, even if it was never given it. False if it has no such.
  bool drop_bundle(const std::string& file);
  // As bundle_stopped(), for parts of at least `size` bytes.
  std::map<std::string, Bytes> repack_register(size_t size, const DrawName& draw_name);
  // If that is the file of a bundle or a part, the next closing writes what it had from memory.
  bool undo_file(const std::string& file);
  // The files of the bundles that have been undone since the last call, their own included.
  std::vector<std::string> take_unbundled_files() { return std::exchange(unbundled_files_, {}); }

  // Do not hold the result while asking for hundreds of others: see Bundles::find().
  const Succession* find(GuestId succession) const;
  // The loose ones.
  const std::map<GuestId, Succession>& successions() const { return successions_; }
  const RegisterParts& register_parts() const { return register_parts_; }
  const Bundles& bundles() const { return bundles_; }
  std::vector<GuestId> all_successions() const;
  // Those whose newest guest has that name.
  std::vector<GuestId> find_named(const std::string& name) const;
  // How many successions have runs.
  size_t count_guests() const;
  SuccessionNotes notes_of(const Succession& succession) const;
  // Whether its copy of the register has a record of that succession.
  bool is_in_register(GuestId succession) const;
  // With what its seal and its runs show. One that it has never heard of has an empty standing.
  Standing standing_of(GuestId succession) const;
  bool was_only_stopped(GuestId id) const;
  // Empty until it has met its set under format 6.
  const std::optional<SetPeers>& peers() const { return peers_; }
  // Of the set that it has been in. Zero if it does not know.
  uint32_t set_size() const;
  const StoredBlob* find_blob(const std::string& hash) const;
  const StoredBlob* find_blob_in(const std::string& file) const;
  // The loose ones.
  const std::map<std::string, StoredBlob>& blobs() const { return blobs_; }
  const std::map<std::string, SiteRecords>& sites() const { return sites_; }
  const KeptRegister& kept_register() const { return register_; }
  // The loose ones, with whether each was stopped. All in bundles were.
  std::map<GuestId, bool> unlisted_successions() const;
  std::vector<StoredBlob> modules_for(const Succession& succession) const;
  // By tenant: its modules, and the files of its guests that no site lists.
  std::map<std::string, uint64_t> bytes_beside_running_guests() const;
  FileSizes files() const;
  // Without those that bundles name, but with the bundles' own and the register's.
  FileSizes loose_files() const;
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
  // These two make it loose. The first also makes it known.
  Succession& succession(GuestId id);
  Succession& known_succession(GuestId id);
  void put_blob(const StoredBlob& blob);
  void unbundle(Bundles::Number number);
  void unbundle_all();
  void unbundle_due(Duration keep_stopped);
  Bundle take_out(std::span<const GuestId> ids, const std::map<std::string, size_t>& module_users);
  void begin_run(BeginRun begun);
  void add_base(AddBase added);
  void adopt_runs(AdoptRuns adopted);
  void put_site(SiteRecords site);
  void store_register(StoreRegister sent);
  KeptRegister register_without_parts() const;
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
  RegisterParts register_parts_;
  Bundles bundles_;
  std::vector<std::string> unbundled_files_;
};

}  // namespace tercet::archive
