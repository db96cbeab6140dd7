#include "archiver/store/archive_store.h"

#include "common/base/codec.h"
#include "common/base/probe.h"
#include "common/runtime/offload.h"

namespace tercet::archive {
namespace {

Result<> write_entries(Disk& disk, const Secret& key, const std::string& name,
                       const std::vector<PackedEntries>& entries) {
  constexpr size_t kRecordSize = 256 << 10;
  auto writer = SealedFileWriter::create(disk, key, name);
  TERCET_TRY(writer);
  Bytes record;
  for (const PackedEntries& entry : entries) {
    encode_to(record, entry);
    if (record.size() < kRecordSize && &entry != &entries.back()) continue;
    TERCET_TRY(writer->add(record));
    record.clear();
  }
  return writer->finish();
}

}  // namespace

ArchiveStore::ArchiveStore(Loop& loop, Disk& disk, Options options)
    : loop_(loop),
      disk_(disk),
      options_(std::move(options)),
      key_(key_of_files(options_.key)),
      closing_timer_(loop.make_timer([this] { when_closed([] {}); })) {}

Result<std::unique_ptr<ArchiveStore>> ArchiveStore::open(Loop& loop, Disk& disk, Options options) {
  std::unique_ptr<ArchiveStore> store(new ArchiveStore(loop, disk, std::move(options)));
  TERCET_TRY(store->read_disk());
  store->closing_timer_->set(loop.now() + store->options_.journal_age);
  return store;
}

Result<> ArchiveStore::read_catalog() {
  Result<CatalogFile> file = CatalogFile::read(disk_, key_);
  TERCET_TRY(file);
  last_block_ = file->last_block;
  catalog_ = std::move(file->catalog);
  return {};
}

Result<> ArchiveStore::read_disk() {
  const auto names = disk_.list();
  TERCET_TRY(names);
  if (std::ranges::count(*names, CatalogFile::kName) > 0) {
    TERCET_TRY(read_catalog());
  } else if (std::ranges::any_of(*names, is_closed_file)) {
    return fail("the file {} is missing", CatalogFile::kName);
  } else {
    TERCET_TRY(CatalogFile::write(disk_, key_, last_block_, catalog_.print()));
  }

  bool is_sound = true;
  auto journal = storage::WriteAheadLog::open(disk_, {}, [&](auto, const SharedBytes& sealed) {
    const SharedBytes block(open_block(key_, sealed.view()).value_or(""));
    Decoder decoder(block);
    const auto number = decoder.take<uint64_t>();
    is_sound = is_sound && decoder.ok() && number <= last_block_ + 1;
    if (!is_sound || number <= last_block_) return;
    last_block_ = number;
    journal_bytes_ += block.size();
    while (is_sound && !decoder.at_end()) {
      auto change = decoder.take<CatalogChange>();
      is_sound = decoder.ok();
      if (is_sound) catalog_.apply(std::move(change));
    }
  });
  TERCET_TRY(journal);
  if (!is_sound) return fail("the journal is damaged, or does not belong with the catalog");
  journal_ = std::move(*journal);

  for (const auto& [file, size] : catalog_.files()) closed_bytes_ += size;
  // The next catalog decides which of these stay.
  for (const std::string& name : *names) {
    if (is_closed_file(name)) recorded_files_.push_back(name);
  }
  return {};
}

std::string ArchiveStore::draw_name(std::string_view kind) {
  return fmt::format("{}-{}", kind, to_hex(loop_.random_bytes(12)));
}

// The journal.

void ArchiveStore::record(CatalogChange change) {
  if (unwritten_.empty()) encode_to(unwritten_, ++last_block_);
  encode_to(unwritten_, change);
  const size_t files_before = recorded_files_.size();
  if (const auto* added = std::get_if<AddBase>(&change))
    recorded_files_.push_back(added->base.file);
  if (const auto* blob = std::get_if<StoredBlob>(&change)) recorded_files_.push_back(blob->file);
  names_new_files_ |= recorded_files_.size() > files_before;
  catalog_.apply(std::move(change));
  request_commit();
}

void ArchiveStore::before_commit(Task task) {
  before_commit_.push_back(std::move(task));
  request_commit();
}

void ArchiveStore::when_durable(Task task) {
  awaiting_sync_.push_back(std::move(task));
  request_commit();
}

void ArchiveStore::when_closed(Task task) {
  awaiting_closing_.push_back(std::move(task));
  is_closing_due_ = true;
  request_commit();
}

void ArchiveStore::request_commit() {
  if (!std::exchange(is_committing_, true)) loop_.defer(lifetime_.guard([this] { commit(); }));
}

void ArchiveStore::commit() {
  for (const Task& task : std::exchange(before_commit_, {})) task();
  journal_bytes_ += unwritten_.size();
  if (!is_closing_ && (is_closing_due_ || journal_bytes_ >= options_.journal_size)) close_files();
  offload(
      loop_, Lane::kLog,
      [journal = journal_, &disk = disk_, key = key_, block = std::exchange(unwritten_, {}),
       syncs_names = std::exchange(names_new_files_, false),
       first_needed = first_needed_segment_]() -> Result<storage::Segment> {
        TERCET_TRY(journal->discard_before(first_needed));
        if (syncs_names) TERCET_TRY(disk.sync_names());
        if (block.empty()) return 0;
        return journal->commit(seal_block(key, block));
      },
      lifetime_.guard([this, waiting = std::exchange(awaiting_sync_, {})](
                          const Result<storage::Segment>& segment) {
        if (!segment) return give_up(segment.error());
        last_segment_ = std::max(last_segment_, *segment);
        is_committing_ = false;
        for (const Task& task : waiting) task();
        if (!unwritten_.empty() || !before_commit_.empty() || !awaiting_sync_.empty() ||
            (is_closing_due_ && !is_closing_))
          request_commit();
      }));
}

// Closed files.

void ArchiveStore::close_files() {
  TERCET_PROBE("archiver: wrote a catalog");
  is_closing_ = true;
  is_closing_due_ = false;
  journal_bytes_ = 0;
  Catalog::Closing closing = catalog_.close_logs([this] { return draw_name("entries"); });
  const bool may_delete = pin_.use_count() == 1;
  if (may_delete) catalog_.prune(loop_.wall_time(), options_.keep_stopped);

  const std::map<std::string, uint64_t> named = catalog_.files();
  std::erase_if(closing, [&](const auto& log) { return !named.contains(log.first); });
  std::erase_if(recorded_files_, [&](const std::string& file) { return named.contains(file); });
  std::vector<std::string> unneeded;
  if (may_delete) unneeded.swap(recorded_files_);
  closed_bytes_ = 0;
  for (const auto& [file, size] : named) {
    recorded_files_.push_back(file);
    closed_bytes_ += size;
  }

  offload(
      loop_, Lane::kBulk,
      [&disk = disk_, key = key_, closing = std::move(closing), unneeded = std::move(unneeded),
       last_block = last_block_, catalog = catalog_.print()]() mutable -> Result<> {
        for (const auto& [name, entries] : std::exchange(closing, {}))
          TERCET_TRY(write_entries(disk, key, name, entries));
        TERCET_TRY(CatalogFile::write(disk, key, last_block, catalog));
        for (const std::string& name : unneeded) TERCET_TRY(disk.remove(name));
        return {};
      },
      lifetime_.guard([this, covered = last_segment_,
                       waiting = std::exchange(awaiting_closing_, {})](const Result<>& written) {
        if (!written) return give_up(written.error());
        first_needed_segment_ = covered;
        on_closed(waiting);
      }));
}

void ArchiveStore::on_closed(const std::vector<Task>& waiting) {
  is_closing_ = false;
  closing_timer_->set(loop_.now() + options_.journal_age);
  for (const Task& task : waiting) task();
  if (is_closing_due_) request_commit();
}

void ArchiveStore::give_up(const Error& error) {
  lifetime_.renew();
  is_committing_ = true;
  options_.on_failure(error);
}

}  // namespace tercet::archive
