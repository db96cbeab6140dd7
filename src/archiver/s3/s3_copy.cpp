#include "archiver/s3/s3_copy.h"

#include <condition_variable>
#include <fstream>
#include <future>

#include "common/base/clock.h"
#include "common/base/files.h"

namespace tercet::archive {
namespace {

constexpr size_t kS3ObjectSize = 16 << 20;
constexpr size_t kS3RequestsAtOnce = 8;
constexpr Duration kCatalogLookPeriod = 1s;
constexpr Duration kS3RetryPeriod = 5s;

struct FilePiece {
  std::string file;
  size_t number = 0;

  std::string object() const { return fmt::format("{}.{}", file, number); }
};

// Each thread ends at its first failure.
template <class Item>
Result<> for_each_in_parallel(const S3Location& location, const std::stop_token& stop,
                              const std::vector<Item>& items, const auto& act) {
  std::atomic<size_t> next = 0;
  const auto work = [&]() -> Result<> {
    S3Folder s3(location, stop);
    for (size_t at = next++; at < items.size(); at = next++) TERCET_TRY(act(s3, items[at]));
    return {};
  };
  std::vector<std::future<Result<>>> workers(std::min(items.size(), kS3RequestsAtOnce));
  for (auto& worker : workers) worker = std::async(std::launch::async, work);
  for (auto& worker : workers) TERCET_TRY(worker.get());
  return {};
}

// A later catalog may have had a file deleted. The next try then goes by that one.
Result<std::vector<FilePiece>> pieces_of(const Catalog& catalog,
                                         const std::filesystem::path& folder) {
  std::vector<FilePiece> pieces;
  for (const auto& [file, weight] : catalog.files()) {
    std::error_code error;
    const size_t size = std::filesystem::file_size(folder / file, error);
    if (error) return fail("cannot read {}: {}", file, error.message());
    for (size_t at = 0; at * kS3ObjectSize < size; ++at) pieces.push_back({file, at});
  }
  return pieces;
}

Result<Bytes> read_piece(const std::filesystem::path& folder, const FilePiece& piece) {
  std::ifstream file(folder / piece.file, std::ios::binary | std::ios::ate);
  const auto begin = static_cast<std::streamoff>(piece.number * kS3ObjectSize);
  Bytes content(std::clamp<std::streamoff>(file.tellg() - begin, 0, kS3ObjectSize), 0);
  if (!file.seekg(begin).read(content.data(), std::ssize(content)))
    return fail("cannot read {}", piece.file);
  return content;
}

Result<> fetch_file(S3Folder& s3, const std::set<std::string>& objects, Disk& disk,
                    const std::string& name) {
  const auto file = disk.open(name);
  TERCET_TRY(file);
  TERCET_TRY((*file)->truncate(0));
  // One that lacks a piece is refused when it is read, and costs only its own guest.
  for (FilePiece piece{name}; objects.contains(piece.object()); ++piece.number) {
    const Result<Bytes> content = s3.get(piece.object());
    TERCET_TRY(content);
    TERCET_TRY((*file)->write(piece.number * kS3ObjectSize, *content));
  }
  return (*file)->sync();
}

Result<CatalogFile> fetch_catalog(S3Folder& s3, const Secret& key) {
  return s3.get(CatalogFile::kName).and_then([&](const Bytes& sealed) {
    return CatalogFile::parse(key, sealed);
  });
}

}  // namespace

Result<bool> fill_from_s3(const S3Location& location, Disk& disk, const Secret& key) {
  const auto names = disk.list();
  TERCET_TRY(names);
  if (std::ranges::count(*names, CatalogFile::kName) > 0) return false;
  S3Folder s3(location);
  const auto objects = s3.list();
  TERCET_TRY(objects);
  if (!objects->contains(CatalogFile::kName)) return false;

  Result<CatalogFile> copy = fetch_catalog(s3, key);
  TERCET_TRY(copy);
  std::vector<std::string> files;
  for (const auto& [file, weight] : copy->catalog.files()) files.push_back(file);
  TERCET_TRY(for_each_in_parallel(location, {}, files, [&](S3Folder& own, const std::string& file) {
    return fetch_file(own, *objects, disk, file);
  }));
  copy->catalog.mark_as_copy();
  return CatalogFile::write(disk, key, copy->last_block, copy->catalog.print()).map([] {
    return true;
  });
}

S3Copy::S3Copy(Options options)
    : options_(std::move(options)),
      current_at_(real_now()),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

Duration S3Copy::lag() const { return real_now() - current_at_.load(); }

void S3Copy::run(const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  while (!stop.stop_requested()) {
    const RealTime began = real_now();
    const Result<> copied = copy_if_changed(stop);
    if (copied) current_at_ = began;
    if (!copied && !stop.stop_requested()) options_.on_error(copied.error());
    std::condition_variable_any().wait_for(lock, stop, copied ? kCatalogLookPeriod : kS3RetryPeriod,
                                           [] { return false; });
  }
}

Result<std::set<std::string>> S3Copy::list_if_ours(S3Folder& s3) const {
  auto objects = s3.list();
  TERCET_TRY(objects);
  if (objects->contains(CatalogFile::kName)) {
    const Result<CatalogFile> theirs = fetch_catalog(s3, options_.key);
    TERCET_TRY(theirs);
    if (theirs->last_block > last_own_block_) {
      return fail(
          "S3 has a later archive than this folder. Start on an empty --data-dir to go on from "
          "that, or give another --s3-url");
    }
  }
  std::erase_if(*objects, std::not_fn(is_closed_file));
  return objects;
}

Result<> S3Copy::copy_if_changed(const std::stop_token& stop) {
  const Result<Bytes> sealed = read_file(options_.folder / CatalogFile::kName);
  TERCET_TRY(sealed);
  if (*sealed == copied_catalog_) return {};
  const Result<CatalogFile> own = CatalogFile::parse(options_.key, *sealed);
  TERCET_TRY(own);
  auto missing = pieces_of(own->catalog, options_.folder);
  TERCET_TRY(missing);

  S3Folder s3(options_.location, stop);
  auto unneeded = list_if_ours(s3);
  TERCET_TRY(unneeded);
  std::erase_if(*missing, [&](const FilePiece& piece) { return unneeded->erase(piece.object()); });
  const auto upload = [&](S3Folder& to, const FilePiece& piece) {
    return read_piece(options_.folder, piece).and_then([&](const Bytes& content) {
      return to.put(piece.object(), content);
    });
  };
  TERCET_TRY(for_each_in_parallel(options_.location, stop, *missing, upload));
  last_own_block_ = std::max(last_own_block_, own->last_block);
  TERCET_TRY(s3.put(CatalogFile::kName, *sealed));
  TERCET_TRY(for_each_in_parallel(options_.location, stop,
                                  std::vector(unneeded->begin(), unneeded->end()),
                                  std::mem_fn(&S3Folder::remove)));
  copied_catalog_ = *sealed;
  return {};
}

}  // namespace tercet::archive
