// What is cut from a log while a seat is down, and so lacks it.
//
// The problem: the other two seats pass checkpoints meanwhile, and the log is cut at those. If both
// then lose their disks, the third has a snapshot that the log no longer reaches, and the inputs
// that were saved in between are lost although the gateway has lived.
//
// So the gateway keeps these entries apart, and puts them back only if nobody has a later snapshot.
// For a snapshot is much quicker than a replay of the whole pause. The two seats keep them too, for
// the next gateway: see SpareFetcher. A seat cannot tell that another is down, so it keeps whatever
// it cuts, until the gateway sends DropSpare.
#pragma once

#include <utility>

#include "protocol/core/entry_log.h"
#include "protocol/core/limits.h"

namespace tercet::protocol {

template <class Note>
class SpareLog {
 public:
  // The log that there was when the seat went down, and all that can be parked.
  static constexpr size_t kMostOfBatches = 2 * kMaxTailBytes;
  // A guest's timers add entries for as long as the pause lasts.
  static constexpr size_t kMostOfOthers = kCheckpointBytes;

  bool empty() const { return lines_.empty(); }
  // They end where the log begins.
  const EntryLog<Note>& entries() const { return lines_; }

  // Takes the entries before `first` out of the log. Unless some seat lacks them, all is let go.
  void cut(EntryLog<Note>& log, Index first, bool is_lacked) {
    if (!is_lacked || (!empty() && lines_.last() + 1 != log.first())) forget();
    for (Index index = log.first(); is_lacked && !has_a_gap_ && index < first; ++index) {
      if (!make_room(log[index])) {
        forget();
        has_a_gap_ = true;
        break;
      }
      if (empty()) lines_.restart_at(index);
      // Its index is not taken on trust, since a bit of it may have flipped.
      Entry entry = log[index];
      entry.index = index;
      lines_.append(std::move(entry), log.note(index));
    }
    log.drop_before(first);
  }

  // Of the entry before all that this and the log hold. False if there is no room for it.
  [[nodiscard]] bool prepend(Entry entry, Note note) {
    if (has_a_gap_ || !make_room(entry)) return false;
    if (empty()) lines_.restart_at(entry.index + 1);
    lines_.prepend(std::move(entry), std::move(note));
    return true;
  }

  void put_back(EntryLog<Note>& log) {
    for (; !empty(); lines_.drop_after(lines_.last() - 1)) {
      log.prepend(lines_[lines_.last()], lines_.note(lines_.last()));
    }
    weight_of_batches_ = weight_of_others_ = 0;
  }

  void drop_before(Index first) {
    for (; !empty() && lines_.first() < first; lines_.drop_before(lines_.first() + 1)) {
      const Entry& entry = lines_[lines_.first()];
      weight_of_its_kind(entry) -= std::min(weight_of_its_kind(entry), entry.weight());
    }
  }

  void forget() {
    if (!empty()) lines_.restart_at(1);
    weight_of_batches_ = weight_of_others_ = 0;
    has_a_gap_ = false;
  }

 private:
  size_t& weight_of_its_kind(const Entry& entry) {
    return entry.is_batch() ? weight_of_batches_ : weight_of_others_;
  }

  bool make_room(const Entry& entry) {
    size_t& weight = weight_of_its_kind(entry);
    if (weight + entry.weight() > (entry.is_batch() ? kMostOfBatches : kMostOfOthers)) return false;
    weight += entry.weight();
    return true;
  }

  EntryLog<Note> lines_;
  size_t weight_of_batches_ = 0;
  size_t weight_of_others_ = 0;
  bool has_a_gap_ = false;  // So no more is kept, until every seat can follow the log.
};

}  // namespace tercet::protocol
