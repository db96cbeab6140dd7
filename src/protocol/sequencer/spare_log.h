// What is cut from a sequencer's log while a seat is down, and so lacks it.
//
// The problem: the other two seats pass checkpoints meanwhile, and the log is cut at those. If both
// then lose their disks, the third has a snapshot that the log no longer reaches, and the inputs
// that were saved in between are lost although the gateway has lived.
//
// These entries are kept apart, and are put back only if nobody has a later snapshot. For a
// snapshot is much quicker than a replay of the whole pause.
#pragma once

#include <algorithm>
#include <deque>
#include <utility>

#include "protocol/core/limits.h"
#include "protocol/sequencer/sequencer_log.h"

namespace tercet::protocol {

class SpareLog {
 public:
  bool empty() const { return lines_.empty(); }

  // Takes the entries before `first` out of the log.
  void cut(SequencerLog& log, Index first, Index synced_by_absent_seats) {
    const bool is_lacked = synced_by_absent_seats < std::max(first, log.first());
    if (!is_lacked) forget(/*has_a_gap=*/false);
    for (Index index = log.first(); is_lacked && !has_a_gap_ && index < first; ++index) {
      const Entry& entry = lines_.emplace_back(log[index], log.note(index)).first;
      (entry.is_batch() ? weight_of_batches_ : weight_of_others_) += entry.weight();
      if (weight_of_batches_ > kMostOfBatches || weight_of_others_ > kMostOfOthers) {
        forget(/*has_a_gap=*/true);
      }
    }
    log.drop_before(first);
  }

  void put_back(SequencerLog& log) {
    for (; !lines_.empty(); lines_.pop_back()) {
      log.prepend(std::move(lines_.back().first), lines_.back().second);
    }
    forget(has_a_gap_);
  }

 private:
  // The log that there was when the seat went down, and all that can be parked.
  static constexpr size_t kMostOfBatches = 2 * kMaxTailBytes;
  // A guest's timers add entries for as long as the pause lasts.
  static constexpr size_t kMostOfOthers = kCheckpointBytes;

  void forget(bool has_a_gap) {
    if (!lines_.empty()) lines_.clear();
    weight_of_batches_ = weight_of_others_ = 0;
    has_a_gap_ = has_a_gap;
  }

  std::deque<std::pair<Entry, Sealing>> lines_;  // They end where the log begins.
  size_t weight_of_batches_ = 0;
  size_t weight_of_others_ = 0;
  bool has_a_gap_ = false;  // So no more is kept, until every seat can follow the log.
};

}  // namespace tercet::protocol
