// The vote on outputs: one passes when its second identical copy arrives. When it then leaves is
// up to the gateway: see ReleaseGate.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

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
    Copies& copies = ballot->second;
    remove(copies, slot);
    const Slots alike = givers_of(copy, copies).set(slot);
    Slots unlike;
    for (const auto& [giver, other] : copies) unlike[giver] = !alike[giver];
    if (!quorum.met_by(alike)) {
      copies.emplace_back(slot, copy);
      return {.disputed = unlike.any()};
    }
    ballots_.erase(ballot);
    return {.passed = true, .outvoted = unlike};
  }

  // The copies that pass now that the quorum has changed, in the order in which they were made.
  std::vector<std::pair<Slot, Output>> passing(const Quorum& quorum) const {
    std::vector<std::pair<Slot, Output>> copies;
    for (const auto& [key, ballot] : ballots_) {
      const auto winner = std::ranges::find_if(ballot, [&, &all = ballot](const auto& each) {
        return quorum.met_by(givers_of(each.second, all));
      });
      if (winner != ballot.end()) copies.push_back(*winner);
    }
    std::ranges::sort(copies, {}, [](const auto& copy) {
      return std::tuple(copy.second.at, copy.second.kind, copy.second.id);
    });
    return copies;
  }

  void withdraw(Slot slot) {
    for (auto& [key, ballot] : ballots_) remove(ballot, slot);
  }

  // Forgets the copies for which `wanted(kind, id)` no longer holds.
  template <class Wanted>
  void prune(Wanted wanted) {
    absl::erase_if(ballots_, [&](const auto& item) {
      return item.second.empty() || !wanted(item.first.first, item.first.second);
    });
  }
  bool empty() const { return ballots_.empty(); }

 private:
  using Key = std::pair<OutputKind, uint64_t>;
  // The second copy nearly always passes, so a reply allocates nothing here.
  using Copies = absl::InlinedVector<std::pair<Slot, Output>, 1>;

  static Slots givers_of(const Output& output, const Copies& copies) {
    Slots givers;
    for (const auto& [slot, copy] : copies) givers[slot] = copy == output;
    return givers;
  }
  static void remove(Copies& copies, Slot slot) {
    const auto own = std::ranges::find(copies, slot, &Copies::value_type::first);
    if (own != copies.end()) copies.erase(own);
  }

  absl::flat_hash_map<Key, Copies> ballots_;
};

}  // namespace tercet::protocol
