#include "guest/keys/fifo_index.h"

#include <sys/mman.h>

#include <algorithm>

#include "common/base/check.h"

namespace tercet::replica {

FifoIndex::FifoIndex(size_t capacity)
    : capacity_(capacity), bucket_count_(capacity * kBytesPerItem / sizeof(Bucket) + 1) {
  static_assert(sizeof(Bucket) == memory::WorkingSet::kLineSize);
  static_assert(sizeof(Bucket) / kBytesPerItem < kSlots, "some bucket always has room");
  const size_t size = bucket_count_ * sizeof(Bucket);
  void* mapping = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  TERCET_CHECK(mapping != MAP_FAILED);
  madvise(mapping, size, MADV_NOHUGEPAGE);
  buckets_ = {static_cast<Bucket*>(mapping), Unmap{size}};
}

void FifoIndex::bring_in(double share) {
  const size_t end = std::min<size_t>(bucket_count_, brought_in_ + share * bucket_count_ + 1);
  for (; brought_in_ < end; ++brought_in_) buckets_[brought_in_] = {};
}

void FifoIndex::ask_for_huge_pages() {
  madvise(buckets_.get(), buckets_.get_deleter().size, MADV_HUGEPAGE);
  has_huge_pages_ = true;
}

void FifoIndex::Unmap::operator()(Bucket* buckets) const { munmap(buckets, size); }

}  // namespace tercet::replica
