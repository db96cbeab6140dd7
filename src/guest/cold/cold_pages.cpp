#include "guest/cold/cold_pages.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "common/base/check.h"
#include "common/base/hash.h"

namespace tercet::cold {
namespace {

ByteView view_of_frame(const PageBytes& bytes) { return {bytes.data(), bytes.size()}; }

}  // namespace

template <class T>
bool ColdPages::succeeds(const Result<T>& result) {
  if (!result && !fault_) fault_ = result.error();
  return result.has_value();
}

ColdPages::ColdPages(const SharedVersion& base) : tree_(base, base->file->limits().nodes) {
  for (auto page = tree_.next_page(0); succeeds(page) && *page < kPinnedPages;
       page = tree_.next_page(*page + 1)) {
    frame_of(*page);
  }
}

ColdPages::Frame& ColdPages::frame_of(uint32_t page) {
  const auto [place, is_new] = places_.try_emplace(page, frames_.size());
  if (!is_new) {
    frames_[place->second].is_referenced = true;
    return frames_[place->second];
  }
  ++new_frames_;
  if (page < kPinnedPages) ++pinned_frames_;
  auto bytes = std::make_shared<PageBytes>();
  if (!succeeds(tree_.read(page, *bytes))) bytes->fill(0);
  const uint64_t sum = checksum(view_of_frame(*bytes));
  return frames_.emplace_back(Frame{.page = page, .checksum = sum, .bytes = std::move(bytes)});
}

ByteView ColdPages::read(uint32_t page) { return view_of_frame(*frame_of(page).bytes); }

char* ColdPages::write(uint32_t page) {
  Frame& frame = frame_of(page);
  if (frame.bytes.use_count() > 1) {
    frame.bytes = std::make_shared<PageBytes>(*frame.bytes);
    ++new_frames_;
  }
  frame.is_changed = true;
  frame.checksum.reset();
  return frame.bytes->data();
}

PageBytes ColdPages::read_once(uint32_t page) {
  if (const auto place = places_.find(page); place != places_.end())
    return *frames_[place->second].bytes;
  PageBytes content;
  if (!succeeds(tree_.read(page, content))) content.fill(0);
  return content;
}

void ColdPages::replace(uint32_t page, const PageBytes& content) {
  if (!is_frozen_ && !places_.contains(page)) return write_back(page, content);
  std::copy_n(content.data(), content.size(), write(page));
}

void ColdPages::prefetch(uint32_t page) {
  if (places_.contains(page)) return;
  if (const Result<PageRef> ref = tree_.find({0, page})) tree_.file().prefetch(*ref);
}

void ColdPages::remember(uint32_t page, Remembered& into) {
  if (into.cached.contains(page) || into.stored.contains(page)) return;
  if (const auto place = places_.find(page); place != places_.end()) {
    into.cached[page] = frames_[place->second].bytes;
  } else if (const Result<PageRef> ref = tree_.find({0, page}); succeeds(ref)) {
    if (!into.claim) into.claim = tree_.file().make_claim();
    if (!ref->hash.is_zero()) tree_.file().add_to(*into.claim, ref->slot);
    into.stored[page] = *ref;
  }
}

void ColdPages::put_back(const Remembered& remembered,
                         const std::function<void(uint32_t, ByteView)>& put) {
  for (const auto& [page, bytes] : remembered.cached) {
    put(page, view_of_frame(*bytes));
    trim();
  }
  for (const auto& [page, ref] : remembered.stored) {
    PageBytes content;
    if (succeeds(tree_.file().read_page(page, ref, content))) put(page, view_of_frame(content));
    trim();
  }
}

void ColdPages::write_back(uint32_t page, const PageBytes& bytes) {
  const ByteView content = view_of_frame(bytes);
  if (!fault_) succeeds(tree_.write(page, content, PageHash::of(content)));
}

// The tree may take no later change until it has all that is frozen. So a guest that brings in
// pages meanwhile drives the thaw, and the cache overflows by a part of what was frozen.
void ColdPages::trim() {
  size_t budget = 2 * std::exchange(new_frames_, 0);
  if (budget == 0 || (is_frozen_ && !thaw(budget))) return;
  const size_t limit = tree_.file().limits().pages;
  for (; budget > 0 && frames_.size() - pinned_frames_ > limit; --budget) evict_one();
}

void ColdPages::evict_one() {
  for (;; ++clock_hand_) {
    if (clock_hand_ >= frames_.size()) clock_hand_ = 0;
    Frame& frame = frames_[clock_hand_];
    if (!std::exchange(frame.is_referenced, false) && frame.page >= kPinnedPages) break;
  }
  Frame& victim = frames_[clock_hand_];
  if (victim.is_changed) write_back(victim.page, *victim.bytes);
  places_[frames_.back().page] = clock_hand_++;
  places_.erase(victim.page);
  std::swap(victim, frames_.back());
  frames_.pop_back();
}

void ColdPages::freeze() {
  TERCET_CHECK(!std::exchange(is_frozen_, true));
  for (Frame& frame : frames_) {
    if (std::exchange(frame.is_changed, false)) frozen_.emplace_back(frame.page, frame.bytes);
  }
  std::sort(frozen_.begin(), frozen_.end(),
            [](const auto& one, const auto& other) { return one.first > other.first; });
}

bool ColdPages::thaw(size_t& budget) {
  for (; !frozen_.empty() && budget > 0; --budget, frozen_.pop_back()) {
    const auto& [page, bytes] = frozen_.back();
    // First, so that a bit which flips later is either hashed or found by scrub().
    Frame& frame = frames_[places_.at(page)];
    if (frame.bytes == bytes) frame.checksum = checksum(view_of_frame(*bytes));
    write_back(page, *bytes);
  }
  if (is_frozen_ && frozen_.empty()) {
    const Result<bool> flushed = fault_ ? true : tree_.flush(budget);
    is_frozen_ = succeeds(flushed) && !*flushed;
  }
  return !is_frozen_;
}

const SharedVersion& ColdPages::commit() {
  size_t all = SIZE_MAX;
  thaw(all);
  freeze();
  thaw(all);
  return version();
}

std::vector<uint32_t> ColdPages::list_pages() {
  commit();
  std::vector<uint32_t> pages;
  for (auto page = tree_.next_page(0); succeeds(page) && *page < kMaxPages;
       page = tree_.next_page(*page + 1)) {
    pages.push_back(*page);
  }
  return pages;
}

bool ColdPages::scrub(double fraction) {
  auto left = static_cast<size_t>(std::ceil(std::clamp(fraction, 0.0, 1.0) * frames_.size()));
  for (; left > 0; --left, ++scrub_cursor_) {
    if (scrub_cursor_ >= frames_.size()) scrub_cursor_ = 0;
    const Frame& frame = frames_[scrub_cursor_];
    if (frame.checksum && frame.checksum != checksum(view_of_frame(*frame.bytes))) return false;
  }
  return true;
}

}  // namespace tercet::cold
