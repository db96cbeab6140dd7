// Keeps a copy of an archiver's catalog, closed files and cold pages in S3. S3Fill fetches it back.
//
// file_objects.h and page_objects.h say how those lie there.
// It works on threads of its own and only reads the folder, so no call ever waits for S3.
//
// A round compares the folder's catalog with the one in S3, and opens only the bundles that one of
// them lacks. All are opened when a pass of the ObjectList has ended, to put back what S3 has lost
// and to delete what nothing names.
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

#include "archiver/s3/object_list.h"
#include "archiver/s3/page_upload.h"
#include "archiver/store/catalog_file.h"

namespace tercet::archive {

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
  Result<Catalog> fetch_catalog_if_ours(S3Folder& s3, ByteView in_folder);
  Result<> put_catalog(S3Folder& s3, ByteView sealed);
  Result<> remove_objects(const std::vector<std::string>& names, const std::stop_token& stop);

  const Options options_;
  PageUpload pages_{options_.location, options_.key, options_.find_version};
  ObjectList objects_;
  bool checks_all_ = false;  // In the next round that succeeds.
  Bytes copied_catalog_;
  std::string line_of_former_;  // Names the catalog that this round found in S3.
  std::atomic<RealTime> current_at_;
  std::jthread thread_;
};

}  // namespace tercet::archive
