// One guest's snapshot file, used from the loop. Its jobs run off the loop, one at a time and in
// order, and their callbacks come in that order too.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>

#include "common/runtime/cpu_meter.h"
#include "common/runtime/offload.h"
#include "host/cold/cold_shelf.h"
#include "host/snapshots/programs.h"
#include "host/storage/snapshot_file.h"

namespace tercet::host {

class SnapshotStore : public std::enable_shared_from_this<SnapshotStore> {
 public:
  struct RestoreError {
    Error error;
    bool is_damaged = false;  // If not, the snapshot may be sound, and the host short of memory.
  };
  using Restored = tl::expected<std::unique_ptr<replica::Replica>, RestoreError>;

  // A snapshot on its way here from another host.
  class Import;
  enum class ImportFault { kBadSnapshot, kDisk, kLacksColdPages };
  struct ImportError {
    ImportFault fault;
    Error error;
    cold::PageHash cold_root;  // Of those that it lacks. Fetch them, and finish it again.
  };
  template <class T = void>
  using Imported = tl::expected<T, ImportError>;

  // `file` is null if there is none.
  SnapshotStore(Loop& loop, Disk& disk, GuestId guest, std::unique_ptr<storage::SnapshotFile> file,
                storage::SharedKey key = nullptr, cold::CacheLimits cold_cache = {});

  Checkpoint checkpoint() const { return reader_ ? reader_->checkpoint() : Checkpoint{}; }
  // Reads checkpoint(). Empty for genesis.
  const std::optional<storage::SnapshotReader>& reader() const { return reader_; }
  ColdShelf& cold() { return cold_; }
  // Of all its jobs so far.
  Duration cpu_time() const { return cpu_->used(); }

  // See SnapshotFile.
  bool is_damaged() const { return reader_ && is_damaged_; }
  // A snapshot was not what its replica had hashed, and so was not stored. No later one can be,
  // until a replica is next restored or imported.
  bool is_spoiled() const { return is_spoiled_; }
  bool is_busy() const { return !jobs_.empty(); }

  // See SnapshotFile. What is staged is forgotten when a replica is next restored or imported.
  void stage(std::vector<Delta> deltas, std::function<void(Result<>)> done);
  void store(const Checkpoint& checkpoint, std::vector<Delta> deltas, std::optional<PageSum> sum,
             std::function<void(Result<>)> done, cold::SharedVersion cold = nullptr);
  // `origin` is for a restored guest that has no snapshot.
  void restore(SharedProgram program, const GuestSpec& spec, SharedBytes origin,
               std::function<void(Restored)> done);
  using Scrubbed = storage::SnapshotFile::Scrubbed;
  void scrub(uint32_t first_slot, storage::SnapshotFile::Look look,
             std::function<void(Result<Scrubbed>)> done);
  void mend(Delta present, std::function<void(Result<>)> done);
  void list_damaged(uint32_t first_slot, size_t most,
                    std::function<void(const storage::StoredPages&)> done);
  void offer(HostId giver, SharedBytes pages, std::function<void(Result<>)> done);
  // Only if that gives the snapshot its agreed hash, and that is of the cryptographic kind.
  void mend_from(HostId giver, std::function<void(Result<>)> done);
  // From now on, and the present snapshot too.
  void encrypt(storage::SharedKey key);
  // For a replica that is deleted: its log is lost too. The next erase() reports a failure.
  void destroy_key();
  void erase(std::function<void(Result<>)> done);

  // The snapshot is written and restored as it comes, and replaces the old one only if it hashes
  // to its checkpoint. See SnapshotWriter for the track.
  std::shared_ptr<Import> begin_import(const GuestSpec& spec, size_t track);
  void import_part(std::shared_ptr<Import> import, SharedBytes part,
                   std::function<void(Imported<>)> done, bool is_urgent = false);
  // Frees what it has built, off the loop. No other call for it may follow.
  void abandon_import(std::shared_ptr<Import> import);
  void finish_import(std::shared_ptr<Import> import, SharedProgram program,
                     const Checkpoint& checkpoint,
                     std::function<void(Imported<std::unique_ptr<replica::Replica>>)> done);

 private:
  class ColdAccess;

  template <class Work, class Done>
  void enqueue(Work work, Done done);
  void start_next();
  void note_cold_pages();
  // For jobs.
  void encrypt_file();
  Result<> change_file(const std::function<Result<>(storage::SnapshotFile&)>& change);

  Loop& loop_;
  const std::unique_ptr<CpuMeter> cpu_;
  const std::shared_ptr<ColdAccess> cold_access_;
  ColdShelf cold_;
  std::optional<storage::SnapshotReader> reader_;
  bool is_damaged_ = false;
  bool is_spoiled_ = false;
  size_t erasures_ = 0;   // Queued. For the loop, the file is gone already.
  std::deque<Job> jobs_;  // The first is running.

  // Only jobs touch these.
  Disk& disk_;
  const GuestId guest_;
  std::unique_ptr<storage::SnapshotFile> file_;
  storage::SharedKey key_;
  Result<> key_destroyed_;
  std::optional<Error> broken_;  // A delta was missed, so no later one can be applied.
  bool has_refused_a_sum_ = false;
};

}  // namespace tercet::host
