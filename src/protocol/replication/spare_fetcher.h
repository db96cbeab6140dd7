// How a gateway that takes over during a pause comes by the SpareLog that the last one had.
//
// The log that it adopts begins at a snapshot that two seats have stored, and one that is down
// cannot go on from there. So it asks the seats that vote for the entries before that, from the
// last one backwards. Nothing waits for this. Each must be the very entry that the next one's MAC
// names. The seats are asked in turn, so one that lies or is slow keeps nothing from it.
//
// An answer shares its link with that seat's votes, and the guest needs both seats. At 200 KB/s one
// answer holds the link for 1.3 s. So a seat is asked for one thing at a time, and rests after an
// answer that was slow or never came.
#pragma once

#include <optional>

#include "protocol/core/spare_log.h"
#include "protocol/replication/progress_tracker.h"

namespace tercet::protocol {

class SpareFetcher {
 public:
  SpareFetcher(const LogAuthenticator& authenticator, ProgressTracker& tracker,
               const SequencerLog& log, SpareLog<Sealing>& spare)
      : authenticator_(authenticator), tracker_(tracker), log_(log), spare_(spare) {}

  // Asks for more, if that is due. The seat that is down is retried often enough to have it called.
  void poll(RealTime now) {
    constexpr Duration kPatience = 1s;
    for (const Slot slot : tracker_.slots()) give_up_if_lost(slot, now);
    if (asked_at_ && now - *asked_at_ < kPatience) return;
    const Slots rested = slots_where(
        [&](Slot slot) { return !turns_[slot].open_since && now >= turns_[slot].rests_until; });
    const Slots able = tracker_.admitted() & tracker_.quorum().seats & rested & ~drained_;
    if (able.none()) return;
    asked_ = (asked_ + 1) % kSlots;
    while (!able[asked_]) asked_ = (asked_ + 1) % kSlots;
    asked_at_ = turns_[asked_].open_since = now;
    turns_[asked_].admitted_at = tracker_[asked_].stage_since();
    tracker_[asked_].send(FetchEarlier{oldest().first()});
  }

  void on_fetched(Slot slot, Fetched fetched, RealTime now) {
    rest_after_answer(turns_[slot], now);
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
  struct Turn {
    std::optional<RealTime> open_since;  // Until the seat answers, or its request is given up.
    RealTime admitted_at;                // In the session of that request.
    RealTime rests_until;
    bool was_lost = false;  // Its last request.
  };

  // A thin link is left to the guest for about four fifths of the time.
  static void rest_after_answer(Turn& turn, RealTime now) {
    constexpr Duration kHarmless = 50ms;
    if (!turn.open_since) return;
    turn = {.rests_until = now + 4 * (now - *turn.open_since - kHarmless)};
  }

  // An answer ends with its session. It may itself have ended that, by holding the link for too
  // long, so a second loss brings a longer rest. But parked inputs are at risk until the fetch
  // ends.
  void give_up_if_lost(Slot slot, RealTime now) {
    constexpr Duration kLostAfter = 10s;  // A link that is silent for so long has been closed.
    Turn& turn = turns_[slot];
    if (!turn.open_since) return;
    const bool is_same_session = tracker_[slot].stage_since() == turn.admitted_at;
    if (is_same_session && now - *turn.open_since < kLostAfter) return;
    turn = {.rests_until = now + (turn.was_lost ? 8s : 2s), .was_lost = true};
  }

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
  PerSlot<Turn> turns_;
};

}  // namespace tercet::protocol
