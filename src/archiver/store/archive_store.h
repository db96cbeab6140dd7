// An archiver's folder:
//
//   catalog                     a Catalog, as of one block of the journal
//   entries-*, snapshot-*,      the closed files that it names. None ever changes
//   blob-*
//   bundle-*, register-*        its annexes, with most stopped guests and most of the register
//   lost-ANNEX                  the operator's word that it may open without that annex
//   entries-*.new               a busy guest's latest entries, which the journal refers to
//   log-*                       the journal: every CatalogChange since
//   journal-end                 a JournalMark
//
// All guests share the journal, so one sync confirms all of their entries. From time to time each
// guest's entries move into a closed file of its own, a new catalog is written, and the journal is
// cut. So a catalog and its closed files are a whole archive, which can be copied elsewhere.
//
// That writes an entry twice, which costs less than a sync for each quiet guest. A large batch is
// worth a sync of its own, so it is *filed*: appended to its guest's next closed file at once. The
// journal is then told only where it lies. Only that guest's next entries wait for the file. Any
// other change or answer that must follow the batch has it written to the journal after all. But if
// many batches wait, the journal's next commit syncs their file instead. An archiver that is behind
// would otherwise write everything twice, and never catch up.

#pragma once

#include <deque>

#include "archiver/store/catalog_file.h"
#include "archiver/store/entry_file.h"
#include "archiver/store/journal_mark.h"
#include "common/runtime/lifetime.h"
#include "common/runtime/loop.h"
#include "host/storage/write_ahead_log.h"

namespace tercet::archive {

class ArchiveStore {
 public:
  struct Options {
    Bytes key;
    // A new catalog is written when the journal is this large or this old. What it has only
    // references to counts for a quarter.
    size_t journal_size = 64 << 20;
    Duration journal_age = 1min;
    // A little under what a gateway sends early for a busy guest. Gateways hurry only a
    // kLargeBatch.
    size_t least_filed = 120 << 10;
    Duration keep_stopped = 24h;
    // Up to twice this many stopped guests are in each catalog, and a change to another rewrites so
    // many. See journal/an-archive-that-ages.md.
    size_t bundle_size = 256;
    // Only a closing bundles, so a burst of stops brings one on: this many, and one more for each
    // busy guest. So such closings cost at most one further file for each stop.
    size_t stops_per_closing = 256;
    size_t register_part_size = 256 << 10;
    std::function<void(const Error&)> on_failure;  // Nothing more is confirmed after it.
  };

  // Blocks. `disk` must outlive the loop's work.
  static Result<std::unique_ptr<ArchiveStore>> open(Loop& loop, Disk& disk, Options options);

  // It has every change that was recorded, durable or not.
  const Catalog& catalog() const { return catalog_; }
  // A file that it names must have been finished.
  void record(CatalogChange change);
  // The next commit makes that guest's entries durable, if they still wait for their file.
  void hurry(GuestId succession);
  // Those of one succession, from one peer each. It records whatever they add.
  void take_standings(std::span<const Standing> of_peers);
  // Just before the next sync begins, which then covers what `task` records and awaits.
  void before_commit(Task task);
  // Later, once all that has been recorded is durable.
  void when_durable(Task task);
  // Later, once all is durable but the batches that are being filed: those of that guest too, if
  // one is given. It hurries nothing.
  void when_journaled(std::optional<GuestId> filing, Task task);
  bool is_filing(GuestId succession) const { return filings_.contains(succession); }
  // Later, once all that has been recorded is in closed files. That costs every busy guest a file.
  void when_closed(Task task);
  // Later, once the entries of that succession are. It writes no catalog, so the journal keeps
  // them.
  void when_closed(GuestId succession, Task task);
  // Once the files that are being closed have been written. It calls for no further closing, which
  // would cost every guest a file. Requires: is_closing().
  void after_this_closing(Task task);
  // See Succession::refused_for.
  void on_refused(GuestId succession) { refused_.insert(succession); }
  bool is_closing() const { return is_closing_; }
  bool expires_soon(Duration stopped_for) const {
    return stopped_for + 2 * options_.journal_age >= options_.keep_stopped;
  }
  // Whether that closed file has been recorded, and is not yet to be deleted.
  bool keeps(const std::string& file) const {
    return recorded_files_.contains(file) || catalog_.bundles().with_file(file).has_value();
  }
  // The catalog that is being written has dropped it. The one on the disk may still name it.
  bool is_deleting(const std::string& file) const { return unneeded_.contains(file); }
  // Deletes those that it does not keep. That takes no time: their blocks are freed later.
  void discard(const std::vector<std::string>& files);
  // None of them is deleted while a copy of the result lives, though the catalog may drop it.
  std::shared_ptr<const void> pin_files(std::vector<std::string> files);
  std::set<std::string> pinned_files() const;
  // If it is an annex, what that had is written again from memory.
  void on_damaged(const std::string& file);

  // The journal had lost confirmed blocks when it was opened, so all runs have become copies.
  bool was_damaged() const { return was_damaged_; }
  // Why annexes could not be read when it was opened. Its operator has given those up.
  const std::vector<Error>& unread_annexes() const { return unread_annexes_; }
  // A write has failed.
  void give_up(const Error& error);
  uint64_t bytes() const { return closed_bytes_ + journal_bytes_ + filed_bytes_; }
  uint64_t last_block() const { return last_block_; }
  // Entries stay in memory until they are in closed files. This is the share of the room for them
  // that is taken: at most a quarter while the disk keeps up.
  double backlog() const {
    return (unwritten_.size() + weight_of_journal()) / (4.0 * options_.journal_size);
  }
  bool is_overloaded() const { return backlog() > 1; }

  std::string draw_name(std::string_view kind);
  Disk& disk() const { return disk_; }
  const Secret& key() const { return key_; }
  // For what is written in bulk. The last release can read its folder until it has met its peers.
  Cipher cipher() const { return catalog_.peers() ? Cipher::kAesGcm : Cipher::kSecretStream; }

 private:
  // The catalog has it, and the journal does not yet.
  struct WaitingBatch {
    FiledEntries filed;          // It has no file until it has been given to one.
    std::vector<Task> awaiting;  // Its block's sync.
  };
  struct GuestFiling {
    std::deque<WaitingBatch> batches;  // Never empty.
    Lifetime lifetime;
  };
  struct FileSync {
    std::shared_ptr<EntryFile> file;
    Task on_synced;
  };

  ArchiveStore(Loop& loop, Disk& disk, Options options);
  Result<> read_disk();
  Result<> read_catalog(const std::vector<std::string>& names);
  Result<> make_room(const std::vector<std::string>& names);
  Result<> stop_vouching();

  void apply(CatalogChange change);
  void note_unbundled_files();
  void note_catalogs_files();

  bool is_worth_filing(const AppendEntries& appended) const;
  void file_batch(AppendEntries appended);
  std::shared_ptr<EntryFile> give_to_file(GuestId succession, std::deque<WaitingBatch>& batches);
  void write_reference(WaitingBatch& batch);
  void sync_filing(GuestId succession);
  void start_file_syncs();
  void on_filed(GuestId succession, size_t batches);
  void hurry_all();
  std::shared_ptr<EntryFile> open_file(const std::string& name);
  Catalog::DrawName names_of_logs();

  size_t weight_of_journal() const { return journal_bytes_ + filed_bytes_ / 4; }
  void write(const CatalogChange& change);
  void request_commit();
  void commit();
  bool awaits_closing() const { return is_closing_due_ || !logs_to_close_.empty(); }
  void close_files();
  void close_some_logs();
  void on_closed();

  Loop& loop_;
  Disk& disk_;
  const Options options_;
  const Secret key_;
  Catalog catalog_;
  std::shared_ptr<storage::WriteAheadLog> journal_;
  std::shared_ptr<JournalMark> mark_;
  bool was_damaged_ = false;
  std::vector<Error> unread_annexes_;
  bool lacks_register_part_ = false;
  uint64_t last_block_ = 0;
  storage::Segment last_segment_ = 0;
  storage::Segment first_needed_segment_ = 0;

  Bytes unwritten_;
  const std::shared_ptr<Bytes> committed_ = std::make_shared<Bytes>();  // They take turns.
  std::vector<std::shared_ptr<EntryFile>> hurried_files_;  // The unwritten block refers to them.
  bool names_new_files_ = false;
  std::vector<Task> before_commit_;
  std::vector<Task> awaiting_sync_;
  bool is_committing_ = false;  // Or about to.

  std::map<GuestId, GuestFiling> filings_;
  std::deque<FileSync> waiting_file_syncs_;
  size_t running_file_syncs_ = 0;
  std::map<std::string, std::shared_ptr<EntryFile>> open_files_;
  std::set<std::string> named_in_journal_;  // Those of them whose names it has had synced.
  size_t filed_bytes_ = 0;                  // Since the last catalog.

  // The loose files of the last catalog, and any that have been recorded or pinned since.
  std::set<std::string> recorded_files_;
  std::set<std::string> unneeded_;
  size_t journal_bytes_ = 0;
  uint64_t closed_bytes_ = 0;
  RealTime aged_at_ = loop_.now();
  std::set<GuestId> refused_;  // Since then,
  size_t stops_ = 0;           // as are these.
  size_t busy_guests_ = 0;     // Then.
  bool is_closing_due_ = false;
  bool is_closing_ = false;
  std::set<GuestId> logs_to_close_;
  std::vector<Task> awaiting_logs_;     // The next closing, even of only those.
  std::vector<Task> awaiting_closing_;  // The next of all.
  std::vector<Task> awaiting_this_closing_;
  const std::unique_ptr<Timer> closing_timer_;

  std::vector<std::weak_ptr<const std::vector<std::string>>> pins_;
  Lifetime lifetime_;
};

}  // namespace tercet::archive
