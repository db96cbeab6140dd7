// A model of a processor's caches, by which a guest is charged for poor locality. It sees only the
// addresses that the guest uses and is saved with the guest, so all replicas charge alike.
//
// It holds 1,024 pages, first in, first out, because lines that fit a cache are still slow to reach
// if they lie on more pages than a processor can translate at once. A line that is used joins two
// sets, the levels. When the first has 8,192 lines it is emptied, and if the second then has over
// 16,384, that keeps only what the first had.
//
// So a guest that reads a new line of a page that has left the model pays for the page and for the
// line: 24 + 192 instructions. It pays nothing for that line again until the first level has been
// emptied, and then 8.
//
// Neither engine looks at the levels in the common case. The interpreter has a filter, and machine
// code has marks. Each lists some lines of the first level, and which ones never changes a cost.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <vector>

#include "common/base/codec.h"
#include "guest/binary/costs.h"
#include "guest/memory/working_set.h"
#include "guest/wasm/format3_cache.h"

namespace tercet::wasm {

class CacheModel {
 public:
  static constexpr uint64_t kLineSize = 64;
  // Translated code shares the caches. Its addresses lie above all of memory's.
  static constexpr uint64_t kCodeBase = uint64_t{1} << 32;

  static uint64_t of_code(uint64_t offset) {
    return kCodeBase + offset / costs::kCodeLineSize * kLineSize;
  }

  CacheModel() { filter_.fill(kNoLine); }
  // Requires: nothing has been accessed or restored yet.
  void use_format3() { format3_ = std::make_unique<Format3Cache>(); }
  bool is_of_format3() const { return format3_ != nullptr; }

  // If so, access() would cost nothing and change nothing.
  bool hits(uint64_t address) const {
    const auto line = static_cast<uint32_t>(address / kLineSize);
    return filter_[index_of(line)] == line;
  }
  // Returns the cost in instructions. Afterwards the address hits.
  uint32_t access(uint64_t address) { return hits(address) ? 0 : miss(address / kLineSize); }
  // For a range that is paid for by its size as well: its ends, and a line of each page between.
  uint64_t access(uint64_t address, uint64_t size);

  // Finds out which lines are used from now on. Their first uses take the slow path, at no charge.
  void begin_watch() { filter_.fill(kNoLine); }
  // Returns those of them that the filter still has.
  std::vector<uint32_t> watched_lines() const;
  // Adds what any miss reads of the model itself, and what a hit on this line does.
  void add_to(memory::WorkingSet::Builder& set) const;
  void add_to(memory::WorkingSet::Builder& set, uint32_t line) const {
    set.add_object(filter_[index_of(line)]);
  }

  // Machine code keeps a byte for each line, which is made zero when the line leaves the first
  // level. An address and an offset can name 8 GiB, so those of code come after that.
  static constexpr size_t kMarks = (2 * kCodeBase + kCodeBase / 16) / kLineSize;
  static size_t mark_of(uint32_t line) { return line + (line & kCodeBase / kLineSize); }
  void keep_marks_in(uint8_t* marks) { marks_ = marks; }

  // Appends its state.
  void save(Bytes& into) const;
  // False if it is malformed. Any other state is harmless.
  bool restore(Decoder& saved);

 private:
  static constexpr int kFilterBits = 13;
  static constexpr size_t kMaxPages = 1024;
  static constexpr uint32_t kMaxFirstLevelLines = 8192;
  static constexpr uint32_t kMaxSecondLevelLines = 16'384;
  static constexpr uint32_t kLinesPerPage = 64;
  static constexpr uint32_t kNoLine = UINT32_MAX;

  // A run of misses on neighbouring lines, which a processor learns to fetch ahead.
  struct Stream {
    uint32_t line = 0;
    uint32_t length = 0;

    bool operator==(const Stream&) const = default;
    TERCET_FIELDS(line, length)
  };
  // These are saved as they lie in memory, since every savepoint saves them all.
  struct Page {
    uint64_t number = 0;
    uint64_t in_second_level = 0;  // A bit for each line.
    uint64_t in_first_level = 0;
  };

  // Neighbouring lines have neighbouring entries, so that the table is itself kind to the real
  // cache. One entry in 61 is skipped, or arrays a power of two apart would evict each other.
  static uint32_t index_of(uint32_t line) {
    constexpr uint32_t kOneEntry = 1 << (32 - kFilterBits);
    return line * (kOneEntry + kOneEntry / 61 + 1) / kOneEntry;
  }
  static uint64_t bit_of(uint32_t line) { return uint64_t{1} << line % kLinesPerPage; }

  uint32_t miss(uint32_t line);
  // Both return the cost.
  uint32_t add_to_levels(uint32_t line);
  uint32_t add_to_format3_levels(uint32_t line);
  uint32_t fetch(uint32_t line);
  uint32_t follow_stream(uint32_t line);
  bool is_first_touch(uint32_t page);
  // One more than the page's index in `pages_`, or zero.
  uint16_t& place_of(uint32_t page);
  // Returns its place.
  uint16_t add_page(uint32_t page);
  void empty_first_level();
  // Takes a line that has left the first level out of the filter and the marks.
  void unlist(uint32_t line);
  void unlist(const Page& page);
  bool restore_pages(Decoder& saved);

  std::array<uint32_t, 1 << kFilterBits> filter_;
  std::array<Stream, 8> streams_{};  // The most recent comes first.
  std::vector<Page> pages_;
  uint32_t oldest_page_ = 0;  // An index in `pages_`.
  uint32_t first_level_lines_ = 0;
  uint32_t second_level_lines_ = 0;
  std::array<std::vector<uint16_t>, 2> places_;  // Of the pages of memory, and of code.
  std::vector<uint8_t> touched_pages_;           // A bit for each.
  std::unique_ptr<Format3Cache> format3_;
  uint8_t* marks_ = nullptr;
};

}  // namespace tercet::wasm
