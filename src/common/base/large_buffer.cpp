#include "common/base/large_buffer.h"

#include <sys/mman.h>

namespace tercet {

void give_back_pages(std::span<char> memory) {
  constexpr size_t kSlice = 2 << 20;
  void* place = memory.data();
  for (size_t left = memory.size(); std::align(kSlice, kSlice, place, left); left -= kSlice) {
    madvise(place, kSlice, MADV_DONTNEED);
    place = static_cast<char*>(place) + kSlice;
  }
}

void reserve_if_long(Bytes& buffer, size_t limit) {
  constexpr size_t kLong = 1 << 20, kRoom = 17 << 20;
  if (buffer.size() > kLong) buffer.reserve(std::min(limit, kRoom));
}

std::shared_ptr<Bytes> share_large(Bytes bytes) {
  return {new Bytes(std::move(bytes)), [](Bytes* last) {
            give_back_pages(*last);
            delete last;
          }};
}

}  // namespace tercet
