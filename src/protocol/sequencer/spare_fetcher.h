// How a gateway that takes over during a pause comes by the SpareLog that the last one had.
//
// The log that it adopts begins at a snapshot which holds parked inputs, and the seat that is down
// cannot go on from there. So it asks the seats that vote for the entries before that, from the
// last one backwards. Nothing waits for this. Each must be the very entry that the next one's MAC
// names. The seats are asked in turn, so one that lies or is slow keeps nothing from it.
#pragma once

#include <optional>

#include "protocol/core/spare_log.h"
#include "protocol/sequencer/progress_tracker.h"

namespace tercet::protocol {

class SpareFetcher {
 public:
  SpareFetcher(const LogAuthenticator& authenticator, ProgressTracker& tracker,
               const SequencerLog& log, SpareLog<Sealing>& spare)
      : authenticator_(authenticator), tracker_(tracker), log_(log), spare_(spare) {}

  // Asks for more, if that is due. The seat that is down is retried often enough to have it called.
  void poll(RealTime now) {
    constexpr Duration kPatience = 1s;
    if (asked_at_ && now - *asked_at_ < kPatience) return;
    const Slots able = tracker_.admitted() & tracker_.quorum().seats & ~drained_;
    if (able.none()) return;
    asked_ = (asked_ + 1) % kSlots;
    while (!able[asked_]) asked_ = (asked_ + 1) % kSlots;
    asked_at_ = now;
    tracker_[asked_].send(FetchEarlier{oldest().first()});
  }

  void on_fetched(Slot slot, Fetched fetched) {
    std::vector<Entry>& entries = fetched.entries;
    const bool is_late = !entries.empty() && entries.front().index >= oldest().first();
    if (is_late) return;
    if (slot == asked_) asked_at_.reset();
    if (entries.empty()) drained_.set(slot);
    for (; !entries.empty(); entries.pop_back()) {
      if (entries.back().index >= oldest().first() || take(std::move(entries.back()))) continue;
      drained_.set(slot);
      return;
    }
  }

 private:
  const SequencerLog& oldest() const { return spare_.empty() ? log_ : spare_.entries(); }

  bool take(Entry entry) {
    const Index first = oldest().first();
    return entry.index + 1 == first && entry.mac == oldest()[first].previous &&
           authenticator_.is_authentic(entry) &&
           spare_.prepend(std::move(entry), {oldest().note(first).when});
  }

  const LogAuthenticator& authenticator_;
  ProgressTracker& tracker_;
  const SequencerLog& log_;
  SpareLog<Sealing>& spare_;
  Slot asked_ = 0;
  std::optional<RealTime> asked_at_;  // Until it answers.
  Slots drained_;                     // They have no more that is of use.
};

}  // namespace tercet::protocol
