// Keeps a copy of an archiver's catalog, closed files and cold pages in S3, and fetches it back.
//
// The files are encrypted already, and go as they are, in objects of 16 MiB: FILE.0, FILE.1 and on.
// page_objects.h says how the cold pages go.
// It works on threads of its own and only reads the folder, so no call ever waits for S3.
//
// Invariants:
//
//   1. S3 has every file and page that its catalog names: they go first, and are deleted last.
//   2. A catalog in S3 is replaced only by the folder that put it there, or was filled from it.
//   3. A guest whose files or pages cannot be read here keeps the copy that S3 had, and holds up no
//   other.

#pragma once

#include <atomic>
#include <filesystem>
#include <thread>

#include "archiver/s3/page_upload.h"
#include "archiver/store/catalog_file.h"

namespace tercet::archive {

// Blocks. If `disk` has no catalog and S3 has one, it fetches that archive, and returns true.
Result<bool> fill_from_s3(const S3Location& location, Disk& disk, const Secret& key);

class S3Copy {
 public:
  struct Options {
    S3Location location;
    std::filesystem::path folder;
    Secret key;
    uint64_t last_block = 0;  // That the folder had when the archiver started.
    PageUpload::FindVersion find_version;
    std::function<void(const Error&)> on_error;  // On another thread. It tries again.
  };

  explicit S3Copy(Options options);

  // How long ago S3 last had the folder's newest catalog.
  Duration lag() const;

 private:
  void run(const std::stop_token& stop);
  Result<> copy_if_changed(const std::stop_token& stop);
  Result<Catalog> fetch_catalog_if_ours(S3Folder& s3, const std::set<std::string>& objects,
                                        ByteView in_folder);

  const Options options_;
  PageUpload pages_{options_.location, options_.key, options_.find_version};
  Bytes copied_catalog_;
  std::string line_of_former_;  // Names the catalog that this round found in S3.
  std::atomic<RealTime> current_at_;
  std::jthread thread_;
};

}  // namespace tercet::archive
