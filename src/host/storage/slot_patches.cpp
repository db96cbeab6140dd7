#include "host/storage/slot_patches.h"

#include <algorithm>
#include <cstring>

#include "common/base/check.h"

namespace tercet::storage {
namespace {

constexpr size_t kWordSize = 8;
constexpr size_t kWordsInSlot = kPageSize / kWordSize;
// A group's page has their number, and then each word after its position.
using WordCount = uint16_t;
constexpr size_t kStoredWordSize = sizeof(uint16_t) + kWordSize;
constexpr size_t kMostWordsInGroup = (kPageSize - sizeof(WordCount)) / kStoredWordSize;
// A larger patch would take the room of several small ones, each of which saves as much.
constexpr size_t kMostWordsInPatch = kWordsInSlot / 8;

size_t first_position_of(uint32_t slot) { return slot % SlotPatches::kSlotsInGroup * kWordsInSlot; }

}  // namespace

std::span<const SlotPatches::Word> SlotPatches::words_of(uint32_t slot) const {
  const auto group = groups_.find(slot / kSlotsInGroup);
  if (group == groups_.end()) return {};
  const auto first_from = [&words = *group->second](size_t position) {
    return std::ranges::lower_bound(words, position, {}, &Word::position);
  };
  return {first_from(first_position_of(slot)), first_from(first_position_of(slot) + kWordsInSlot)};
}

void SlotPatches::apply(uint32_t slot, std::span<char> content) const {
  TERCET_CHECK(content.size() == kPageSize);
  for (const Word& word : words_of(slot)) {
    std::ranges::copy(word.value, &content[word.position % kWordsInSlot * kWordSize]);
  }
}

bool SlotPatches::patch(uint32_t slot, const SlotPatches& base, ByteView before, ByteView after) {
  TERCET_CHECK(before.size() == kPageSize && after.size() == kPageSize);
  const size_t first = first_position_of(slot);
  std::span<const Word> earlier = base.words_of(slot);
  Words words;
  for (size_t at = 0; at < kWordsInSlot; ++at) {
    const char* value = &after[at * kWordSize];
    if (!earlier.empty() && earlier.front().position == first + at) {
      earlier = earlier.subspan(1);
    } else if (std::memcmp(value, &before[at * kWordSize], kWordSize) == 0) {
      continue;
    }
    if (words.size() == kMostWordsInPatch) return false;
    words.push_back({.position = static_cast<uint16_t>(first + at)});
    std::memcpy(words.back().value.data(), value, kWordSize);
  }

  const auto group = groups_.find(slot / kSlotsInGroup);
  const bool fits =
      group == groups_.end()
          ? words.empty() || groups_.size() < kMostGroups
          : group->second->size() - words_of(slot).size() + words.size() <= kMostWordsInGroup;
  if (fits) replace(slot, words);
  return fits;
}

void SlotPatches::drop(uint32_t slot) { replace(slot, {}); }

void SlotPatches::replace(uint32_t slot, std::span<const Word> words) {
  const size_t replaced = words_of(slot).size();
  if (replaced == 0 && words.empty()) return;
  std::shared_ptr<const Words>& group = groups_[slot / kSlotsInGroup];
  // A new vector each time, since a reader on another thread may share the old one.
  const std::span<const Word> old = group ? std::span<const Word>(*group) : words.first(0);
  const auto place = std::ranges::lower_bound(old, first_position_of(slot), {}, &Word::position);
  auto changed = std::make_shared<Words>();
  changed->reserve(old.size() - replaced + words.size());
  changed->insert(changed->end(), old.begin(), place);
  changed->insert(changed->end(), words.begin(), words.end());
  changed->insert(changed->end(), place + static_cast<ptrdiff_t>(replaced), old.end());
  group = std::move(changed);
  if (group->empty()) groups_.erase(slot / kSlotsInGroup);
}

std::vector<uint32_t> SlotPatches::groups() const {
  std::vector<uint32_t> numbers;
  numbers.reserve(groups_.size());
  for (const auto& [number, words] : groups_) numbers.push_back(number);
  return numbers;
}

bool SlotPatches::is_same_in(const SlotPatches& other, uint32_t group) const {
  const auto& own = groups_.at(group);
  const auto theirs = other.groups_.find(group);
  return theirs != other.groups_.end() && (theirs->second == own || *theirs->second == *own);
}

Bytes SlotPatches::page_of(uint32_t group) const {
  static_assert(sizeof(Word) == kStoredWordSize);
  const Words& words = *groups_.at(group);
  const auto count = static_cast<WordCount>(words.size());
  TERCET_CHECK(count <= kMostWordsInGroup);
  Bytes page(kPageSize, '\0');
  std::memcpy(page.data(), &count, sizeof count);
  std::memcpy(&page[sizeof count], words.data(), count * kStoredWordSize);
  return page;
}

bool SlotPatches::load(uint32_t group, ByteView page,
                       const std::function<bool(uint64_t slot)>& may_patch) {
  TERCET_CHECK(page.size() == kPageSize);
  WordCount count = 0;
  std::memcpy(&count, page.data(), sizeof count);
  if (count == 0 || count > kMostWordsInGroup || groups_.size() == kMostGroups) return false;
  auto words = std::make_shared<Words>(count);
  std::memcpy(static_cast<void*>(words->data()), &page[sizeof count], count * kStoredWordSize);
  const auto is_allowed = [&](const Word& word) {
    const size_t slot = word.position / kWordsInSlot;
    return slot < kSlotsInGroup && may_patch(uint64_t{group} * kSlotsInGroup + slot);
  };
  const bool is_in_order =
      std::ranges::adjacent_find(*words, std::greater_equal(), &Word::position) == words->end();
  const bool is_last = groups_.lower_bound(group) == groups_.end();
  if (!is_in_order || !is_last || !std::ranges::all_of(*words, is_allowed)) return false;
  groups_[group] = std::move(words);
  return true;
}

}  // namespace tercet::storage
