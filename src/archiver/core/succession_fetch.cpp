#include "archiver/core/succession_fetch.h"

#include "common/base/codec.h"
#include "common/runtime/offload.h"
#include "guest/cold/tree_scrub.h"

namespace tercet::archive {
namespace {

constexpr Duration kSilentPeerLimit = 10s;

// Not kUnfinishedSuffix. A folder that has gone back may have the start of this very file under
// that name, and its journal refers to it.
std::string unfinished_name(const std::string& file) { return file + ".fetching"; }

// Blocks.
Result<> store_piece(Disk& disk, const Secret& key, const std::string& name, uint64_t offset,
                     const ReadFile::Answer& piece) {
  const auto file = disk.open(unfinished_name(name));
  TERCET_TRY(file);
  if (offset == 0) TERCET_TRY((*file)->truncate(0));
  TERCET_TRY((*file)->trickle(offset, piece.bytes));
  if (!piece.is_last) return {};
  TERCET_TRY((*file)->sync());
  TERCET_TRY(disk.rename(unfinished_name(name), name));
  return verify_sealed_file(disk, key, name);
}

}  // namespace

SuccessionFetch::SuccessionFetch(const Dependencies& parts, ArchiverAddress peer,
                                 const ReadRuns& asked, Done done)
    : parts_(parts),
      peer_(std::move(peer)),
      succession_(asked.succession),
      done_(std::move(done)),
      link_(parts.network.connect(peer_.address, the_node(Role::kArchiver, peer_.id))),
      patience_(parts.loop.make_timer([this] { finish(fail("it does not answer")); })) {
  link_->start({[this](const SharedBytes& answer) {
                  patience_->cancel();
                  if (on_answer_) std::exchange(on_answer_, nullptr)(answer);
                },
                [this] { finish(fail("it has closed the link")); }});
  ask({.purpose = asked}, [this](const SharedBytes& answer) {
    std::optional<StoredRuns> stored = decode<StoredRuns>(answer);
    if (!stored) return finish(fail("its answer is malformed"));
    stored_ = std::move(*stored);
    fetch_module(0);
  });
}

SuccessionFetch::~SuccessionFetch() { parts_.store.discard(written_); }

void SuccessionFetch::ask(ArchiverHello hello, std::function<void(const SharedBytes&)> on_answer) {
  hello.to = peer_.id;
  on_answer_ = std::move(on_answer);
  patience_->set(parts_.loop.now() + kSilentPeerLimit);
  link_->send(encode(hello));
}

// One that is damaged there too may come from another archiver.
void SuccessionFetch::fetch_module(size_t next) {
  if (next == stored_.modules.size()) return begin_runs();
  const StoredBlob& module = stored_.modules[next];
  const StoredBlob* own = parts_.store.catalog().find_blob(module.hash);
  if (own && !parts_.scrubber.is_damaged(own->file)) return fetch_module(next + 1);
  fetch_file(module.file, 0, [this, &module, next](const Result<>& fetched) {
    if (fetched) parts_.store.record(module);
    if (!parts_.store.catalog().find_blob(module.hash)) return finish(fetched);
    fetch_module(next + 1);
  });
}

void SuccessionFetch::begin_runs() {
  run_files_ = files_of_runs(stored_.runs);
  for (const std::string& file : run_files_) {
    if (parts_.store.is_deleting(file)) return finish(fail("{} is being deleted here", file));
    if (parts_.store.keeps(file)) shared_files_.push_back(file);
  }
  for (LogRun& run : stored_.runs) {
    for (ReplayBase& base : run.bases) {
      if (base.has_cold_pages()) paged_bases_.push_back(&base);
    }
  }
  fetch_run_file(0);
}

void SuccessionFetch::fetch_run_file(size_t next) {
  // Both may have had a file from one archiver.
  while (next < run_files_.size() && parts_.store.keeps(run_files_[next]) &&
         !parts_.scrubber.is_damaged(run_files_[next]))
    ++next;
  if (next == run_files_.size()) {
    link_.reset();
    return fetch_pages();
  }
  fetch_file(run_files_[next], 0, [this, next](const Result<>& fetched) {
    fetched ? fetch_run_file(next + 1) : finish(fetched);
  });
}

void SuccessionFetch::fetch_file(const std::string& name, uint64_t offset, const Then& then) {
  if (!is_closed_file(name) || name.find_first_of("/.") != std::string::npos)
    return finish(fail("it names a file that no archive has"));
  if (offset == 0) written_.insert(written_.end(), {name, unfinished_name(name)});
  const auto on_answer = [this, name, offset, then](const SharedBytes& answer) {
    std::optional<ReadFile::Answer> piece = decode<ReadFile::Answer>(answer);
    if (!piece) return finish(fail("its answer is malformed"));
    const auto on_stored = [this, name, then, end = offset + piece->bytes.size(),
                            is_last = piece->is_last](const Result<>& stored) {
      if (stored && !is_last) return fetch_file(name, end, then);
      if (stored) parts_.scrubber.on_rewritten(name);
      then(stored);
    };
    offload(
        parts_.loop, Lane::kBulk,
        [&disk = parts_.store.disk(), key = parts_.store.key(), name, offset,
         piece = std::move(*piece)] { return store_piece(disk, key, name, offset, piece); },
        lifetime_.guard(on_stored));
  };
  ask({.purpose = ReadFile{name, offset}}, on_answer);
}

void SuccessionFetch::fetch_pages() {
  for (const std::string& file : shared_files_) {
    if (!parts_.store.keeps(file)) return finish(fail("{} has been deleted here", file));
  }
  if (versions_.size() == paged_bases_.size()) return finish({});
  std::vector<std::string> needed = shared_files_;
  needed.push_back(name_of_page_file(succession_));
  pin_ = parts_.store.pin_files(std::move(needed));
  const cold::PageHash root = paged_bases_[versions_.size()]->cold.ref.hash;
  const auto on_fetched = [this, root](const Result<cold::SharedVersion>& fetched) {
    if (!fetched) return finish(tl::unexpected(fetched.error()));
    if ((*fetched)->root.hash != root) return finish(fail("it has not given every block"));
    offload(
        parts_.loop, Lane::kBulk,
        [version = versions_.emplace_back(*fetched)] {
          cold::mend_from(version);
          return cold::read_all_pages(version);
        },
        lifetime_.guard([this](const Result<>& sound) { sound ? fetch_pages() : finish(sound); }));
  };
  pages_ = std::make_unique<host::TreeFetch>(
      parts_.loop, parts_.network.connect(peer_.address, the_node(Role::kArchiver, peer_.id)),
      encode(ArchiverHello{peer_.id, ReadStoredPages{succession_}}),
      host::TreeFetch::Order{
          versions_.empty() ? parts_.cold.shelf_of(succession_).base_for_fetch() : versions_.back(),
          {{cold::kRootPosition, root}}},
      on_fetched);
}

void SuccessionFetch::finish(const Result<>& outcome) {
  link_.reset();
  patience_->cancel();
  lifetime_.renew();
  for (size_t each = 0; outcome && each < versions_.size(); ++each)
    paged_bases_[each]->cold = parts_.cold.keep(succession_, versions_[each]);
  std::exchange(done_, nullptr)(outcome.map([this] { return std::move(stored_); }));
}

}  // namespace tercet::archive
