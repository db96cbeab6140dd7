// Lays a write out as O_DIRECT demands: whole sectors, at an aligned address.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "common/base/bytes.h"

namespace tercet::net {

class SectorBuffer {
 public:
  // No disk's is larger.
  static constexpr size_t kSector = 4096;
  struct alignas(kSector) Sector {
    char bytes[kSector];
  };
  static constexpr uint64_t start_of(uint64_t offset) { return offset / kSector * kSector; }

  // What the last write left between the start of this offset's sector and the offset. Empty if
  // that write did not cover it.
  std::optional<ByteView> bytes_before(uint64_t offset) const;
  // The sectors from start_of(offset) on: `before`, `bytes`, and zeros. They last until the next.
  ByteView lay_out(uint64_t offset, ByteView before, ByteView bytes);
  // The file was changed in some other way.
  void forget() { size_ = 0; }

 private:
  std::vector<Sector> sectors_;
  uint64_t start_ = 0;  // Of the last write,
  size_t size_ = 0;     // and its length.
};

}  // namespace tercet::net
