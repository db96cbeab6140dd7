// The part of a guest's log that is kept in memory, with its keeper's own note on each entry.
#pragma once

#include <algorithm>
#include <deque>

#include "common/base/check.h"
#include "protocol/core/entry.h"

namespace tercet::protocol {

template <class Note>
class EntryLog {
 public:
  Index first() const { return first_; }
  // first() - 1 when empty.
  Index last() const { return first_ + lines_.size() - 1; }
  bool empty() const { return lines_.empty(); }
  bool contains(Index index) const { return index >= first_ && index <= last(); }
  bool contains(const Checkpoint& checkpoint) const {
    return contains(checkpoint.index) && (*this)[checkpoint.index].epoch == checkpoint.epoch;
  }

  Format format() const { return empty() ? Format::kFirst : lines_.back().entry.format; }

  const Entry& operator[](Index index) const { return lines_[offset(index)].entry; }
  const Note& note(Index index) const { return lines_[offset(index)].note; }
  Note& note(Index index) { return lines_[offset(index)].note; }

  // The weight of the entries that are kept after `index`.
  size_t weight_after(Index index) const {
    if (index >= last() || empty()) return 0;
    return total_weight_ - lines_[offset(std::max(index + 1, first_))].weight_before;
  }
  size_t weight() const { return weight_after(0); }

  void append(Entry entry, Note note = {}) {
    TERCET_CHECK(entry.index == last() + 1);
    const size_t weight = entry.weight();
    lines_.push_back({std::move(entry), std::move(note), total_weight_});
    total_weight_ += weight;
  }

  // Of the entry before first().
  void prepend(Entry entry, Note note) {
    TERCET_CHECK(entry.index + 1 == first_);
    const size_t weight_before = total_weight_ - weight() - entry.weight();
    lines_.push_front({std::move(entry), std::move(note), weight_before});
    --first_;
  }

  void drop_after(Index index) {
    for (; !empty() && last() > index; lines_.pop_back())
      total_weight_ = lines_.back().weight_before;
  }

  void drop_before(Index index) {
    for (; !empty() && first_ < index; ++first_) lines_.pop_front();
  }

  // Keeps the entries. For when first() has been damaged.
  void renumber_from(Index first) { first_ = first; }

  // Empties the log, so that the next entry is `first`.
  void restart_at(Index first) {
    TERCET_CHECK(first > 0);
    lines_.clear();
    first_ = first;
  }

 private:
  struct Line {
    Entry entry;
    Note note;
    size_t weight_before;
  };

  size_t offset(Index index) const {
    TERCET_CHECK(contains(index));
    return index - first_;
  }

  std::deque<Line> lines_;
  Index first_ = 1;
  size_t total_weight_ = 0;
};

}  // namespace tercet::protocol
