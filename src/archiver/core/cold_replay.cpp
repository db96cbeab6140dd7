#include "archiver/core/cold_replay.h"

#include <algorithm>

#include "common/base/check.h"
#include "host/storage/encrypted_file.h"

namespace tercet::archive {
namespace {

// No read or write crosses the seam.
class JoinedFiles final : public File {
 public:
  JoinedFiles(std::shared_ptr<const OpenColdFiles> files, uint64_t seam)
      : files_(std::move(files)), seam_(seam) {}

  Result<uint64_t> size() override { return seam_; }

  Result<> read(uint64_t offset, std::span<char> into) override {
    return offset < seam_ ? files_->archived->read(offset, into)
                          : files_->scratch->read(offset - seam_, into);
  }

  Result<> write(uint64_t offset, ByteView bytes) override {
    TERCET_CHECK(offset >= seam_);
    return files_->scratch->write(offset - seam_, bytes);
  }

  Result<> truncate(uint64_t) override { return fail("a replay's pages cannot be cut short"); }
  Result<> sync() override { return {}; }

 private:
  const std::shared_ptr<const OpenColdFiles> files_;
  const uint64_t seam_;
};

}  // namespace

Result<OpenColdFiles> OpenColdFiles::open(Disk& disk, const ColdReplayFiles& names) {
  auto archived = disk.open(names.archived), scratch = disk.open(names.scratch);
  TERCET_TRY(archived);
  TERCET_TRY(scratch);
  return OpenColdFiles{std::move(*archived), std::move(*scratch)};
}

cold::SharedVersion open_for_replay(OpenColdFiles files, const ColdReplayOrder& order,
                                    const cold::PageRef& root) {
  const auto open = [files = std::make_shared<const OpenColdFiles>(std::move(files)),
                     order]() -> Result<std::unique_ptr<File>> {
    return encrypt_cold_pages(std::make_unique<JoinedFiles>(files, order.root.file_size),
                              order.key);
  };
  return std::make_shared<cold::PageFile>(open, cold::CacheLimits{},
                                          order.root.file_size / kPageSize)
      ->pin(root);
}

std::unique_ptr<File> encrypt_cold_pages(std::unique_ptr<File> file, ByteView key) {
  storage::EncryptedFile::Key whole;
  TERCET_CHECK(key.size() == whole.size());
  std::ranges::copy(key, whole.begin());
  return std::make_unique<storage::EncryptedFile>(std::move(file), whole);
}

}  // namespace tercet::archive
