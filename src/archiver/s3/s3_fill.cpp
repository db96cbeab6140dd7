#include "archiver/s3/s3_fill.h"

#include "archiver/s3/file_objects.h"
#include "archiver/s3/page_download.h"

namespace tercet::archive {
namespace {

// It is there for as long as files have yet to come.
constexpr const char* kFillingMark = "s3-filling";
constexpr Duration kFillRetryPeriod = 5s;

Result<> fetch_file(S3Folder& s3, const std::string& name, Duration patience, Disk& disk,
                    const std::string& stored_as) {
  const auto file = disk.open(stored_as);
  TERCET_TRY(file);
  TERCET_TRY((*file)->truncate(0));
  uint64_t size = 0;
  TERCET_TRY(get_pieces(s3, name, patience, [&](ByteView piece) {
    return (*file)->write(std::exchange(size, size + piece.size()), piece);
  }));
  return (*file)->sync();
}

}  // namespace

Result<bool> S3Fill::begin(const Secret& key) {
  const auto names = disk_->list();
  TERCET_TRY(names);
  if (std::ranges::count(*names, CatalogFile::kName) > 0) return false;
  S3Folder s3(location_);
  const auto catalogs = s3.list(CatalogFile::kName);
  TERCET_TRY(catalogs);
  if (!catalogs->contains(CatalogFile::kName)) return false;

  const Result<Bytes> sealed = s3.get(CatalogFile::kName);
  TERCET_TRY(sealed);
  Result<CatalogFile> copy = CatalogFile::parse(key, *sealed);
  TERCET_TRY(copy);
  Catalog& catalog = copy->catalog;
  std::vector<std::string> files;
  for (const auto& [file, size] : catalog.loose_files()) files.push_back(file);
  TERCET_TRY(for_each_in_parallel(location_, {}, files, [&](S3Folder& own, const auto& file) {
    // An earlier start may have fetched it.
    return verify_sealed_file(*disk_, key, file)
               ? Result<>()
               : fetch_file(own, file, kS3PatienceToGet, *disk_, file);
  }));
  const auto pages = s3.list(std::string(PageObjects::kPrefix));
  TERCET_TRY(pages);
  TERCET_TRY(download_cold_pages(location_, *pages, key, *disk_, catalog));

  TERCET_TRY(disk_->open(kOwnCatalogs).and_then([&](const auto& file) {
    return file->write(0, own_catalog_line(*sealed)).and_then([&] { return file->sync(); });
  }));
  if (!catalog.bundles().all().empty()) TERCET_TRY(disk_->open(kFillingMark));
  catalog.mark_as_copy();
  return CatalogFile::write(*disk_, key, copy->last_block, catalog.print()).map([] {
    return true;
  });
}

Result<> S3Fill::go_on(const Catalog& catalog, std::function<void(const std::string&)> log) {
  const auto names = disk_->list();
  TERCET_TRY(names);
  if (std::ranges::count(*names, kFillingMark) == 0) return {};
  const std::lock_guard lock(mutex_);
  for (const auto& [file, size] : catalog.files()) awaited_.insert(awaited_.end(), file);
  for (const std::string& name : *names) awaited_.erase(name);
  log(fmt::format("fetching {} files of stopped guests from S3", awaited_.size()));
  thread_ = std::jthread([this, log = std::move(log)](const std::stop_token& stop) {
    for (; !stop.stop_requested(); sleep_unless_stopped(kFillRetryPeriod, stop)) {
      const Result<> fetched = fetch_the_rest(stop);
      if (fetched) return log("fetched the stopped guests from S3");
      if (!stop.stop_requested()) log("cannot fetch stopped guests: " + fetched.error().message);
    }
  });
  return {};
}

Result<> S3Fill::fetch_the_rest(const std::stop_token& stop) {
  std::vector<std::string> files;
  {
    const std::lock_guard lock(mutex_);
    files.assign(awaited_.begin(), awaited_.end());
  }
  TERCET_TRY(for_each_in_parallel(location_, stop, files, [&](S3Folder& s3, const auto& file) {
    return stop.stop_requested() ? fail("stopped") : fetch_if_awaited(s3, file, kS3PatienceToGet);
  }));
  TERCET_TRY(disk_->sync_names());
  return disk_->remove(kFillingMark);
}

bool S3Fill::is_awaited(const std::string& file) {
  const std::lock_guard lock(mutex_);
  return awaited_.contains(file);
}

// Two threads may fetch one file, and the archive may delete it meanwhile.
Result<> S3Fill::fetch_if_awaited(S3Folder& s3, const std::string& file, Duration patience) {
  if (!is_awaited(file)) return {};
  const std::string unfinished = fmt::format("{}.{}.fetching", file, ++fetches_);
  Result<> fetched = fetch_file(s3, file, patience, *disk_, unfinished);
  const std::lock_guard lock(mutex_);
  if (fetched && awaited_.contains(file))
    return disk_->rename(unfinished, file).map([&] { awaited_.erase(file); });
  TERCET_TRY(disk_->remove(unfinished));
  return fetched;
}

// The caller has a thread of the archiver's, so it does not outwait an outage.
Result<std::unique_ptr<File>> S3Fill::open(const std::string& name) {
  if (is_awaited(name)) {
    S3Folder s3(location_, thread_.get_stop_token());
    TERCET_TRY(fetch_if_awaited(s3, name, /*patience=*/{}));
  }
  return disk_->open(name);
}

Result<> S3Fill::rename(const std::string& from, const std::string& to) {
  stop_awaiting(to);
  return disk_->rename(from, to);
}

Result<> S3Fill::remove(const std::string& name) {
  stop_awaiting(name);
  return disk_->remove(name);
}

void S3Fill::stop_awaiting(const std::string& file) {
  const std::lock_guard lock(mutex_);
  awaited_.erase(file);
}

}  // namespace tercet::archive
