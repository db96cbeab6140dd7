#include "archiver/store/archive_store.h"

#include <ranges>

#include "archiver/store/parity_file.h"
#include "common/base/codec.h"
#include "common/base/probe.h"
#include "common/runtime/offload.h"

namespace tercet::archive {
namespace {

// A rare large block should not keep its memory for ever.
constexpr size_t kLargestKeptBlock = 4 << 20;
// Busy guests' batches arrive together, after a tick. More writes at once would delay the logs of
// hosts that share the disk. See journal/an-archiver-that-writes-once.md.
constexpr size_t kFilesSyncedAtOnce = 2;
// To write so many large batches again takes longer than one more sync.
constexpr size_t kBatchesWorthASync = 4;

using OpenFiles = std::map<std::string, std::shared_ptr<EntryFile>>;

Result<> finish_files(const OpenFiles& files) {
  for (const auto& [name, file] : files) TERCET_TRY(file->finish());
  return {};
}

Result<> write_closing(Disk& disk, const Secret& key, const OpenFiles& files, uint64_t last_block,
                       const Catalog::Printed& catalog) {
  TERCET_TRY(finish_files(files));
  return CatalogFile::write(disk, key, last_block, catalog);
}

// Gives filed batches their entries back, when the journal is replayed.
class FiledRecords {
 public:
  FiledRecords(Disk& disk, const Secret& key, const std::vector<std::string>& names)
      : disk_(disk), key_(key), names_(names.begin(), names.end()) {}

  // False if its record is lost.
  bool fill(FiledEntries& filed) {
    // A closing may have finished the file, and then been cut short.
    std::string stored_as = filed.file + std::string(kUnfinishedSuffix);
    if (!names_.contains(stored_as)) stored_as = filed.file;
    if (!names_.contains(stored_as)) return false;
    const auto [file, is_new] = files_.try_emplace(stored_as);
    if (is_new) file->second = read_sound_entries(disk_, key_, filed.file, stored_as);
    if (filed.record >= file->second.size()) return false;
    filed.appended.saved.packed = file->second[filed.record];
    return true;
  }
  auto files_read() const { return std::views::keys(files_); }

 private:
  Disk& disk_;
  const Secret& key_;
  const std::set<std::string> names_;
  std::map<std::string, std::vector<PackedEntries>> files_;
};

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

// To go on without an annex would delete the files that it names, here and in S3, and the annex
// could then not be put back. So that takes the operator's word.
Result<> ArchiveStore::read_catalog(const std::vector<std::string>& names) {
  Result<CatalogFile> file = CatalogFile::read(disk_, key_);
  TERCET_TRY(file);
  last_block_ = file->last_block;
  catalog_ = std::move(file->catalog);
  for (const auto& [name, size] : catalog_.loose_files()) {
    if (is_annex(name)) recorded_files_.insert(name);  // Until the disk has another catalog.
  }
  const auto read = [&](const std::string& name) {
    Result<Bytes> printed = read_annex(disk_, key_, name);
    if (!printed && mend_by_parity(disk_, key_, name)) printed = read_annex(disk_, key_, name);
    return printed;
  };
  std::map<std::string, Error> unread = read_bundles(catalog_, read);
  const std::map<std::string, Error> unread_parts = read_register_parts(catalog_, read);
  lacks_register_part_ = !unread_parts.empty();
  unread.insert(unread_parts.begin(), unread_parts.end());
  for (const auto& [name, error] : unread) {
    if (std::ranges::count(names, "lost-" + name) == 0) {
      return fail(
          "{}. Put it back, or give up {} by making a file lost-{} beside it", error.message,
          name.starts_with("bundle-") ? "its stopped guests" : "this copy of the register", name);
    }
    catalog_.drop_bundle(name);
    unread_annexes_.push_back(error);
  }
  return {};
}

Result<> ArchiveStore::read_disk() {
  const auto names = disk_.list();
  TERCET_TRY(names);
  if (std::ranges::count(*names, CatalogFile::kName) > 0) {
    TERCET_TRY(read_catalog(*names));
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
  bool lacks_entries = false;  // From there on, the journal is as good as cut.
  FiledRecords filed_records(disk_, key_, *names);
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
      if (auto* filed = std::get_if<FiledEntries>(&change); filed && is_sound && !lacks_entries) {
        lacks_entries = !filed_records.fill(*filed);
        filed_bytes_ += filed->appended.saved.packed.bytes.size();
      }
      const bool is_of_lost_guest = !unread_annexes_.empty() && !catalog_.can_apply(change);
      if (is_sound && !lacks_entries && !is_of_lost_guest) catalog_.apply(std::move(change));
    }
  };
  const auto accept = [&](const storage::WriteAheadLog::Remains& remains) -> Result<> {
    if (!is_sound) return fail("the journal is damaged, or does not belong with the catalog");
    for (const std::string& file : filed_records.files_read()) recorded_files_.insert(file);
    TERCET_TRY(make_room(*names));
    // Only now, since the journal's changes alone would pass for a whole register.
    if (lacks_register_part_) catalog_.forget_register();
    const Bytes stray = open_block(key_, remains.block.value_or("")).value_or("");
    const bool is_damaged = lacks_entries || lacks_register_part_ || remains.has_later_segment ||
                            Decoder(ByteView(stray)).take<uint64_t>() > last_block_;
    return is_damaged || last_block_ < *confirmed ? stop_vouching() : Result<>();
  };
  auto journal = storage::WriteAheadLog::open(disk_, {}, replay, accept);
  TERCET_TRY(journal);
  journal_ = std::move(*journal);
  note_unbundled_files();
  note_catalogs_files();
  return {};
}

// It writes nothing, so that it works on a full disk. The catalog there may go on naming files that
// had expired, until the next one is written.
Result<> ArchiveStore::make_room(const std::vector<std::string>& names) {
  const auto count_files = [this] {
    return catalog_.loose_files().size() + catalog_.bundles().count_files();
  };
  const size_t files_before = count_files();
  catalog_.prune_at_start(loop_.wall_time(), options_.keep_stopped);
  const FileSizes named = catalog_.loose_files();
  if (count_files() < files_before) when_closed([] {});
  catalog_.take_unbundled_files();
  for (const std::string& name : names) {
    if (!is_closed_file(name) || named.contains(name) || keeps(name)) continue;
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
  journal_bytes_ = filed_bytes_ = 0;
  catalog_.mark_as_copy();
  for (auto& [name, entries] : catalog_.close_logs(names_of_logs()))
    open_file(name)->add(std::move(entries));
  TERCET_TRY(
      write_closing(disk_, key_, std::exchange(open_files_, {}), last_block_, catalog_.print()));
  return mark_->reset(last_block_);
}

std::string ArchiveStore::draw_name(std::string_view kind) {
  return fmt::format("{}-{}", kind, to_hex(loop_.random_bytes(12)));
}

Catalog::DrawName ArchiveStore::names_of_logs() {
  return [this] { return draw_name("entries"); };
}

std::shared_ptr<EntryFile> ArchiveStore::open_file(const std::string& name) {
  std::shared_ptr<EntryFile>& file = open_files_[name];
  if (!file) file = std::make_shared<EntryFile>(disk_, key_, cipher(), name);
  recorded_files_.insert(name);
  return file;
}

void ArchiveStore::apply(CatalogChange change) {
  catalog_.apply(std::move(change));
  note_unbundled_files();
}

void ArchiveStore::note_unbundled_files() {
  for (std::string& file : catalog_.take_unbundled_files()) recorded_files_.insert(std::move(file));
}

void ArchiveStore::note_catalogs_files() {
  closed_bytes_ = catalog_.bundles().bytes_of_files();
  for (const auto& [file, size] : catalog_.loose_files()) {
    recorded_files_.insert(file);
    closed_bytes_ += size;
  }
}

// Filing.

// The last release cannot follow the journal's references.
bool ArchiveStore::is_worth_filing(const AppendEntries& appended) const {
  return catalog_.peers() && appended.saved.packed.plain_size() >= options_.least_filed;
}

// The write begins after this turn of the loop, in which the batch may yet be hurried.
void ArchiveStore::file_batch(AppendEntries appended) {
  const GuestId id = appended.succession;
  filed_bytes_ += appended.saved.packed.bytes.size();
  apply(appended);
  GuestFiling& filing = filings_[id];
  filing.batches.push_back({{std::move(appended)}});
  if (filing.batches.size() == 1)
    loop_.defer(filing.lifetime.guard([this, id] { sync_filing(id); }));
}

// The waiting batches are the last of the run's entries, since later ones join them.
std::shared_ptr<EntryFile> ArchiveStore::give_to_file(GuestId succession,
                                                      std::deque<WaitingBatch>& batches) {
  const auto first = std::ranges::partition_point(
      batches, [](const WaitingBatch& batch) { return !batch.filed.file.empty(); });
  const std::ranges::subrange fresh(first, batches.end());
  auto [name, entries] = catalog_.file_entries(succession, names_of_logs());
  TERCET_CHECK(entries.size() >= fresh.size());
  const std::shared_ptr<EntryFile> file = open_file(name);
  uint64_t record = file->add(std::move(entries)) - fresh.size();
  for (WaitingBatch& batch : fresh) {
    batch.filed.file = name;
    batch.filed.record = record++;
  }
  return file;
}

void ArchiveStore::write_reference(WaitingBatch& batch) {
  names_new_files_ |= named_in_journal_.insert(batch.filed.file).second;
  batch.filed.appended.saved.packed = {};
  write(std::move(batch.filed));
  std::ranges::move(batch.awaiting, std::back_inserter(awaiting_sync_));
}

void ArchiveStore::sync_filing(GuestId succession) {
  GuestFiling& filing = filings_.at(succession);
  const std::shared_ptr<EntryFile> file = give_to_file(succession, filing.batches);
  const Task go_on = filing.lifetime.guard(
      [this, succession, batches = filing.batches.size()] { on_filed(succession, batches); });
  waiting_file_syncs_.push_back({file, go_on});
  start_file_syncs();
}

void ArchiveStore::start_file_syncs() {
  while (running_file_syncs_ < kFilesSyncedAtOnce && !waiting_file_syncs_.empty()) {
    const FileSync next = std::move(waiting_file_syncs_.front());
    waiting_file_syncs_.pop_front();
    ++running_file_syncs_;
    offload(
        loop_, Lane::kBulk, [file = next.file] { return file->sync(); },
        lifetime_.guard([this, on_synced = next.on_synced](const Result<>& synced) {
          if (!synced) return give_up(synced.error());
          --running_file_syncs_;
          on_synced();
          start_file_syncs();
        }));
  }
}

void ArchiveStore::on_filed(GuestId succession, size_t batches) {
  TERCET_PROBE("archiver: wrote entries only to their own file");
  std::deque<WaitingBatch>& waiting = filings_.at(succession).batches;
  for (; batches > 0; --batches, waiting.pop_front()) write_reference(waiting.front());
  if (!waiting.empty()) return sync_filing(succession);
  filings_.erase(succession);
}

void ArchiveStore::hurry(GuestId succession) {
  const auto filing = filings_.extract(succession);
  if (!filing) return;
  std::deque<WaitingBatch>& batches = filing.mapped().batches;
  size_t bytes = 0;
  for (const WaitingBatch& batch : batches) bytes += batch.filed.appended.saved.packed.bytes.size();
  if (bytes >= kBatchesWorthASync * options_.least_filed) {
    hurried_files_.push_back(give_to_file(succession, batches));
    for (WaitingBatch& batch : batches) write_reference(batch);
    return;
  }
  TERCET_PROBE("archiver: did not wait for a guest's own file");
  for (WaitingBatch& batch : batches) {
    filed_bytes_ -= batch.filed.appended.saved.packed.bytes.size();
    write(std::move(batch.filed.appended));
    std::ranges::move(batch.awaiting, std::back_inserter(awaiting_sync_));
  }
}

void ArchiveStore::hurry_all() {
  while (!filings_.empty()) hurry(filings_.begin()->first);
}

// The journal.

void ArchiveStore::write(const CatalogChange& change) {
  if (unwritten_.empty()) encode_to(unwritten_, ++last_block_);
  encode_to(unwritten_, change);
  request_commit();
}

void ArchiveStore::record(CatalogChange change) {
  if (auto* fed = std::get_if<AppendEntries>(&change)) {
    refused_.erase(fed->succession);
    if (is_filing(fed->succession) || is_worth_filing(*fed)) return file_batch(std::move(*fed));
    // It is kept until the closing, and must not keep the large batches of its frame with it.
    fed->saved.packed.bytes = SharedBytes(Bytes(fed->saved.packed.bytes.view()));
  } else {
    hurry_all();
  }
  if (std::holds_alternative<StopNotice>(change))
    is_closing_due_ |= ++stops_ >= options_.stops_per_closing + busy_guests_;
  write(change);
  for (const std::string& file : files_named_by(change)) {
    recorded_files_.insert(file);
    names_new_files_ = true;
  }
  apply(std::move(change));
}

void ArchiveStore::take_standings(std::span<const Standing> of_peers) {
  const Standing own = catalog_.standing_of(of_peers.front().succession);
  Standing merged = own;
  merged.take(of_peers);
  if (merged != own) record(merged);
}

void ArchiveStore::before_commit(Task task) {
  before_commit_.push_back(std::move(task));
  request_commit();
}

void ArchiveStore::when_durable(Task task) {
  hurry_all();
  when_journaled(std::nullopt, std::move(task));
}

void ArchiveStore::when_journaled(std::optional<GuestId> filing, Task task) {
  if (filing && is_filing(*filing))
    return filings_.at(*filing).batches.back().awaiting.push_back(std::move(task));
  awaiting_sync_.push_back(std::move(task));
  request_commit();
}

void ArchiveStore::when_closed(Task task) {
  awaiting_closing_.push_back(std::move(task));
  is_closing_due_ = true;
  request_commit();
}

void ArchiveStore::when_closed(GuestId succession, Task task) {
  logs_to_close_.insert(succession);
  awaiting_logs_.push_back(std::move(task));
  request_commit();
}

void ArchiveStore::after_this_closing(Task task) {
  TERCET_CHECK(is_closing_);
  awaiting_this_closing_.push_back(std::move(task));
}

void ArchiveStore::request_commit() {
  if (!std::exchange(is_committing_, true)) loop_.defer(lifetime_.guard([this] { commit(); }));
}

void ArchiveStore::commit() {
  for (const Task& task : std::exchange(before_commit_, {})) task();
  const bool closes = !is_closing_ && (is_closing_due_ || weight_of_journal() + unwritten_.size() >=
                                                              options_.journal_size);
  if (closes) hurry_all();  // The catalog has those batches, so no later block may.
  if (!closes && !is_closing_ && !logs_to_close_.empty()) close_some_logs();
  journal_bytes_ += unwritten_.size();
  if (closes) close_files();
  unwritten_.swap(*committed_);
  unwritten_.clear();
  if (unwritten_.capacity() > kLargestKeptBlock) unwritten_.shrink_to_fit();
  offload(
      loop_, Lane::kLog,
      [journal = journal_, mark = mark_, number = last_block_, &disk = disk_, key = key_,
       cipher = cipher(), block = committed_, syncs_names = std::exchange(names_new_files_, false),
       files = std::exchange(hurried_files_, {}),
       first_needed = first_needed_segment_]() -> Result<storage::Segment> {
        TERCET_TRY(journal->discard_before(first_needed));
        for (const std::shared_ptr<EntryFile>& file : files) TERCET_TRY(file->sync());
        if (syncs_names) TERCET_TRY(disk.sync_names());
        if (block->empty()) return 0;
        const Result<storage::Segment> segment = journal->commit(seal_block(key, *block, cipher));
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
            (awaits_closing() && !is_closing_))
          request_commit();
      }));
}

// Closed files.

void ArchiveStore::discard(const std::vector<std::string>& files) {
  for (const std::string& file : files) {
    if (!keeps(file) && !is_deleting(file)) std::ignore = disk_.remove(file);
  }
}

std::shared_ptr<const void> ArchiveStore::pin_files(std::vector<std::string> files) {
  std::erase_if(pins_, [](const auto& pin) { return pin.expired(); });
  auto pin = std::make_shared<const std::vector<std::string>>(std::move(files));
  pins_.push_back(pin);
  return pin;
}

std::set<std::string> ArchiveStore::pinned_files() const {
  std::set<std::string> pinned;
  for (const auto& pin : pins_) {
    if (const auto files = pin.lock()) pinned.insert(files->begin(), files->end());
  }
  return pinned;
}

void ArchiveStore::on_damaged(const std::string& file) {
  if (!is_annex(file) || !catalog_.undo_file(file)) return;
  note_unbundled_files();
  when_closed([] {});
}

void ArchiveStore::close_files() {
  TERCET_PROBE("archiver: wrote a catalog");
  is_closing_ = true;
  is_closing_due_ = false;
  logs_to_close_.clear();
  awaiting_this_closing_ = std::exchange(awaiting_closing_, {});
  std::ranges::move(std::exchange(awaiting_logs_, {}), std::back_inserter(awaiting_this_closing_));
  journal_bytes_ = filed_bytes_ = 0;
  named_in_journal_.clear();
  std::vector<Catalog::Filing> closing = catalog_.close_logs(names_of_logs());
  busy_guests_ = closing.size() - std::min(closing.size(), std::exchange(stops_, 0));
  catalog_.grow_older(loop_.now() - std::exchange(aged_at_, loop_.now()),
                      std::exchange(refused_, {}));
  catalog_.prune(loop_.wall_time(), options_.keep_stopped);
  note_unbundled_files();
  std::map<std::string, Bytes> annexes = catalog_.repack_register(
      options_.register_part_size, [this] { return draw_name("register"); });

  const FileSizes named = catalog_.loose_files();
  for (auto& [name, entries] : closing) {
    if (named.contains(name)) open_file(name)->add(std::move(entries));
  }
  const std::set<std::string> pinned = pinned_files();
  for (const std::string& file : std::exchange(recorded_files_, {})) {
    if (named.contains(file) || catalog_.bundles().with_file(file)) continue;
    (pinned.contains(file) ? recorded_files_ : unneeded_).insert(file);
  }
  annexes.merge(catalog_.bundle_stopped(options_.bundle_size, options_.keep_stopped, [this] {
    TERCET_PROBE("archiver: bundled stopped guests");
    return draw_name("bundle");
  }));
  note_catalogs_files();

  offload(
      loop_, Lane::kBulk,
      [&disk = disk_, key = key_, files = std::exchange(open_files_, {}), unneeded = unneeded_,
       annexes = std::move(annexes), last_block = last_block_,
       catalog = catalog_.print()]() mutable -> Result<> {
        for (const auto& [name, content] : annexes)
          TERCET_TRY(write_annex(disk, key, name, content));
        TERCET_TRY(write_closing(disk, key, std::exchange(files, {}), last_block, catalog));
        for (const std::string& name : unneeded) {
          std::ignore = disk.remove(parity_file_of(name));
          TERCET_TRY(disk.remove(name));
        }
        return {};
      },
      lifetime_.guard([this, covered = last_segment_](const Result<>& written) {
        if (!written) return give_up(written.error());
        first_needed_segment_ = covered;
        unneeded_.clear();
        closing_timer_->set(loop_.now() + options_.journal_age);
        on_closed();
      }));
}

// After a crash the journal has those entries open again, and these files are deleted.
void ArchiveStore::close_some_logs() {
  TERCET_PROBE("archiver: closed some guests' logs");
  is_closing_ = true;
  awaiting_this_closing_ = std::exchange(awaiting_logs_, {});
  OpenFiles files;
  for (const GuestId id : std::exchange(logs_to_close_, {})) {
    hurry(id);
    for (auto& [name, entries] : catalog_.close_logs_of(id, names_of_logs())) {
      open_file(name)->add(std::move(entries));
      files.insert(open_files_.extract(name));
    }
  }
  offload(
      loop_, Lane::kBulk,
      [files = std::move(files)]() mutable { return finish_files(std::exchange(files, {})); },
      lifetime_.guard(
          [this](const Result<>& written) { written ? on_closed() : give_up(written.error()); }));
}

void ArchiveStore::on_closed() {
  is_closing_ = false;
  for (const Task& task : std::exchange(awaiting_this_closing_, {})) task();
  if (awaits_closing()) request_commit();
}

void ArchiveStore::give_up(const Error& error) {
  lifetime_.renew();
  filings_.clear();
  waiting_file_syncs_.clear();
  is_committing_ = true;
  options_.on_failure(error);
}

}  // namespace tercet::archive
