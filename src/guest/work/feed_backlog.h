// What a feed has yet to send, in order: commits, and among them runs of the store's present keys.
// It is replicated state, but lies outside the store, so it takes none of the room of payments.
//
// A crash or a failed upgrade can undo a commit that is already here. Nothing tells the backlog of
// that. Each entry has the store's CommitMark, which is undone with the store, so comparing marks
// finds what was undone. It also finds a store whose file the program has deleted or replaced.
#pragma once

#include "common/base/time.h"
#include "guest/files/transaction.h"
#include "guest/work/byte_ring.h"

namespace tercet::replica {

class FeedBacklog {
 public:
  // Of JSON. To send so much takes 4 ms of the guest's clock.
  static constexpr size_t kBatchBytes = 256 << 10;

  enum class Copy : uint8_t { kReading, kRead, kSent };
  struct State {
    ByteRing::State ring;
    uint64_t taken = 0;           // Bytes of the first entry's writes,
    uint64_t taken_of_value = 0;  // and of its next value, that earlier batches had.
    files::CommitMark last;       // Of the last entry, even if that has left.
    files::CommitMark settled;    // No undoing reaches back past it.
    files::CommitMark sent;
    Copy copy = Copy::kReading;
    Bytes copy_from;
    uint64_t copied_keys = 0;

    TERCET_FIELDS(ring, taken, taken_of_value, last, settled, sent, copy, copy_from, copied_keys)
  };
  struct Batch {
    Bytes commits;          // The items of a JSON array.
    files::CommitMark end;  // The last commit that it or an earlier batch completes.
    bool is_whole;          // The receiver then has exactly the store as of that commit.
    uint64_t cost;          // In instructions.
  };

  // Both must outlive it.
  FeedBacklog(memory::PagedMemory& memory, State& state)
      : state_(state), ring_(memory, state.ring) {}

  // Empties it. It then begins with a copy of the store, which is at `mark`.
  void reset(files::CommitMark mark);
  void set_bound(size_t bytes) { ring_.resize(bytes); }

  bool has_news(files::CommitMark store) const {
    return ring_.size() > 0 || is_copying() || store != state_.last;
  }
  bool is_copying() const { return state_.copy != Copy::kSent; }
  size_t bytes() const { return ring_.size(); }
  VirtualTime oldest() const;

  // Drops the commits that have been undone. False if no undoing explains the store's mark.
  bool go_back_to(files::CommitMark store);
  // False if it has no room. Requires: go_back_to() the mark from before that commit.
  bool add(const files::Transaction& committed, VirtualTime now);

  // These two require go_back_to() the store's mark, and that no commit can be undone any more.
  // The first adds keys until there is a batch's worth, or they have cost `budget` instructions.
  // It returns their cost, and fails if the store is damaged.
  files::Outcome<uint64_t> copy_more(files::StorePages& pages, files::FileSystem& files,
                                     uint64_t budget, VirtualTime now);
  Batch take_batch();

 private:
  // An entry is this, its writes, and their size again. Each write is an encoded key and an
  // optional value.
  struct Header {
    enum class Kind : uint32_t { kCommit, kKeys, kLastKeys };

    Kind kind;
    uint32_t size;
    files::CommitMark mark;
    int64_t at;  // A VirtualTime.

    size_t size_of_entry() const { return sizeof(Header) + size + sizeof size; }
  };

  template <class T>
  T load(size_t at) const {
    Bytes spare;
    return files::load_at<T>(ring_.read(at, sizeof(T), spare), 0);
  }
  Header last_header() const;
  bool push(Header::Kind kind, files::CommitMark mark, VirtualTime at, ByteView writes);
  // Appends the rest of the first entry, or as much as fits. True if that was all.
  bool print_first(const Header& entry, Batch& batch);

  State& state_;
  ByteRing ring_;
};

}  // namespace tercet::replica
