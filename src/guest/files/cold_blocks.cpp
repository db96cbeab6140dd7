#include "guest/files/cold_blocks.h"

#include <algorithm>
#include <numeric>
#include <vector>

#include "guest/files/costs.h"

namespace tercet::files {
namespace {

using ResidentSet = std::array<uint32_t, 8>;
constexpr uint32_t kUsedAgain = uint32_t{1} << 31;  // Since it came in, or was last passed over.
constexpr uint32_t kResidentSetBits = 12;

constexpr size_t kResidentTableOffset = kPageSize;
constexpr size_t kOwnerTableOffset = 64 * kPageSize;
static_assert(kResidentTableOffset + (sizeof(ResidentSet) << kResidentSetBits) <=
              kOwnerTableOffset);
static_assert(kOwnerTableOffset + ColdBlocks::kMaxExtents * sizeof(BlockOwner) <=
              ColdBlocks::kFirstBlockPage * kPageSize);

// No record crosses a page.
template <class Record>
Record get_cold(memory::PagedMemory& memory, size_t offset) {
  Record record;
  std::memcpy(static_cast<void*>(&record),
              memory.cold().read(offset / kPageSize).data() + offset % kPageSize, sizeof record);
  return record;
}

template <class Record>
void put_cold(memory::PagedMemory& memory, size_t offset, const Record& record) {
  std::memcpy(memory.write_cold(offset / kPageSize) + offset % kPageSize, &record, sizeof record);
}

}  // namespace

uint32_t ColdBlocks::extent_count() const {
  return memory_.has_cold_pages() ? get_cold<uint32_t>(memory_, 0) : 0;
}

BlockOwner ColdBlocks::owner_of(uint32_t extent) const {
  TERCET_CHECK(extent < kMaxExtents);
  return get_cold<BlockOwner>(memory_, kOwnerTableOffset + extent * sizeof(BlockOwner));
}

void ColdBlocks::set_owner(uint32_t extent, BlockOwner owner) {
  TERCET_CHECK(extent < kMaxExtents);
  if (extent >= extent_count()) put_cold(memory_, 0, extent + 1);
  put_cold(memory_, kOwnerTableOffset + extent * sizeof(BlockOwner), owner);
}

bool ColdBlocks::is_in_use(uint32_t page) const {
  return page < kFirstBlockPage || page >= kEndPage ||
         owner_of((page - kFirstBlockPage) / kBlocksPerExtent).node != kRoot;
}

// A block that has been used again gets a second turn, so that a scan does not push it out. Most
// hits then write nothing, and so need no copy for undoing.
bool ColdBlocks::make_resident(uint32_t page) const {
  if (volume_.is_inspected()) return false;
  const uint32_t set_number = page * 0x9e37'79b1 >> (32 - kResidentSetBits);
  const size_t offset = kResidentTableOffset + set_number * sizeof(ResidentSet);
  auto set = get_cold<ResidentSet>(memory_, offset);
  if (std::ranges::count(set, page | kUsedAgain) > 0) return false;
  auto* const found = std::ranges::find(set, page);
  if (found != set.end()) {
    *found |= kUsedAgain;
  } else {
    do {
      std::rotate(set.begin(), set.end() - 1, set.end());
    } while (std::exchange(set.front(), set.front() & ~kUsedAgain) & kUsedAgain);
    set.front() = page;
  }
  put_cold(memory_, offset, set);
  return found == set.end();
}

// Zeros are on no disk.
ByteView ColdBlocks::read(uint32_t block) const {
  const bool misses = make_resident(kFirstBlockPage + block);
  const ByteView content = memory_.cold().read(kFirstBlockPage + block);
  if (misses && !is_zero_page(content.data())) volume_.charge(cost::kColdBlock);
  return content;
}

char* ColdBlocks::write(uint32_t block) {
  if (is_zero_page(read(block).data())) volume_.charge(cost::kNewColdBlock);
  volume_.count_write();
  return memory_.write_cold(kFirstBlockPage + block);
}

void ColdBlocks::clear(uint32_t first_block, uint32_t end) {
  std::vector<uint32_t> blocks(end - first_block);
  std::iota(blocks.begin(), blocks.end(), first_block);
  prefetch(blocks);
  for (const uint32_t block : blocks) {
    if (!is_zero_page(read(block).data())) std::memset(write(block), 0, kBlockSize);
  }
}

void ColdBlocks::prefetch(std::span<const uint32_t> blocks) const {
  std::vector<uint32_t> missed;
  for (const uint32_t block : blocks) {
    volume_.charge(cost::kBlock);
    if (make_resident(kFirstBlockPage + block)) missed.push_back(kFirstBlockPage + block);
  }
  for (size_t later = 1; later < missed.size(); ++later) memory_.cold().prefetch(missed[later]);
  uint64_t cost = cost::kColdBlock;
  for (const uint32_t page : missed) {
    if (!is_zero_page(memory_.cold().read(page).data()))
      volume_.charge(std::exchange(cost, cost::kFurtherColdBlock));
  }
}

}  // namespace tercet::files
