#include "archiver/core/blob_keeper.h"

#include "cluster/membership/module_download.h"
#include "common/runtime/offload.h"

namespace tercet::archive {
namespace {

constexpr size_t kBlobPiece = cluster::kChunkSize;
constexpr size_t kBlobPiecesInFlight = 8;

}  // namespace

Result<> write_blob(Disk& disk, const Secret& key, const std::string& file, ByteView content) {
  auto writer = SealedFileWriter::create(disk, key, file);
  TERCET_TRY(writer);
  Result<> written;
  while (written && !content.empty()) written = writer->add(take_prefix(content, kBlobPiece));
  if (written) written = writer->finish();
  if (!written) writer->abandon();
  return written;
}

Result<Bytes> read_blob(Disk& disk, const Secret& key, const StoredBlob& blob) {
  Bytes content;
  content.reserve(blob.size);
  TERCET_TRY(read_sealed_file(disk, key, blob.file, [&](ByteView piece) { content += piece; }));
  return content;
}

bool ModuleKeeper::is_stored(const std::string& hash) const {
  const StoredBlob* blob = store_.catalog().find_blob(hash);
  return blob && !damaged_files_.contains(blob->file);
}

void ModuleKeeper::fetch_again(const StoredBlob& blob, const Lifetime& asker) {
  damaged_files_.insert(blob.file);
  want(blob.hash, asker, [] {});
}

bool ModuleKeeper::is_damaged(const std::string& hash) const {
  return !damaged_files_.empty() && store_.catalog().find_blob(hash) && !is_stored(hash);
}

// Guests share a module's file, which may be far older than the guest that wants it now.
void ModuleKeeper::want(const std::string& hash, const Lifetime& asker, Task on_stored) {
  const Task get = [this, hash, alive = asker.observe(),
                    then = Task(asker.guard(std::move(on_stored)))] {
    if (!alive.expired()) fetch(hash, alive, then);
  };
  is_stored(hash) ? reread(*store_.catalog().find_blob(hash), get) : get();
}

void ModuleKeeper::reread(const StoredBlob& blob, Task on_damage) {
  std::vector<Task>& waiting = being_read_[blob.file];
  waiting.push_back(std::move(on_damage));
  if (waiting.size() > 1) return;
  offload(
      loop_, Lane::kBulk,
      [&disk = store_.disk(), key = store_.key(), file = blob.file] {
        return verify_sealed_file(disk, key, file);
      },
      lifetime_.guard(
          [this, file = blob.file, pin = store_.pin_files({blob.file})](const Result<>& sound) {
            const auto askers = being_read_.extract(file);
            if (sound) return;
            damaged_files_.insert(file);
            for (const Task& task : askers.mapped()) task();
          }));
}

void ModuleKeeper::fetch(const std::string& hash, const std::weak_ptr<char>& asker,
                         const Task& then) {
  const auto take = [this, hash, then](const SharedBytes& wasm) {
    if (is_stored(hash)) return then();
    std::vector<Task>& waiting = being_written_[hash];
    waiting.push_back(then);
    if (waiting.size() == 1) write(hash, wasm);
  };
  fetch_(hash, lifetime_.guard(take), asker);
}

void ModuleKeeper::write(const std::string& hash, const SharedBytes& wasm) {
  const StoredBlob blob{hash, store_.draw_name("blob"), wasm.size(), loop_.wall_time()};
  offload(
      loop_, Lane::kBulk,
      [&disk = store_.disk(), key = store_.key(), blob, wasm] {
        return write_blob(disk, key, blob.file, wasm.view());
      },
      lifetime_.guard([this, blob](const Result<>& written) {
        if (!written) return store_.give_up(written.error());
        store_.record(blob);
        const auto waiting = being_written_.extract(blob.hash);
        for (const Task& task : waiting.mapped()) task();
      }));
}

BlobUpload::BlobUpload(Loop& loop, ArchiveStore& store, const StoredBlob& blob, Link& link,
                       std::function<void(const Error&)> on_unreadable)
    : link_(link) {
  offload(
      loop, Lane::kBulk,
      [&disk = store.disk(), key = store.key(), blob] { return read_blob(disk, key, blob); },
      lifetime_.guard([this, pin = store.pin_files({blob.file}),
                       on_unreadable = std::move(on_unreadable)](Result<Bytes> content) {
        if (!content) return on_unreadable(content.error());
        content_ = std::move(*content);
        for (size_t piece = 0; piece < kBlobPiecesInFlight; ++piece) on_acknowledgement();
      }));
}

void BlobUpload::on_acknowledgement() {
  if (!content_) return;
  Bytes piece = content_->substr(sent_, kBlobPiece);
  sent_ += piece.size();
  if (piece.empty()) content_.reset();
  link_.send(std::move(piece));
}

}  // namespace tercet::archive
