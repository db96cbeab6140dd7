#include "archiver/store/archive_store.h"

#include "archiver/store/parity_file.h"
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

Result<> write_closing(Disk& disk, const Secret& key, const Catalog::Closing& closing,
                       uint64_t last_block, const Catalog::Printed& catalog) {
  for (const auto& [name, entries] : closing) TERCET_TRY(write_entries(disk, key, name, entries));
  return CatalogFile::write(disk, key, last_block, catalog);
}

std::vector<std::string> files_named_by(const CatalogChange& change) {
  if (const auto* added = std::get_if<AddBase>(&change)) return {added->base.file};
  if (const auto* blob = std::get_if<StoredBlob>(&change)) return {blob->file};
  if (const auto* adopted = std::get_if<AdoptRuns>(&change)) return files_of_runs(adopted->runs);
  return {};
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

  auto mark_file = disk_.open(JournalMark::kName);
  TERCET_TRY(mark_file);
  mark_ = std::make_shared<JournalMark>(std::move(*mark_file));
  const Result<uint64_t> confirmed = mark_->read();
  TERCET_TRY(confirmed);

  bool is_sound = true;
  const auto replay = [&](auto, const SharedBytes& sealed) {
    const SharedBytes block(open_block(key_, sealed.view()).value_or(""));
    Decoder decoder(block);
    const auto number = decoder.take<uint64_t>();
    is_sound = is_sound && decoder.ok() && number <= last_block_ + 1;
    if (!is_sound || number <= last_block_) return;
    last_block_ = number;
    journal_bytes_ += block.size();
    while (is_sound && !decoder.at_end()) {
      auto change = decoder.take<CatalogChange>();
      if (const auto* skip = std::get_if<SkipBlocks>(&change)) last_block_ = skip->last;
      is_sound = decoder.ok();
      if (is_sound) catalog_.apply(std::move(change));
    }
  };
  const auto accept = [&](const storage::WriteAheadLog::Remains& remains) -> Result<> {
    if (!is_sound) return fail("the journal is damaged, or does not belong with the catalog");
    TERCET_TRY(make_room(*names));
    const Bytes stray = open_block(key_, remains.block.value_or("")).value_or("");
    const bool is_damaged =
        remains.has_later_segment || Decoder(ByteView(stray)).take<uint64_t>() > last_block_;
    return is_damaged || last_block_ < *confirmed ? stop_vouching() : Result<>();
  };
  auto journal = storage::WriteAheadLog::open(disk_, {}, replay, accept);
  TERCET_TRY(journal);
  journal_ = std::move(*journal);

  for (const auto& [file, size] : catalog_.files()) {
    closed_bytes_ += size;
    recorded_files_.insert(file);
  }
  return {};
}

// It writes nothing, so that it works on a full disk. The catalog there may go on naming files that
// had expired, until the next one is written.
Result<> ArchiveStore::make_room(const std::vector<std::string>& names) {
  const size_t files_before = catalog_.files().size();
  catalog_.prune_at_start(loop_.wall_time(), options_.keep_stopped);
  const std::map<std::string, uint64_t> named = catalog_.files();
  if (named.size() < files_before) when_closed([] {});
  for (const std::string& name : names) {
    if (!is_closed_file(name) || named.contains(name)) continue;
    std::ignore = disk_.remove(parity_file_of(name));  // It may have none.
    // A removal alone frees the blocks only by and by.
    TERCET_TRY(disk_.open(name).and_then([](const auto& file) { return file->truncate(0); }));
    TERCET_TRY(disk_.remove(name));
  }
  return {};
}

// Any guest may have lost entries. That is made durable before the signs of it are cleared away.
Result<> ArchiveStore::stop_vouching() {
  was_damaged_ = true;
  journal_bytes_ = 0;
  catalog_.mark_as_copy();
  const Catalog::Closing closing = catalog_.close_logs([this] { return draw_name("entries"); });
  TERCET_TRY(write_closing(disk_, key_, closing, last_block_, catalog_.print()));
  return mark_->reset(last_block_);
}

std::string ArchiveStore::draw_name(std::string_view kind) {
  return fmt::format("{}-{}", kind, to_hex(loop_.random_bytes(12)));
}

// The journal.

void ArchiveStore::record(CatalogChange change) {
  if (unwritten_.empty()) encode_to(unwritten_, ++last_block_);
  encode_to(unwritten_, change);
  if (const auto* skip = std::get_if<SkipBlocks>(&change)) last_block_ = skip->last;
  if (const auto* fed = std::get_if<AppendEntries>(&change)) refused_.erase(fed->succession);
  for (const std::string& file : files_named_by(change)) {
    recorded_files_.insert(file);
    names_new_files_ = true;
  }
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
      [journal = journal_, mark = mark_, number = last_block_, &disk = disk_, key = key_,
       block = std::exchange(unwritten_, {}), syncs_names = std::exchange(names_new_files_, false),
       first_needed = first_needed_segment_]() -> Result<storage::Segment> {
        TERCET_TRY(journal->discard_before(first_needed));
        if (syncs_names) TERCET_TRY(disk.sync_names());
        if (block.empty()) return 0;
        const Result<storage::Segment> segment = journal->commit(seal_block(key, block));
        TERCET_TRY(segment);
        TERCET_TRY(mark->raise(number));
        return *segment;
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

void ArchiveStore::discard(const std::vector<std::string>& files) {
  for (const std::string& file : files) {
    if (!keeps(file) && !is_deleting(file)) std::ignore = disk_.remove(file);
  }
}

void ArchiveStore::close_files() {
  TERCET_PROBE("archiver: wrote a catalog");
  is_closing_ = true;
  is_closing_due_ = false;
  journal_bytes_ = 0;
  Catalog::Closing closing = catalog_.close_logs([this] { return draw_name("entries"); });
  catalog_.grow_older(loop_.now() - std::exchange(aged_at_, loop_.now()),
                      std::exchange(refused_, {}));
  const bool may_delete = pin_.use_count() == 1;
  if (may_delete) catalog_.prune(loop_.wall_time(), options_.keep_stopped);

  const std::map<std::string, uint64_t> named = catalog_.files();
  std::erase_if(closing, [&](const auto& log) { return !named.contains(log.first); });
  std::erase_if(recorded_files_, [&](const std::string& file) { return named.contains(file); });
  if (may_delete) unneeded_.swap(recorded_files_);
  closed_bytes_ = 0;
  for (const auto& [file, size] : named) {
    recorded_files_.insert(file);
    closed_bytes_ += size;
  }

  offload(
      loop_, Lane::kBulk,
      [&disk = disk_, key = key_, closing = std::move(closing), unneeded = unneeded_,
       last_block = last_block_, catalog = catalog_.print()]() mutable -> Result<> {
        TERCET_TRY(write_closing(disk, key, std::exchange(closing, {}), last_block, catalog));
        for (const std::string& name : unneeded) {
          std::ignore = disk.remove(parity_file_of(name));
          TERCET_TRY(disk.remove(name));
        }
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
  unneeded_.clear();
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
