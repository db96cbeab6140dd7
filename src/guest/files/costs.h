// What work on files costs a guest, in instructions, beside the bytes that it moves. Changing any
// of these changes guests' clocks. docs/store.md compares them with the real time taken.
#pragma once

#include <cstddef>
#include <cstdint>

namespace tercet::files::cost {

constexpr uint64_t kNode = 200;       // Reading or changing a node, which may not be in the cache.
constexpr uint64_t kBlock = 400;      // Likewise for a block and its place in its file.
constexpr uint64_t kNewBlock = 3000;  // Clearing it, and the kernel's work on a page's first use.
constexpr uint64_t kFreedBlock = 300;
constexpr uint64_t kChangeOfName = 4000;
constexpr uint64_t of_lookup(size_t length) { return 2000 + 8 * length; }
// The list of a file's blocks may have to be copied when it changes length.
constexpr uint64_t of_block_list(size_t blocks) { return 3 * blocks; }

// Of a block that is not resident: 100 us at the default speed, which covers a read from flash, and
// the hashing and writing of the block that makes room.
constexpr uint64_t kColdBlock = 83'200;
constexpr uint64_t kFurtherColdBlock = 25'000;  // Of those that are read together.
constexpr uint64_t kNewColdBlock = 8000;        // Hashing, encrypting and writing it.

// Of the key-value store.
constexpr uint64_t kCopiedPage = 1000;
constexpr uint64_t kChangedPage = 3000;  // Making a copy of it, and later writing that to the file.
constexpr uint64_t of_cell(size_t key_size) { return 40 + key_size / 8; }
constexpr uint64_t of_editing_leaf(size_t cells) { return 500 + 8 * cells; }  // From format 6.
// Each call of a transaction sorts all of its writes so far.
constexpr uint64_t of_listed_write(size_t key_size) { return 200 + key_size; }

}  // namespace tercet::files::cost
