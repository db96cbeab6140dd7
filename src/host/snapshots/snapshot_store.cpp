#include "host/snapshots/snapshot_store.h"

#include <algorithm>
#include <atomic>
#include <mutex>

#include "common/base/codec.h"
#include "guest/keys/memories.h"
#include "guest/replica/state_export.h"
#include "host/snapshots/snapshot_parts.h"

namespace tercet::host {
namespace {

std::optional<storage::SnapshotReader> reader_of(const storage::SnapshotFile* file) {
  if (!file || file->checkpoint().is_genesis()) return std::nullopt;
  return *file->read();
}

SnapshotStore::Restored restore_from(storage::SnapshotReader& reader, const SharedProgram& program,
                                     const GuestSpec& spec, const cold::SharedVersion& no_pages) {
  using RestoreError = SnapshotStore::RestoreError;
  replica::Restorer restorer(spec);
  const auto classify = [&](const Error& error) {
    return RestoreError{error, restorer.had_another_hash()};
  };
  for (;;) {
    const auto piece = reader.next();
    if (!piece) return tl::unexpected(RestoreError{piece.error(), true});
    if (!*piece) {
      return restorer
          .finish(program, reader.checkpoint().hash, reader.cold() ? reader.cold() : no_pages)
          .map_error(classify);
    }
    TERCET_TRY(restorer.apply(**piece).map_error(classify));
  }
}

using Verdict = storage::SnapshotFile::Verdict;

Verdict judge_by_hash(storage::SnapshotReader& reader) {
  replica::StateHasher hasher;
  for (;;) {
    const auto piece = reader.next();
    if (!piece) return Verdict::kUnreadable;
    if (!*piece) break;
    if (!hasher.add(**piece)) return Verdict::kNotAgreed;
  }
  return hasher.finish() == reader.checkpoint().hash ? Verdict::kAgreed : Verdict::kNotAgreed;
}

// A restore checks the hash anyway, so it proves the file as well.
SnapshotStore::Restored restore_and_prove(storage::SnapshotFile& file, const SharedProgram& program,
                                          const GuestSpec& spec,
                                          const cold::SharedVersion& no_pages) {
  SnapshotStore::Restored restored;
  file.prove([&](storage::SnapshotReader& reader) {
    restored = restore_from(reader, program, spec, no_pages);
    return restored ? Verdict::kAgreed : Verdict::kUnreadable;
  });
  return restored;
}

}  // namespace

// A replica opens its file of cold pages when it first needs it, on whichever thread that is.
class SnapshotStore::ColdAccess : public std::enable_shared_from_this<ColdAccess> {
 public:
  ColdAccess(Disk& disk, GuestId guest, storage::SharedKey key)
      : disk_(disk), guest_(guest), key_(std::move(key)) {}

  // It cannot be opened until each earlier one has been removed.
  std::shared_ptr<cold::PageFile> make_file(cold::CacheLimits limits) {
    return std::make_shared<cold::PageFile>(
        std::bind_front(&ColdAccess::open, shared_from_this(), files_made_++), limits);
  }

  void on_removed() { ++files_removed_; }

  void set_key(storage::SharedKey key) {
    const std::lock_guard lock(mutex_);
    key_ = std::move(key);
  }

 private:
  Result<std::unique_ptr<File>> open(uint64_t number) {
    const std::lock_guard lock(mutex_);
    if (!key_ || number != files_removed_) return fail("its file of pages is not ready");
    TERCET_TRY(key_->store());
    return open_file_of_pages(disk_, guest_).map([this](auto file) {
      return key_->encrypt_pages_of(std::move(file));
    });
  }

  Disk& disk_;
  const GuestId guest_;
  uint64_t files_made_ = 0;
  std::atomic<uint64_t> files_removed_ = 0;
  std::mutex mutex_;
  storage::SharedKey key_;
};

class SnapshotStore::Import {
 public:
  Import(GuestSpec spec, size_t track) : spec_(std::move(spec)), track_(track) {}

  Imported<> add(Disk& disk, const storage::SharedKey& key, const SharedBytes& part,
                 bool is_urgent) {
    if (error_) return tl::unexpected(*error_);
    const std::optional<SharedBytes> piece = joiner_.add(part);
    if (!piece) return {};
    if (!writer_) {
      auto writer = storage::SnapshotWriter::create(disk, spec_.id, track_, key);
      if (!writer) return abort(ImportFault::kDisk, writer.error());
      writer_ = std::move(*writer);
      restorer_.emplace(spec_);
    }
    const auto delta = decode<Delta>(*piece);
    if (!delta) return abort(ImportFault::kBadSnapshot, {"a piece is malformed"});
    if (!is_next(*delta)) return abort(ImportFault::kBadSnapshot, {"a piece is out of order"});
    if (auto fit = restorer_->apply(*delta); !fit)
      return abort(ImportFault::kBadSnapshot, fit.error());
    writer_->set_urgent(is_urgent);
    if (auto added = writer_->add(*delta); !added) return abort(ImportFault::kDisk, added.error());
    return {};
  }

  Imported<std::unique_ptr<replica::Replica>> finish(const SharedProgram& program,
                                                     const Checkpoint& checkpoint,
                                                     std::unique_ptr<storage::SnapshotFile>& file,
                                                     cold::SharedVersion cold) {
    if (error_) return tl::unexpected(*error_);
    if (!writer_) return abort(ImportFault::kBadSnapshot, {"it is empty"});
    if (const cold::PageHash root = restorer_->cold_root(); root.is_zero()) {
      cold = cold->file->pin();
    } else if (root != cold->root.hash && restorer_->has_hash(checkpoint.hash)) {
      return tl::unexpected(ImportError{ImportFault::kLacksColdPages, {}, root});
    }
    auto replica = restorer_->finish(program, checkpoint.hash, cold);
    if (!replica) return abort(ImportFault::kBadSnapshot, replica.error());
    if (writer_->sum() != (*replica)->page_sum()) {
      return abort(ImportFault::kBadSnapshot, {"it changed on its way to the disk"});
    }
    auto written = writer_->finish(checkpoint, cold);
    if (!written) return abort(ImportFault::kDisk, written.error());
    file = std::move(*written);
    writer_.reset();
    return std::move(*replica);
  }

  void discard() {
    restorer_.reset();
    if (writer_) std::exchange(writer_, nullptr)->discard();
  }

 private:
  // As a SnapshotReader gives them: the core in the first, and each page once, in order.
  bool is_next(const Delta& piece) {
    const bool is_first = !std::exchange(has_core_, true);
    if (is_first ? piece.core.empty() : !piece.core.empty() || piece.pages.empty()) return false;
    return std::ranges::all_of(
        piece.pages, [this](uint64_t page) { return std::exchange(next_page_, page + 1) <= page; });
  }

  tl::unexpected<ImportError> abort(ImportFault fault, Error error) {
    error_ = {fault, std::move(error)};
    return tl::unexpected(*error_);
  }

  GuestSpec spec_;
  size_t track_;
  PartJoiner joiner_;
  bool has_core_ = false;
  uint64_t next_page_ = 0;
  std::unique_ptr<storage::SnapshotWriter> writer_;
  std::optional<replica::Restorer> restorer_;
  std::optional<ImportError> error_;
};

SnapshotStore::SnapshotStore(Loop& loop, Disk& disk, GuestId guest,
                             std::unique_ptr<storage::SnapshotFile> file, storage::SharedKey key,
                             cold::CacheLimits cold_cache)
    : loop_(loop),
      cpu_(loop.make_cpu_meter()),
      cold_access_(std::make_shared<ColdAccess>(disk, guest, key)),
      cold_(cold_access_->make_file(cold_cache)),
      disk_(disk),
      guest_(guest),
      file_(std::move(file)),
      key_(std::move(key)) {
  cold_.free_on_disk = std::bind_front(&Disk::free_bytes, &disk);
  if (file_) file_->keep_cold_pages_in(*cold_.file);
  reader_ = reader_of(file_.get());
  if (reader_) cold_.stored = reader_->cold();
}

template <class Work, class Done>
void SnapshotStore::enqueue(Work work, Done done) {
  jobs_.push_back(make_job(std::move(work), std::move(done)));
  if (jobs_.size() == 1) start_next();
}

void SnapshotStore::start_next() {
  cpu_->offload(Lane::kBulk, std::move(jobs_.front().work), [self = shared_from_this()] {
    if (self->erasures_ == 0) self->reader_ = reader_of(self->file_.get());
    self->note_cold_pages();
    self->is_damaged_ = self->file_ && self->file_->is_damaged();
    self->is_spoiled_ = self->has_refused_a_sum_;
    const Task done = std::move(self->jobs_.front().done);
    self->jobs_.pop_front();
    if (!self->jobs_.empty()) self->start_next();
    done();
  });
}

void SnapshotStore::note_cold_pages() {
  cold::SharedVersion stored = reader_ ? reader_->cold() : nullptr;
  if (stored == cold_.stored) return;
  cold_.keep_for_other_seats(cold_.stored, loop_.now());
  cold_.stored = std::move(stored);
  cold_.fetched.reset();
}

Result<> SnapshotStore::change_file(const std::function<Result<>(storage::SnapshotFile&)>& change) {
  if (broken_) return tl::unexpected(*broken_);
  Result<> changed;
  if (!file_) {
    changed = storage::SnapshotFile::open(disk_, guest_, key_).map([&](auto file) {
      file_ = std::move(file);
    });
  }
  if (changed) changed = change(*file_);
  if (!changed) broken_ = changed.error();
  return changed;
}

void SnapshotStore::stage(std::vector<Delta> deltas, std::function<void(Result<>)> done) {
  enqueue(
      [this, deltas = std::move(deltas)]() mutable {
        return change_file([&](auto& file) { return file.stage(std::exchange(deltas, {})); });
      },
      std::move(done));
}

void SnapshotStore::store(const Checkpoint& checkpoint, std::vector<Delta> deltas,
                          std::optional<PageSum> sum, std::function<void(Result<>)> done,
                          cold::SharedVersion cold) {
  enqueue(
      [this, checkpoint, deltas = std::move(deltas), sum, cold = std::move(cold)]() mutable {
        return change_file([&](storage::SnapshotFile& file) -> Result<> {
          TERCET_TRY(file.stage(std::exchange(deltas, {})));
          if (sum && *sum != file.staged_sum()) has_refused_a_sum_ = true;
          return has_refused_a_sum_ ? Result<>() : file.advance(checkpoint, {}, cold);
        });
      },
      std::move(done));
}

void SnapshotStore::restore(SharedProgram program, const GuestSpec& spec, SharedBytes origin,
                            std::function<void(Restored)> done) {
  enqueue(
      [this, program, spec, origin = std::move(origin), no_pages = cold_.file->pin(),
       fetched = cold_.fetched]() mutable -> Restored {
        if (file_) file_->forget_staged();
        has_refused_a_sum_ = false;
        if (reader_of(file_.get())) return restore_and_prove(*file_, program, spec, no_pages);
        const bool names_pages = !replica::cold_root_of_export(origin.view()).is_zero();
        // The origin is freed here, and not with this job on the loop.
        return replica::Replica::start(program, spec, std::exchange(origin, {}).view(),
                                       names_pages ? fetched : no_pages)
            .map_error([](const Error& error) { return RestoreError{error}; });
      },
      std::move(done));
}

void SnapshotStore::scrub(uint32_t first_slot, storage::SnapshotFile::Look look,
                          std::function<void(Result<Scrubbed>)> done) {
  enqueue(
      [this, first_slot, look]() -> Result<Scrubbed> {
        Scrubbed scrubbed;
        if (!file_) return scrubbed;
        if (first_slot == 0 && !file_->is_proven()) file_->prove(judge_by_hash);
        TERCET_TRY(change_file([&](auto& file) {
          return file.scrub(first_slot, look).map([&](auto step) { scrubbed = std::move(step); });
        }));
        return scrubbed;
      },
      std::move(done));
}

void SnapshotStore::mend(Delta present, std::function<void(Result<>)> done) {
  enqueue(
      [this, present = std::move(present)] {
        return file_ ? change_file([&](auto& file) { return file.mend(present); }) : Result<>();
      },
      std::move(done));
}

void SnapshotStore::list_damaged(uint32_t first_slot, size_t most,
                                 std::function<void(const storage::StoredPages&)> done) {
  enqueue([this, first_slot,
           most] { return file_ ? file_->list_damaged(first_slot, most) : storage::StoredPages(); },
          std::move(done));
}

void SnapshotStore::offer(HostId giver, SharedBytes pages, std::function<void(Result<>)> done) {
  enqueue(
      [this, giver = std::move(giver), pages = std::move(pages)] {
        if (!file_) return Result<>();
        return change_file([&](auto& file) { return file.offer(giver, pages.view()); });
      },
      std::move(done));
}

void SnapshotStore::mend_from(HostId giver, std::function<void(Result<>)> done) {
  enqueue(
      [this, giver = std::move(giver)] {
        if (!file_) return Result<>();
        return change_file([&](auto& file) { return file.mend_from(giver, judge_by_hash); });
      },
      std::move(done));
}

void SnapshotStore::encrypt(storage::SharedKey key) {
  enqueue(
      [this, key = std::move(key)] {
        key_ = key;
        cold_access_->set_key(key);
        encrypt_file();
        return true;
      },
      [](bool) {});
}

void SnapshotStore::encrypt_file() {
  // The next write reports a failure.
  if (file_ && key_) std::ignore = change_file([this](auto& file) { return file.encrypt(key_); });
}

void SnapshotStore::destroy_key() {
  enqueue(
      [this] {
        cold_access_->set_key(nullptr);
        if (key_) key_destroyed_ = std::exchange(key_, nullptr)->destroy();
        return true;
      },
      [](bool) {});
}

void SnapshotStore::erase(std::function<void(Result<>)> done) {
  reader_.reset();
  ++erasures_;
  const std::shared_ptr<cold::PageFile> pages = cold_.file;
  cold_ = ColdShelf(cold_access_->make_file(pages->limits()));
  enqueue(
      [this, pages]() -> Result<> {
        pages->close();
        file_.reset();
        broken_.reset();
        TERCET_TRY(key_destroyed_);
        return storage::SnapshotFile::remove(disk_, guest_).map([this] {
          cold_access_->on_removed();
        });
      },
      [this, done = std::move(done)](Result<> erased) {
        --erasures_;
        done(std::move(erased));
      });
}

std::shared_ptr<SnapshotStore::Import> SnapshotStore::begin_import(const GuestSpec& spec,
                                                                   size_t track) {
  return std::make_shared<Import>(spec, track);
}

void SnapshotStore::import_part(std::shared_ptr<Import> import, SharedBytes part,
                                std::function<void(Imported<>)> done, bool is_urgent) {
  enqueue([this, import, part, is_urgent] { return import->add(disk_, key_, part, is_urgent); },
          std::move(done));
}

void SnapshotStore::abandon_import(std::shared_ptr<Import> import) {
  enqueue(
      [import] {
        import->discard();
        return true;
      },
      [](bool) {});
}

void SnapshotStore::finish_import(
    std::shared_ptr<Import> import, SharedProgram program, const Checkpoint& checkpoint,
    std::function<void(Imported<std::unique_ptr<replica::Replica>>)> done) {
  enqueue(
      [this, import, program = std::move(program), checkpoint,
       cold = cold_.fetched ? cold_.fetched : cold_.file->pin()] {
        auto replica = import->finish(program, checkpoint, file_, cold);
        if (replica) broken_.reset();
        if (replica) has_refused_a_sum_ = false;
        if (replica) encrypt_file();  // The key may have come since the import began.
        return replica;
      },
      std::move(done));
}

}  // namespace tercet::host
