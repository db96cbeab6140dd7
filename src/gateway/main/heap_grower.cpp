#include "gateway/main/heap_grower.h"

#include <sys/mman.h>
#include <unistd.h>

#include <cstdint>

namespace tercet::gateway {
namespace {

// Together they keep ahead of 50 MB a second.
constexpr size_t kHeapAhead = 2 << 20;
constexpr Duration kHeapProbePeriod = 40ms;

char* page_of(char* byte) { return byte - reinterpret_cast<uintptr_t>(byte) % getpagesize(); }

}  // namespace

HeapGrower::HeapGrower(Loop& loop)
    : loop_(loop), timer_(loop.make_punctual_timer([this] { probe(); })) {
  probe_later();
}

// On a default tick, for which a gateway with work wakes anyway.
void HeapGrower::probe_later() { timer_->set(round_up(loop_.now() + 1ns, kHeapProbePeriod)); }

void HeapGrower::probe() {
  const auto block = std::make_unique_for_overwrite<char[]>(kHeapAhead);
  char* const first_page = page_of(block.get());
  char* const last_page = page_of(block.get() + kHeapAhead - 1);
  unsigned char residence = 0;
  if (mincore(last_page, 1, &residence) != 0 || (residence & 1) != 0) return probe_later();
  // The block is freed first, or what is allocated meanwhile would go beyond it. This advice
  // changes no byte, and fails harmlessly if the pages are gone.
  loop_.offload(
      Lane::kBulk,
      [first_page, last_page] {
        madvise(first_page, last_page + 1 - first_page, MADV_POPULATE_WRITE);
      },
      lifetime_.guard([this] { probe_later(); }));
}

}  // namespace tercet::gateway
