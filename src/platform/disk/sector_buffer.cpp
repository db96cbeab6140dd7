#include "platform/disk/sector_buffer.h"

#include <cstring>
#include <utility>

#include "common/base/check.h"

namespace tercet::net {

std::optional<ByteView> SectorBuffer::bytes_before(uint64_t offset) const {
  const uint64_t start = start_of(offset);
  if (start == offset) return ByteView();
  if (start < start_ || offset > start_ + size_) return std::nullopt;
  return ByteView(sectors_[(start - start_) / kSector].bytes, offset - start);
}

ByteView SectorBuffer::lay_out(uint64_t offset, ByteView before, ByteView bytes) {
  start_ = start_of(offset);
  TERCET_CHECK(start_ + before.size() == offset);
  const size_t used = before.size() + bytes.size();
  size_ = start_of(used + kSector - 1);

  // `before` may lie in the old sectors.
  std::vector<Sector> outgrown;
  if (size_ > sectors_.size() * kSector) {
    outgrown = std::exchange(sectors_, std::vector<Sector>(size_ / kSector));
  }
  if (size_ == 0) return {};
  char* const data = reinterpret_cast<char*>(sectors_.data());
  if (!before.empty()) std::memmove(data, before.data(), before.size());
  bytes.copy(data + before.size(), bytes.size());
  std::memset(data + used, 0, size_ - used);
  return {data, size_};
}

}  // namespace tercet::net
