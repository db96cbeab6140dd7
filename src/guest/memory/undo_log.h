// Keeps what some memories' pages held before they were written, so that they can be put back.
//
// The copies are in a paged memory of their own, so they are hashed and saved like any other state,
// and a replica that was restored can undo what it never did.
#pragma once

#include <vector>

#include "common/base/format.h"
#include "guest/memory/paged_memory.h"

namespace tercet::memory {

class UndoLog final : private PagedMemory::Watcher {
 public:
  // What it had when nest() was called. Those copies lie before the others.
  struct Outer {
    std::vector<PageId> copied;
    std::vector<PageId> zeros;

    TERCET_FIELDS(copied, zeros)
  };
  struct State {
    bool is_recording = false;
    std::vector<PageId> copied;  // In the order of their copies.
    std::vector<PageId> zeros;   // These need none.
    uint64_t pages_in_use = 0;   // By copies, stale ones included.
    Outer outer;

    TERCET_FIELDS(is_recording, copied, zeros, pages_in_use, outer)
  };

  // The memories must outlive it. The span of `copies` must be as large as the others' together,
  // and twice that for nest().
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
  // While it records: sets aside what it has, and records from now on. Only once.
  void nest();
  // Once all since nest() is undone: goes on as if that had never been called.
  void unnest();
  // Another has been its memories' watcher, and has left them as they were.
  void watch_again();
  // Stops recording, and puts back up to `most_pages`. True if that leaves none.
  bool undo(size_t most_pages);

 private:
  void before_first_write(PageId page, ByteView content) override;
  void watch(Watcher* watcher);
  void forget(size_t spare_pages);
  void keep_only(size_t pages);
  void make_room(size_t pages);
  Result<> note_watched(const State& state);
  // Where the copy of the next page to be listed would lie.
  size_t next_copy() const { return state_.outer.copied.size() + state_.copied.size(); }
  PagedMemory* owner_of(PageId page) const;

  const std::vector<PagedMemory*> watched_;
  PagedMemory& copies_;
  State state_;
};

}  // namespace tercet::memory
