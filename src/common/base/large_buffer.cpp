#include "common/base/large_buffer.h"

#include <sys/mman.h>
#include <unistd.h>

namespace tercet {

void give_back_pages(std::span<char> memory) {
  constexpr size_t kSlice = 2 << 20;
  void* place = memory.data();
  for (size_t left = memory.size(); std::align(kSlice, kSlice, place, left); left -= kSlice) {
    madvise(place, kSlice, MADV_DONTNEED);
    place = static_cast<char*>(place) + kSlice;
  }
}

void reserve_in_small_pages(Bytes& buffer, size_t size) {
  if (size <= buffer.capacity()) return;
  Bytes larger;
  larger.reserve(size);
  const size_t page = getpagesize();
  void* place = larger.data();
  if (std::align(page, page, place, size)) madvise(place, size - size % page, MADV_NOHUGEPAGE);
  buffer = std::move(larger.append(buffer));
}

void reserve_if_long(Bytes& buffer, size_t limit) {
  constexpr size_t kLong = 1 << 20, kRoom = 17 << 20;
  if (buffer.size() > kLong) reserve_in_small_pages(buffer, std::min(limit, kRoom));
}

std::shared_ptr<Bytes> share_large(Bytes bytes) {
  return {new Bytes(std::move(bytes)), [](Bytes* last) {
            give_back_pages(*last);
            delete last;
          }};
}

}  // namespace tercet
