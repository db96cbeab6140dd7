// The words by which the slots of a snapshot file differ from the pages that they stand for.
//
// The problem: a guest that updates a large table changes a few words in each of many pages. With
// one word in each page of 48 MiB, a snapshot wrote all 48, for every 18 MiB of log. So such a page
// keeps its slot, and the file gets a *patch*: the words to lay over what the slot holds. The
// patches of 32 neighbouring slots are a *group*, and share one page of the file. That snapshot
// then takes 1.5 MiB. A page whose patch does not fit is written whole, and so loses its patch.
//
// Invariant: a slot's patch never loses a word, even one that has returned to its first value. So
// it does not matter what the slot holds in those words, and a damaged slot can be mended with the
// page itself while a later snapshot is being patched onto it.
//
// See journal/patches-in-snapshots.md.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "common/base/bytes.h"
#include "common/model/snapshot.h"

namespace tercet::storage {

// A copy is cheap, and shares the groups until it changes them.
class SlotPatches {
 public:
  static constexpr uint32_t kSlotsInGroup = 32;
  // All are kept in memory, which this bounds at 4 MiB.
  static constexpr size_t kMostGroups = 1024;

  // `content` is one page, as read from the slot.
  void apply(uint32_t slot, std::span<char> content) const;
  bool has(uint32_t slot) const { return !words_of(slot).empty(); }

  // Makes the slot stand for `after`, given that it stands for `before` in `base`. False if that
  // takes too many words, and nothing has then changed.
  [[nodiscard]] bool patch(uint32_t slot, const SlotPatches& base, ByteView before, ByteView after);
  void drop(uint32_t slot);

  // The numbers of those that have a patch, in order.
  std::vector<uint32_t> groups() const;
  bool is_same_in(const SlotPatches& other, uint32_t group) const;
  // What the file holds for one of those.
  Bytes page_of(uint32_t group) const;
  // The reverse, for each group in order. False if the page is malformed, or patches a slot that
  // `may_patch` refuses.
  [[nodiscard]] bool load(uint32_t group, ByteView page,
                          const std::function<bool(uint64_t slot)>& may_patch);

 private:
  struct Word {
    uint16_t position = 0;  // Among all the words of the group's slots.
    std::array<char, 8> value{};

    bool operator==(const Word&) const = default;
  };
  using Words = std::vector<Word>;  // By position.

  std::span<const Word> words_of(uint32_t slot) const;
  void replace(uint32_t slot, std::span<const Word> words);

  std::map<uint32_t, std::shared_ptr<const Words>> groups_;  // None is empty.
};

}  // namespace tercet::storage
