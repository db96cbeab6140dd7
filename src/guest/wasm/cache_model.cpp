#include "guest/wasm/cache_model.h"

#include <algorithm>

#include "common/model/snapshot.h"

namespace tercet::wasm {
namespace {

// How far from a stream's last line a miss may be, and still continue it.
constexpr uint32_t kLongestStride = 2;

template <class T, size_t kSize>
std::vector<T> trimmed(const std::array<T, kSize>& entries) {
  const auto last = std::find_if(entries.rbegin(), entries.rend(), [](T it) { return it != T{}; });
  return {entries.begin(), last.base()};
}

template <class T, size_t kSize>
bool copy_if_it_fits(const std::vector<T>& from, std::array<T, kSize>& to) {
  if (from.size() > kSize) return false;
  std::ranges::copy(from, to.begin());
  return true;
}

}  // namespace

uint64_t CacheModel::access(uint64_t address, uint64_t size) {
  if (size == 0) return 0;
  const uint64_t last = address + size - 1;
  uint64_t cost = 0;
  for (; address < last; address += kPageSize) cost += access(address);
  return cost + access(last);
}

uint32_t CacheModel::fetch(uint64_t address) {
  return follow_stream(address / kLineSize) + (is_first_touch(address) ? costs::kFirstTouch : 0);
}

uint32_t CacheModel::follow_stream(uint32_t line) {
  const auto found = std::ranges::find_if(streams_, [&](const Stream& stream) {
    return stream.length > 0 && line - stream.line + kLongestStride <= 2 * kLongestStride;
  });
  const uint32_t length = found == streams_.end() ? 0 : found->length;
  const auto replaced = found == streams_.end() ? found - 1 : found;
  std::move_backward(streams_.begin(), replaced, replaced + 1);
  streams_.front() = {line, std::min(length + 1, costs::kLinesToLearnAStream)};

  if (length == 0) return costs::kMiss;
  return length < costs::kLinesToLearnAStream ? costs::kNeighbouringMiss : costs::kPrefetchedMiss;
}

bool CacheModel::is_first_touch(uint64_t address) {
  if (address >= kCodeBase) return false;
  const size_t page = address / kPageSize;
  if (page / 8 >= touched_pages_.size()) touched_pages_.resize(page / 8 + 1);
  const uint8_t bit = 1 << page % 8;
  const bool is_first = (touched_pages_[page / 8] & bit) == 0;
  touched_pages_[page / 8] |= bit;
  return is_first;
}

void CacheModel::begin_watch() {
  for (uint32_t& entry : first_level_) entry |= kUnseen;
}

std::vector<uint32_t> CacheModel::end_watch() {
  std::vector<uint32_t> seen;
  for (uint32_t& entry : first_level_) {
    if ((entry & kUnseen) == 0) seen.push_back(entry);
    entry &= ~kUnseen;
  }
  return seen;
}

void CacheModel::add_to(memory::WorkingSet::Builder& set) const {
  set.add_object(first_level_);
  set.add_object(streams_);
  set.add_object(touched_pages_);
  set.add_items(touched_pages_);
}

CacheModel::Saved CacheModel::save() const {
  auto first_level = first_level_;
  for (uint32_t& entry : first_level) entry &= ~kUnseen;
  return {trimmed(first_level), trimmed(second_level_), trimmed(streams_), touched_pages_};
}

bool CacheModel::restore(const Saved& saved) {
  if (saved.touched_pages.size() > kCodeBase / kPageSize / 8) return false;
  touched_pages_ = saved.touched_pages;
  return copy_if_it_fits(saved.first_level, first_level_) &&
         copy_if_it_fits(saved.second_level, second_level_) &&
         copy_if_it_fits(saved.streams, streams_);
}

}  // namespace tercet::wasm
