// Fills an archiver's empty folder from its copy in S3.
//
// A site is down meanwhile, and a day's stopped guests are 144,000 files, which take 24 minutes at
// 100 requests a second. So the files of guests in bundles come only once the archiver runs. This
// is the Disk that it runs on: to open a file that has yet to come fetches that first.

#pragma once

#include <mutex>
#include <thread>

#include "archiver/s3/s3_folder.h"
#include "archiver/store/catalog_file.h"

namespace tercet::archive {

class S3Fill final : public Disk {
 public:
  S3Fill(std::unique_ptr<Disk> disk, S3Location location)
      : disk_(std::move(disk)), location_(std::move(location)) {}

  // Blocks. If the folder has no catalog and S3 has one, it fetches all that an archiver needs to
  // start, and returns true.
  Result<bool> begin(const Secret& key);
  // Blocks. Call it at every start, with the catalog of the archive that has just been opened here.
  // It fetches on threads of its own whatever begin() has left, and may call `log` on those.
  Result<> go_on(const Catalog& catalog, std::function<void(const std::string&)> log);

  Result<std::vector<std::string>> list() override { return disk_->list(); }
  Result<std::unique_ptr<File>> open(const std::string& name) override;
  Result<> rename(const std::string& from, const std::string& to) override;
  Result<> remove(const std::string& name) override;
  Result<> sync_names() override { return disk_->sync_names(); }
  uint64_t free_bytes() override { return disk_->free_bytes(); }

 private:
  void stop_awaiting(const std::string& file);
  bool is_awaited(const std::string& file);
  Result<> fetch_if_awaited(S3Folder& s3, const std::string& file, Duration patience);
  Result<> fetch_the_rest(const std::stop_token& stop);

  const std::unique_ptr<Disk> disk_;
  const S3Location location_;
  std::mutex mutex_;
  std::set<std::string> awaited_;
  std::atomic<uint64_t> fetches_ = 0;
  std::jthread thread_;
};

}  // namespace tercet::archive
