#include "archiver/s3/s3_copy.h"

#include <condition_variable>
#include <fstream>

#include "archiver/s3/page_download.h"
#include "common/base/clock.h"
#include "common/base/files.h"

namespace tercet::archive {
namespace {

constexpr size_t kS3ObjectSize = 16 << 20;
constexpr Duration kCatalogLookPeriod = 1s;
constexpr Duration kS3RetryPeriod = 5s;

struct FilePiece {
  std::string file;
  size_t number = 0;

  std::string object() const { return fmt::format("{}.{}", file, number); }
};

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
  TERCET_TRY(download_cold_pages(location, *objects, key, disk, copy->catalog));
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

Result<Catalog> S3Copy::fetch_catalog_if_ours(S3Folder& s3,
                                              const std::set<std::string>& objects) const {
  if (!objects.contains(CatalogFile::kName)) return Catalog{};
  Result<CatalogFile> theirs = fetch_catalog(s3, options_.key);
  TERCET_TRY(theirs);
  if (theirs->last_block > last_own_block_) {
    return fail(
        "S3 has a later archive than this folder. Start on an empty --data-dir to go on from "
        "that, or give another --s3-url");
  }
  return std::move(theirs->catalog);
}

Result<> S3Copy::copy_if_changed(const std::stop_token& stop) {
  const Result<Bytes> sealed = read_file(options_.folder / CatalogFile::kName);
  TERCET_TRY(sealed);
  if (*sealed == copied_catalog_) return {};
  Result<CatalogFile> own = CatalogFile::parse(options_.key, *sealed);
  TERCET_TRY(own);
  auto missing = pieces_of(own->catalog, options_.folder);
  TERCET_TRY(missing);
  const Result<PageUpload::Versions> versions = pages_.pin_versions(own->catalog);
  TERCET_TRY(versions);

  S3Folder s3(options_.location, stop);
  auto objects = s3.list();
  TERCET_TRY(objects);
  const Result<Catalog> former = fetch_catalog_if_ours(s3, *objects);
  TERCET_TRY(former);
  std::erase_if(*missing,
                [&](const FilePiece& piece) { return objects->contains(piece.object()); });
  const auto upload = [&](S3Folder& to, const FilePiece& piece) {
    return read_piece(options_.folder, piece).and_then([&](const Bytes& content) {
      return to.put(piece.object(), content);
    });
  };
  TERCET_TRY(for_each_in_parallel(options_.location, stop, *missing, upload));
  // The pages are pinned and the files are not, so the pages can wait.
  Result<PageUpload::Outcome> pages =
      pages_.upload(own->catalog, *versions, *former, *objects, stop);
  TERCET_TRY(pages);
  std::map<std::string, uint64_t> named = own->catalog.files();
  for (const GuestId id : pages->incomplete) {
    if (const Succession* before = former->find(id); before && !before->runs.empty())
      own->catalog.replace_runs(id, before->runs, *former);
  }

  last_own_block_ = std::max(last_own_block_, own->last_block);
  TERCET_TRY(
      s3.put(CatalogFile::kName, pages->incomplete.empty() ? *sealed : own->seal(options_.key)));
  named.merge(own->catalog.files());
  for (const std::string& object : *objects) {
    if (is_closed_file(object) && !named.contains(object.substr(0, object.find('.'))))
      pages->unneeded.push_back(object);
  }
  TERCET_TRY(for_each_in_parallel(options_.location, stop, pages->unneeded,
                                  std::mem_fn(&S3Folder::remove)));
  if (!pages->incomplete.empty()) return fail("{}", pages->why_incomplete);
  copied_catalog_ = *sealed;
  return {};
}

}  // namespace tercet::archive
