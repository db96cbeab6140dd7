// What a sequencer may conclude from what its followers say of their logs.
#pragma once

#include <optional>

#include "protocol/core/entry_log.h"
#include "protocol/core/messages.h"
#include "protocol/core/quorum.h"

namespace tercet::protocol {

// The seats whose logs a new gateway has read, and those of them that say each thing: see
// LogStatus.
struct LogsRead {
  Slots all;
  Slots intact;
  Slots whole;

  void add(Slot slot, const LogStatus& status) {
    all.set(slot);
    intact[slot] = status.intact;
    whole[slot] = status.whole;
  }
};

// Whether the most advanced of these logs is sure to hold every entry that was ever saved, given
// that at most one seat has an old or an empty disk. Of each pair that could have saved an entry,
// one seat must be intact, or else both must have been read. seat_model_test.cpp checks this rule.
bool covers_all_saved(const LogsRead& read, const Quorum& quorum);

// Orders logs by the epoch of their last entry, then by length. A gateway's first entry follows the
// whole log that it adopted, so a log shows an epoch only once it has all of that.
bool less_advanced(const LogStatus& left, const LogStatus& right);

// Every honest status has. With any other, each entry's epoch would take a search through all runs.
bool has_runs_in_order(const LogStatus& status);
std::optional<Epoch> epoch_at(const LogStatus& status, Index index);

// How much of a seat's log is right. Empty if the seat cannot go on without a snapshot.
template <class Note>
std::optional<Index> common_prefix(const LogStatus& status, const EntryLog<Note>& log) {
  if (!status.stored) return std::nullopt;
  const Checkpoint& stored = *status.stored;
  const bool stored_in_reach = stored.index >= log.first();
  if (stored_in_reach && !stored.is_genesis() && !log.contains(stored)) return std::nullopt;

  const Index lowest = std::max(log.first(), stored.index);
  for (Index index = std::min(log.last(), status.last); index >= lowest; --index) {
    if (epoch_at(status, index) == log[index].epoch) return index;
  }
  return stored_in_reach ? std::optional(stored.index - 1) : std::nullopt;
}

}  // namespace tercet::protocol
