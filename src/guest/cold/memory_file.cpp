#include "guest/cold/memory_file.h"

#include <algorithm>
#include <deque>

#include "common/base/check.h"

namespace tercet::cold {
namespace {

class MemoryPageFile final : public File {
 public:
  Result<uint64_t> size() override { return pages_.size() * kPageSize; }

  Result<> read(uint64_t offset, std::span<char> into) override {
    TERCET_CHECK(into.size() == kPageSize);
    std::ranges::copy(pages_.at(offset / kPageSize), into.begin());
    return {};
  }

  Result<> write(uint64_t offset, ByteView bytes) override {
    TERCET_CHECK(bytes.size() == kPageSize);
    pages_.resize(std::max(pages_.size(), offset / kPageSize + 1));
    std::ranges::copy(bytes, pages_[offset / kPageSize].begin());
    return {};
  }

  Result<> truncate(uint64_t size) override {
    pages_.resize(size / kPageSize);
    return {};
  }

  Result<> sync() override { return {}; }

 private:
  std::deque<PageBytes> pages_;
};

}  // namespace

SharedVersion make_version_in_memory(CacheLimits limits) {
  const auto open = []() -> Result<std::unique_ptr<File>> {
    return std::make_unique<MemoryPageFile>();
  };
  return std::make_shared<PageFile>(open, limits)->pin();
}

}  // namespace tercet::cold
