// A replica's paged state: the guest's own memory, the key table's two, that of its files,
// what the first and the last held at the savepoint, and a feed's backlog.
#pragma once

#include <array>
#include <memory>
#include <vector>

#include "common/base/result.h"
#include "common/spec/spec.h"
#include "guest/memory/paged_memory.h"

namespace tercet::replica {

struct Memories {
  static constexpr uint32_t kMaxGuestMebibytes = 4096;

  static Result<Memories> reserve(const GuestSpec& spec);

  // Sets the limits for a process that is about to be opened. No earlier one may run again.
  Result<> prepare_process(const GuestSpec& spec) const;
  Result<> make_room_for_keys(const GuestSpec& spec, size_t in_use = 0,
                              size_t history_in_use = 0) const;
  // What a program has left beyond the memory of the one that has replaced it.
  void discard_beyond_guest() const { guest->discard(guest->size()); }
  // What deleted files have left. A file that carried a program's state is as large as that state.
  void discard_free_blocks() const;

  // What a page of the files holds now. Empty stands for zeros.
  ByteView file_page(PageId page) const;

  // Those that a process writes to.
  std::vector<memory::PagedMemory*> undoable() const { return {guest.get(), files.get()}; }
  std::array<memory::PagedMemory*, 7> all() const {
    return {guest.get(), keys.get(),     key_history.get(), files.get(),
            undo.get(),  draining.get(), feed.get()};
  }

  Result<> apply(const Delta& delta);
  // Of the whole state: `core`, and the pages as their memories last hashed them.
  Digest hash(ByteView core) const;
  // Of the same.
  PageSum sum(ByteView core) const;

  memory::PageHasher hasher;
  std::unique_ptr<memory::PagedMemory> guest;
  std::unique_ptr<memory::PagedMemory> keys;
  std::unique_ptr<memory::PagedMemory> key_history;
  std::unique_ptr<memory::PagedMemory> files;
  std::unique_ptr<memory::PagedMemory> undo;      // See UndoLog.
  std::unique_ptr<memory::PagedMemory> draining;  // The memory of an old program: see Draining.
  std::unique_ptr<memory::PagedMemory> feed;      // See FeedBacklog.
};

// Memories::hash() for a state that is read piece by piece and not kept.
class StateHasher {
 public:
  // False if it has a page that no memory could.
  bool add(const Delta& piece);
  Digest finish();

 private:
  struct Memory {
    memory::PageTree tree;
    std::vector<memory::PageTree::Leaf> leaves;
  };

  Bytes core_;
  std::array<Memory, 7> memories_;  // As in Memories::all().
};

}  // namespace tercet::replica
