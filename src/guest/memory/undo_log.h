// Keeps what some memories' pages held before they were written, so that they can be put back.
//
// The copies are in a paged memory of their own, so they are hashed and saved like any other state,
// and a replica that was restored can undo what it never did.
#pragma once

#include <vector>

#include "guest/memory/paged_memory.h"

namespace tercet::memory {

class UndoLog final : private PagedMemory::Watcher {
 public:
  struct State {
    bool is_recording = false;
    std::vector<PageId> copied;  // In the order of their copies.
    std::vector<PageId> zeros;   // These need none.
    uint64_t pages_in_use = 0;   // By copies, stale ones included.

    TERCET_FIELDS(is_recording, copied, zeros, pages_in_use)
  };

  // The memories must outlive it. The span of `copies` must be as large as the others' together.
  UndoLog(std::vector<PagedMemory*> watched, PagedMemory& copies)
      : watched_(std::move(watched)), copies_(copies) {}
  UndoLog(const UndoLog&) = delete;
  ~UndoLog() { watch(nullptr); }

  const State& state() const { return state_; }
  // `state` need not be trusted.
  Result<> restore(State state);

  // How many pages it could put back.
  size_t size() const { return state_.copied.size() + state_.zeros.size(); }

  // Forgets what it has, and records from now on.
  void begin();
  // Forgets what it has.
  void end();
  // Stops recording, and puts back up to `most_pages`. True if that leaves none.
  bool undo(size_t most_pages);

 private:
  void before_first_write(PageId page, ByteView content) override;
  void watch(Watcher* watcher);
  void forget(size_t spare_pages);
  void make_room(size_t pages);
  PagedMemory* owner_of(PageId page) const;

  const std::vector<PagedMemory*> watched_;
  PagedMemory& copies_;
  State state_;
};

}  // namespace tercet::memory
