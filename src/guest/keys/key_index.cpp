#include "guest/keys/key_index.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace tercet::replica {

KeyIndex::KeyIndex(size_t expected_keys) {
  constexpr size_t kFewestSlots = 4;
  const size_t size = std::bit_ceil(std::max(2 * expected_keys / kParts, kFewestSlots));
  for (Part& part : parts_) part.resize(size);
}

void KeyIndex::insert(const Digest& name, Place place) {
  Part& part = part_of(name);
  const size_t size = size_t{part.mask} + 1;
  if (++part.used > size / 2) part.resize(2 * size);
  part.put({tag_of(name), place});
}

void KeyIndex::erase(const Digest& name, Place place) {
  auto& [slots, mask, used] = part_of(name);
  const uint32_t tag = tag_of(name);
  uint32_t hole = tag & mask;
  for (; slots[hole].tag != tag || slots[hole].place != place; hole = (hole + 1) & mask) {
    if (slots[hole].tag == 0) return;
  }
  // A later slot of the run moves up, unless that would put it before where its probing begins.
  for (uint32_t at = (hole + 1) & mask; slots[at].tag != 0; at = (at + 1) & mask) {
    if (((at - slots[at].tag) & mask) < ((at - hole) & mask)) continue;
    slots[std::exchange(hole, at)] = slots[at];
  }
  slots[hole] = {};
  --used;
}

void KeyIndex::Part::put(Slot slot) {
  uint32_t at = slot.tag & mask;
  while (slots[at].tag != 0) at = (at + 1) & mask;
  slots[at] = slot;
}

void KeyIndex::Part::resize(size_t size) {
  const auto old = std::exchange(slots, std::make_unique<Slot[]>(size));
  const size_t old_size = old ? size_t{mask} + 1 : 0;
  mask = size - 1;
  for (size_t at = 0; at < old_size; ++at) {
    if (old[at].tag != 0) put(old[at]);
  }
}

}  // namespace tercet::replica
