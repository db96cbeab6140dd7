#include "archiver/s3/s3_copy.h"

#include <fstream>
#include <mutex>

#include "archiver/s3/page_download.h"
#include "common/base/clock.h"
#include "common/base/files.h"
#include "common/base/hash.h"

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

// The hashes of the catalogs that this folder has put into S3 or found there: the latest ones,
// since a request that was given up may still take effect after later ones.
constexpr const char* kOwnCatalogs = "s3-catalogs";

std::string own_catalog_line(ByteView sealed) {
  return fmt::format("own {}\n", to_hex(sha256(sealed)));
}

Result<Bytes> read_piece(const std::filesystem::path& folder, const FilePiece& piece) {
  std::ifstream file(folder / piece.file, std::ios::binary | std::ios::ate);
  const auto begin = static_cast<std::streamoff>(piece.number * kS3ObjectSize);
  Bytes content(std::clamp<std::streamoff>(file.tellg() - begin, 0, kS3ObjectSize), 0);
  if (!file.seekg(begin).read(content.data(), std::ssize(content)))
    return fail("cannot read {}", piece.file);
  return content;
}

// Returns the files that S3 lacks, and that cannot be read here.
Result<std::set<std::string>> upload_files(const S3Copy::Options& options, const Catalog& catalog,
                                           const Catalog& former,
                                           const std::set<std::string>& objects,
                                           const std::stop_token& stop) {
  const std::map<std::string, uint64_t> copied = former.files();
  std::set<std::string> lost;
  std::vector<FilePiece> missing;
  for (const auto& [file, weight] : catalog.files()) {
    std::error_code error;
    const size_t size = std::filesystem::file_size(options.folder / file, error);
    if ((error || size == 0) && !copied.contains(file)) lost.insert(file);
    for (FilePiece piece{file}; !error && piece.number * kS3ObjectSize < size; ++piece.number) {
      if (!objects.contains(piece.object())) missing.push_back(piece);
    }
  }
  std::mutex mutex;
  const auto upload = [&](S3Folder& to, const FilePiece& piece) -> Result<> {
    if (const Result<Bytes> content = read_piece(options.folder, piece))
      return to.put(piece.object(), *content);
    const std::lock_guard lock(mutex);
    lost.insert(piece.file);
    return {};
  };
  TERCET_TRY(for_each_in_parallel(options.location, stop, missing, upload));
  return lost;
}

// A later catalog may have had a file deleted. The next try then goes by that one.
Result<> check_still_named(const S3Copy::Options& options, const std::set<std::string>& files) {
  const auto latest =
      read_file(options.folder / CatalogFile::kName).and_then([&](const Bytes& sealed) {
        return CatalogFile::parse(options.key, sealed);
      });
  TERCET_TRY(latest);
  const std::map<std::string, uint64_t> named = latest->catalog.files();
  for (const std::string& file : files) {
    if (!named.contains(file)) return fail("{} has just been deleted", file);
  }
  return {};
}

Result<> fetch_file(S3Folder& s3, const std::set<std::string>& objects, Disk& disk,
                    const std::string& name) {
  const auto file = disk.open(name);
  TERCET_TRY(file);
  TERCET_TRY((*file)->truncate(0));
  // One that lacks a piece is refused when it is read, and costs only its own guest.
  for (FilePiece piece{name}; objects.contains(piece.object()); ++piece.number) {
    const Result<Bytes> content = s3.get_or_empty(piece.object());
    TERCET_TRY(content);
    TERCET_TRY((*file)->write(piece.number * kS3ObjectSize, *content));
  }
  return (*file)->sync();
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

  const Result<Bytes> sealed = s3.get(CatalogFile::kName);
  TERCET_TRY(sealed);
  Result<CatalogFile> copy = CatalogFile::parse(key, *sealed);
  TERCET_TRY(copy);
  std::vector<std::string> files;
  for (const auto& [file, weight] : copy->catalog.files()) files.push_back(file);
  TERCET_TRY(for_each_in_parallel(location, {}, files, [&](S3Folder& own, const std::string& file) {
    // An earlier start may have fetched it.
    return verify_sealed_file(disk, key, file) ? Result<>() : fetch_file(own, *objects, disk, file);
  }));
  TERCET_TRY(download_cold_pages(location, *objects, key, disk, copy->catalog));
  TERCET_TRY(disk.open(kOwnCatalogs).and_then([&](const auto& file) {
    return file->write(0, own_catalog_line(*sealed)).and_then([&] { return file->sync(); });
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
  while (!stop.stop_requested()) {
    const RealTime began = real_now();
    const Result<> copied = copy_if_changed(stop);
    if (copied) current_at_ = began;
    if (!copied && !stop.stop_requested()) options_.on_error(copied.error());
    sleep_unless_stopped(copied ? kCatalogLookPeriod : kS3RetryPeriod, stop);
  }
}

Result<Catalog> S3Copy::fetch_catalog_if_ours(S3Folder& s3, const std::set<std::string>& objects,
                                              ByteView in_folder) {
  const std::filesystem::path record = options_.folder / kOwnCatalogs;
  if (!objects.contains(CatalogFile::kName)) return Catalog{};
  const Result<Bytes> sealed = s3.get(CatalogFile::kName);
  TERCET_TRY(sealed);
  Result<CatalogFile> theirs = CatalogFile::parse(options_.key, *sealed);
  TERCET_TRY(theirs);

  const std::string recorded = read_file(record).value_or("");
  const std::string own = own_catalog_line(*sealed);
  const std::string refused = fmt::format("refused {}\n", to_hex(sha256(*sealed)));
  const bool was_refused = recorded.find(refused) != std::string::npos;
  // An archiver of format 4 kept no record. The count of blocks tells, until this folder overtakes
  // it.
  const bool seems_own =
      theirs->is_of_format_4 && theirs->last_block <= options_.last_block && !was_refused;
  if (*sealed != in_folder && recorded.find(own) == std::string::npos && !seems_own) {
    if (!was_refused) TERCET_TRY(write_private_file(record, recorded + refused));
    return fail(
        "S3 has a later archive than this folder. Start on an empty --data-dir to go on from "
        "that, or give another --s3-url");
  }
  line_of_former_ = own;
  return std::move(theirs->catalog);
}

Result<> S3Copy::copy_if_changed(const std::stop_token& stop) {
  const Result<Bytes> sealed = read_file(options_.folder / CatalogFile::kName);
  TERCET_TRY(sealed);
  if (*sealed == copied_catalog_) return {};
  Result<CatalogFile> own = CatalogFile::parse(options_.key, *sealed);
  TERCET_TRY(own);
  const Result<PageUpload::Versions> versions = pages_.pin_versions(own->catalog);
  TERCET_TRY(versions);

  S3Folder s3(options_.location, stop);
  auto objects = s3.list();
  TERCET_TRY(objects);
  const Result<Catalog> former = fetch_catalog_if_ours(s3, *objects, *sealed);
  TERCET_TRY(former);
  const auto lost = upload_files(options_, own->catalog, *former, *objects, stop);
  TERCET_TRY(lost);
  if (!lost->empty()) TERCET_TRY(check_still_named(options_, *lost));
  // The pages are pinned and the files are not, so the pages can wait.
  Result<PageUpload::Outcome> pages =
      pages_.upload(own->catalog, *versions, *former, *objects, stop);
  TERCET_TRY(pages);
  std::map<std::string, uint64_t> named = own->catalog.files();
  for (const auto& [id, succession] : own->catalog.successions()) {
    for (const std::string& file : lost->empty() ? *lost : own->catalog.files_of(succession)) {
      if (!lost->contains(file)) continue;
      pages->incomplete.push_back(id);
      pages->why_incomplete = fmt::format("cannot read {}, so S3 keeps what it had of {}", file,
                                          succession.runs.back().spec.name);
    }
  }
  for (const GuestId id : pages->incomplete) {
    if (const Succession* before = former->find(id); before && !before->runs.empty())
      own->catalog.replace_runs(id, before->runs, *former);
  }

  const Bytes next = pages->incomplete.empty() ? *sealed : own->seal(options_.key);
  constexpr size_t kMostRecorded = 64 << 10;
  const std::filesystem::path record = options_.folder / kOwnCatalogs;
  const std::string lines =
      own_catalog_line(next) + line_of_former_ + read_file(record).value_or("");
  TERCET_TRY(write_private_file(record, lines.substr(0, kMostRecorded)));
  TERCET_TRY(s3.put(CatalogFile::kName, next));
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
