#include "guest/files/store_reserve.h"

#include <algorithm>

#include "guest/files/store_pages.h"

namespace tercet::files {
namespace {

constexpr size_t kMostReservedBlocks = (4 << 20) / kBlockSize;

size_t reserved_blocks(const NodeTable& nodes) {
  return std::min(kMostReservedBlocks, nodes.quota_blocks() / 4);
}

// A host may ask at any moment, so this must leave the guest's clock as it was.
std::optional<size_t> free_store_pages(FileSystem& files) {
  const uint64_t owed = files.take_cost();
  const std::optional<size_t> count = StorePages(files, /*counts_free_pages=*/true).free_pages();
  files.take_cost();
  files.charge(owed);
  return count;
}

}  // namespace

bool is_store_full(FileSystem& files) {
  const NodeTable& nodes = files.nodes();
  const size_t unused = nodes.quota_blocks() - nodes.used_blocks();
  if (unused >= reserved_blocks(nodes)) return false;
  const std::optional<size_t> free = free_store_pages(files);
  return free && unused + *free < reserved_blocks(nodes);
}

DataFill measure_fill(FileSystem& files) {
  const NodeTable& nodes = files.nodes();
  if (nodes.used_blocks() == 0) return {};
  const size_t free = free_store_pages(files).value_or(0);
  TERCET_CHECK(free <= nodes.used_blocks());
  return {static_cast<uint8_t>(100 * (nodes.used_blocks() - free) / nodes.quota_blocks()),
          is_store_full(files)};
}

}  // namespace tercet::files
