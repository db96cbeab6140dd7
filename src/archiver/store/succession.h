// What an archiver knows of one guest and its continuations, and of a module, as plain data.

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
std::set<std::string> modules_used_by(std::span<const LogRun> runs);

// The size of each file, by its name.
using FileSizes = std::map<std::string, uint64_t>;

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

  // Requires: it has runs. `bundled_for` is the time that `notes` has yet to count.
  WallTime oldest_moment_kept(WallTime now, Duration bundled_for = {}) const;
  // Its first guest was stopped, and nothing has continued it.
  bool was_only_stopped() const { return generation == 1 && notes.stopped == id; }
  void mark_as_copy();
  void list_files(FileSizes& files) const;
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

}  // namespace tercet::archive
