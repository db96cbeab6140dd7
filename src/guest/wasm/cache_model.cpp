#include "guest/wasm/cache_model.h"

#include <algorithm>
#include <bit>

#include "common/model/snapshot.h"
#include "guest/binary/code.h"
#include "guest/binary/limits.h"

namespace tercet::wasm {
namespace {

// How far from a stream's last line a miss may be, and still continue it.
constexpr uint32_t kLongestStride = 2;
constexpr uint32_t kFirstPageOfCode = CacheModel::kCodeBase / kPageSize;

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

uint32_t CacheModel::miss(uint32_t line) {
  static_assert(kLinesPerPage * kLineSize == kPageSize);
  const uint32_t cost = format3_ ? add_to_format3_levels(line) : add_to_levels(line);
  filter_[index_of(line)] = line;
  return cost;
}

[[gnu::always_inline]] inline uint32_t CacheModel::add_to_levels(uint32_t line) {
  const uint16_t place = place_of(line / kLinesPerPage);
  Page& page = pages_[(place != 0 ? place : add_page(line / kLinesPerPage)) - 1];
  if (page.in_first_level & bit_of(line)) return 0;
  if (first_level_lines_ >= kMaxFirstLevelLines) [[unlikely]]
    empty_first_level();
  page.in_first_level |= bit_of(line);
  ++first_level_lines_;

  if (page.in_second_level & bit_of(line)) return costs::kSecondLevelHit;
  page.in_second_level |= bit_of(line);
  ++second_level_lines_;
  return fetch(line) + (place != 0 ? 0 : costs::kPageWalk);
}

uint32_t CacheModel::add_to_format3_levels(uint32_t line) {
  const uint32_t evicted = format3_->put_in_first_level(line);
  if (evicted == line) return 0;
  unlist(evicted);
  return format3_->put_in_second_level(line) ? Format3Cache::kSecondLevelHit : fetch(line);
}

// A restored Format3Cache may have any number as a line.
void CacheModel::unlist(uint32_t line) {
  if (filter_[index_of(line)] == line) filter_[index_of(line)] = kNoLine;
  if (marks_ && mark_of(line) < kMarks) marks_[mark_of(line)] = 0;
}

void CacheModel::unlist(const Page& page) {
  for (uint64_t lines = page.in_first_level; lines != 0; lines &= lines - 1)
    unlist(page.number * kLinesPerPage + std::countr_zero(lines));
}

[[gnu::always_inline]] inline uint16_t& CacheModel::place_of(uint32_t page) {
  std::vector<uint16_t>& places = places_[page / kFirstPageOfCode];
  const size_t index = page % kFirstPageOfCode;
  if (index >= places.size()) [[unlikely]]
    places.resize(index + 1);
  return places[index];
}

uint16_t CacheModel::add_page(uint32_t page) {
  if (pages_.size() < kMaxPages) {
    pages_.push_back({page});
    return place_of(page) = pages_.size();
  }
  const Page oldest = std::exchange(pages_[oldest_page_], {page});
  unlist(oldest);
  first_level_lines_ -= std::popcount(oldest.in_first_level);
  place_of(oldest.number) = 0;
  second_level_lines_ -= std::popcount(oldest.in_second_level);
  const uint16_t place = oldest_page_ + 1;
  oldest_page_ = place % kMaxPages;
  return place_of(page) = place;
}

void CacheModel::empty_first_level() {
  const bool is_second_full = second_level_lines_ > kMaxSecondLevelLines;
  for (Page& page : pages_) {
    unlist(page);
    if (is_second_full) page.in_second_level = page.in_first_level;
    page.in_first_level = 0;
  }
  if (is_second_full) second_level_lines_ = first_level_lines_;
  first_level_lines_ = 0;
}

uint32_t CacheModel::fetch(uint32_t line) {
  return follow_stream(line) + (is_first_touch(line / kLinesPerPage) ? costs::kFirstTouch : 0);
}

uint32_t CacheModel::follow_stream(uint32_t line) {
  // Each moves back by one, up to the stream that this line continues. Otherwise the last goes.
  uint32_t length = 0;
  Stream moved;
  for (Stream& stream : streams_) {
    std::swap(stream, moved);
    if (line - moved.line + kLongestStride > 2 * kLongestStride || moved.length == 0) continue;
    length = moved.length;
    break;
  }
  streams_.front() = {line, std::min(length + 1, costs::kLinesToLearnAStream)};

  if (length == 0) return costs::kMiss;
  return length < costs::kLinesToLearnAStream ? costs::kNeighbouringMiss : costs::kPrefetchedMiss;
}

bool CacheModel::is_first_touch(uint32_t page) {
  if (page >= kFirstPageOfCode) return false;
  if (page / 8 >= touched_pages_.size()) touched_pages_.resize(page / 8 + 1);
  const uint8_t bit = 1 << page % 8;
  const bool is_first = (touched_pages_[page / 8] & bit) == 0;
  touched_pages_[page / 8] |= bit;
  return is_first;
}

std::vector<uint32_t> CacheModel::watched_lines() const {
  std::vector<uint32_t> seen;
  std::remove_copy(filter_.begin(), filter_.end(), std::back_inserter(seen), kNoLine);
  return seen;
}

void CacheModel::add_to(memory::WorkingSet::Builder& set) const {
  set.add(&streams_, sizeof *this - sizeof filter_);
  set.add_items(touched_pages_);
}

void CacheModel::save(Bytes& into) const {
  static_assert(std::has_unique_object_representations_v<Page>);
  if (format3_) {
    encode_to(into, trimmed(format3_->first_level), trimmed(format3_->second_level));
  } else {
    const ByteView pages(reinterpret_cast<const char*>(pages_.data()),
                         pages_.size() * sizeof(Page));
    encode_to(into, pages, oldest_page_);
  }
  encode_to(into, trimmed(streams_), touched_pages_);
}

bool CacheModel::restore(Decoder& saved) {
  if (format3_) {
    if (!copy_if_it_fits(saved.take<std::vector<uint32_t>>(), format3_->first_level) ||
        !copy_if_it_fits(saved.take<std::vector<uint16_t>>(), format3_->second_level)) {
      return false;
    }
    for (uint32_t& entry : format3_->first_level) entry &= INT32_MAX;  // It ignored that bit.
  } else if (!restore_pages(saved)) {
    return false;
  }
  if (!copy_if_it_fits(saved.take<std::vector<Stream>>(), streams_)) return false;
  saved.get(touched_pages_);
  return touched_pages_.size() <= kFirstPageOfCode / 8;
}

bool CacheModel::restore_pages(Decoder& saved) {
  const auto bytes = saved.take<ByteView>();
  saved.get(oldest_page_);
  if (bytes.size() % sizeof(Page) != 0 || bytes.size() > kMaxPages * sizeof(Page)) return false;
  pages_.resize(bytes.size() / sizeof(Page));
  bytes.copy(reinterpret_cast<char*>(pages_.data()), bytes.size());

  const uint64_t last_page = of_code(limits::kCells * sizeof(Cell)) / kPageSize;
  uint16_t place = 0;
  for (const Page& page : pages_) {
    if (page.number > last_page || std::exchange(place_of(page.number), ++place) != 0) return false;
    second_level_lines_ += std::popcount(page.in_second_level);
    first_level_lines_ += std::popcount(page.in_first_level);
  }
  return oldest_page_ < kMaxPages;
}

}  // namespace tercet::wasm
