#include "guest/memory/undo_log.h"

#include <algorithm>

namespace tercet::memory {
namespace {

// Stale copies are left for the next ones to overwrite, which is cheaper than fresh pages.
constexpr size_t kLeastSparePages = 64;

}  // namespace

Result<> UndoLog::restore(State state) {
  if (state.pages_in_use < state.outer.copied.size() + state.copied.size() ||
      state.pages_in_use > UINT32_MAX) {
    return fail("the undo log is malformed");
  }
  TERCET_TRY(copies_.set_capacity(std::max(copies_.capacity(), state.pages_in_use * kPageSize)));
  copies_.grow_to(state.pages_in_use * kPageSize);
  watch(state.is_recording ? this : nullptr);
  TERCET_TRY(note_watched(state));
  state_ = std::move(state);
  return {};
}

Result<> UndoLog::note_watched(const State& state) {
  for (const auto* pages : {&state.copied, &state.zeros}) {
    for (const PageId page : *pages) {
      PagedMemory* owner = owner_of(page);
      if (!owner) return fail("the undo log names a page that is outside the guest's memories");
      TERCET_TRY(owner->note_watched(page));
    }
  }
  return {};
}

void UndoLog::begin() {
  forget(std::max(kLeastSparePages, 2 * state_.copied.size()));
  state_.is_recording = true;
  watch(this);
}

void UndoLog::end() {
  forget(kLeastSparePages);
  state_.is_recording = false;
  watch(nullptr);
}

void UndoLog::nest() {
  state_.outer = {std::exchange(state_.copied, {}), std::exchange(state_.zeros, {})};
  watch(this);
}

void UndoLog::unnest() {
  state_.copied = std::exchange(state_.outer.copied, {});
  state_.zeros = std::exchange(state_.outer.zeros, {});
  keep_only(std::max(kLeastSparePages, state_.copied.size()));
  state_.is_recording = true;
  watch_again();
}

void UndoLog::watch_again() {
  watch(state_.is_recording ? this : nullptr);
  TERCET_CHECK(note_watched(state_).has_value());
}

bool UndoLog::undo(size_t most_pages) {
  if (std::exchange(state_.is_recording, false)) watch(nullptr);
  for (; most_pages > 0 && size() > 0; --most_pages) {
    const bool is_zeros = state_.copied.empty();
    std::vector<PageId>& pages = is_zeros ? state_.zeros : state_.copied;
    const PageId page = pages.back();
    pages.pop_back();
    const ByteView content = is_zeros ? "" : copies_.read(next_copy() * kPageSize, kPageSize);
    TERCET_CHECK(owner_of(page)->put_page(page, content).has_value());
  }
  return size() == 0;
}

void UndoLog::before_first_write(PageId page, ByteView content) {
  if (is_zero_page(content.data())) return state_.zeros.push_back(page);
  make_room(next_copy() + 1);
  copies_.write(next_copy() * kPageSize, content);
  state_.copied.push_back(page);
}

void UndoLog::watch(Watcher* watcher) {
  for (PagedMemory* memory : watched_) memory->set_watcher(watcher);
}

void UndoLog::forget(size_t spare_pages) {
  state_.copied.clear();
  state_.zeros.clear();
  state_.outer = {};
  keep_only(spare_pages);
}

void UndoLog::keep_only(size_t pages) {
  if (state_.pages_in_use <= pages) return;
  state_.pages_in_use = pages;
  copies_.discard(pages * kPageSize);
}

// Its capacity falls short only once an upgrade has raised the guest's limits, or after nest().
void UndoLog::make_room(size_t pages) {
  if (pages <= state_.pages_in_use) return;
  state_.pages_in_use = pages;
  if (pages * kPageSize > copies_.capacity()) {
    TERCET_CHECK(copies_.set_capacity(2 * pages * kPageSize).has_value() ||
                 copies_.set_capacity(pages * kPageSize).has_value());
  }
  copies_.grow_to(pages * kPageSize);
}

PagedMemory* UndoLog::owner_of(PageId page) const {
  const auto owner =
      std::ranges::find_if(watched_, [&](const PagedMemory* memory) { return memory->owns(page); });
  return owner == watched_.end() ? nullptr : *owner;
}

}  // namespace tercet::memory
