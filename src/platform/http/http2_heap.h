// The memory that nghttp2 takes for one connection, with a count of it.
//
// A request makes about fifteen small allocations there. Each thread keeps the blocks that were
// freed last and hands those out first, since they are still in the processor's cache.
#pragma once

#include <cstddef>

namespace tercet::http {

// It has the C library's contract, but never fails. Any thread may free what another has taken.
class Http2Heap {
 public:
  void* allocate(size_t size);
  void* resize(void* memory, size_t size);
  void release(void* memory);

  size_t bytes_in_use() const { return bytes_in_use_; }

 private:
  size_t bytes_in_use_ = 0;
};

}  // namespace tercet::http
