// The vote on outputs: one passes when its second identical copy arrives. When it then leaves is
// up to the gateway: see ReleaseGate.
#pragma once

#include <absl/container/node_hash_map.h>

#include <utility>
#include <vector>

#include "common/model/exchange.h"
#include "protocol/core/quorum.h"

namespace tercet::protocol {

class OutputVote {
 public:
  struct Tally {
    bool passed = false;
    bool disputed = false;  // Some copy differs from this one.
    Slots outvoted;         // Whose copies differ from the one that passed.
  };

  // An output that has passed is forgotten, so the caller casts no further copy of it.
  Tally cast(Slot slot, const Output& copy, const Quorum& quorum) {
    const auto ballot = ballots_.try_emplace(Key{copy.kind, copy.id}).first;
    const Slots alike = ballot->second.cast(slot, copy);
    const Slots unlike = ballot->second.voters() & ~alike;
    if (!quorum.met_by(alike)) return {.disputed = unlike.any()};
    ballots_.erase(ballot);
    return {.passed = true, .outvoted = unlike};
  }

  // The copies that pass now that the quorum has changed, in the order in which they were made.
  std::vector<std::pair<Slot, Output>> passing(const Quorum& quorum) const {
    std::vector<std::pair<Slot, Output>> copies;
    for (const auto& [key, ballot] : ballots_) {
      if (const auto slot = ballot.winner(quorum))
        copies.emplace_back(*slot, *ballot.copy_of(*slot));
    }
    std::ranges::sort(copies, {}, [](const auto& copy) {
      return std::tuple(copy.second.at, copy.second.kind, copy.second.id);
    });
    return copies;
  }

  void withdraw(Slot slot) {
    for (auto& [key, ballot] : ballots_) ballot.withdraw(slot);
  }

  // Forgets the copies for which `wanted(kind, id)` no longer holds.
  template <class Wanted>
  void prune(Wanted wanted) {
    absl::erase_if(ballots_, [&](const auto& item) {
      return item.second.voters().none() || !wanted(item.first.first, item.first.second);
    });
  }
  bool empty() const { return ballots_.empty(); }

 private:
  using Key = std::pair<OutputKind, uint64_t>;
  // Ballots are large and brief. In a flat map each would fall on memory that has gone cold.
  absl::node_hash_map<Key, Ballot<Output>> ballots_;
};

}  // namespace tercet::protocol
