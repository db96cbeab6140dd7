// Which of a guest's limits take disk. Up to a --data-mib of 1 GiB, a guest's files are all in
// memory. With a larger quota their blocks are cold pages, of which only the recently used are: see
// guest/cold/tree_node.h.
#pragma once

#include <algorithm>
#include <cstdint>

namespace tercet {

constexpr uint32_t kMaxDataMibInMemory = 1024;
constexpr uint32_t kMaxDataMib = 64 << 10;

constexpr bool keeps_data_on_disk(uint32_t data_mib) { return data_mib > kMaxDataMibInMemory; }

// A guest whose quota was raised past that limit keeps in memory the blocks that it had.
constexpr uint32_t data_mib_in_memory(uint32_t data_mib) {
  return std::min(data_mib, kMaxDataMibInMemory);
}

}  // namespace tercet
