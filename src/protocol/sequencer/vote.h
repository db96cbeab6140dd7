// The vote on outputs: one passes when its second identical copy arrives. When it then leaves is
// up to the gateway: see ReleaseGate.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <utility>
#include <vector>

#include "common/exchange/exchange.h"
#include "protocol/core/quorum.h"

namespace tercet::protocol {

class OutputVote {
 public:
  // Of one host's copies that wait for a second, in all its guests together. A liar can invent any
  // number of log lines and calls. An honest seat is ahead of the others by a window of log at
  // most, and sends its copies again when it is next admitted.
  static constexpr size_t kMaxWaitingBytes = 256 << 20;

  struct Tally {
    bool passed = false;
    bool disputed = false;  // Some copy differs from this one.
    Slots outvoted;  // Whose copies differ from the one that passed, or that most seats gave.
  };

  // An output that has passed is forgotten, so the caller casts no further copy of it.
  Tally cast(Slot slot, const Output& copy, const Quorum& quorum) {
    const auto ballot = ballots_.try_emplace(Key{copy.kind, copy.id}).first;
    Copies& copies = ballot->second;
    remove(copies, slot);
    const Slots alike = givers_of(copy, copies).set(slot);
    Slots unlike;
    for (const Copy& other : copies) unlike[other.giver] = !alike[other.giver];
    if (!quorum.met_by(alike)) {
      copies.push_back({slot, copy});
      waiting_bytes_[slot] += weight_of(copy);
      if (unlike.none()) return {};
      return {.disputed = true, .outvoted = outvoted_by_mates(copies, quorum)};
    }
    for (const Copy& other : copies) waiting_bytes_[other.giver] -= weight_of(other.output);
    ballots_.erase(ballot);
    return {.passed = true, .outvoted = unlike};
  }
  size_t waiting_bytes(Slot slot) const { return waiting_bytes_[slot]; }
  // With its share of a table that may be half empty.
  static size_t weight_of(const Output& copy) {
    return 2 * (sizeof(Key) + sizeof(Copies)) + copy.payload.size();
  }

  // The copies that pass now that the quorum has changed, in the order in which they were made.
  std::vector<std::pair<Slot, Output>> passing(const Quorum& quorum) const {
    std::vector<std::pair<Slot, Output>> copies;
    for (const auto& [key, ballot] : ballots_) {
      const auto winner = std::ranges::find_if(ballot, [&, &all = ballot](const auto& each) {
        return quorum.met_by(givers_of(each.output, all));
      });
      if (winner != ballot.end()) copies.emplace_back(winner->giver, winner->output);
    }
    std::ranges::sort(copies, {}, [](const auto& copy) {
      return std::tuple(copy.second.at, copy.second.kind, copy.second.id);
    });
    return copies;
  }

  void withdraw(Slot slot) {
    for (auto& [key, ballot] : ballots_) remove(ballot, slot);
  }

  // Forgets the copies for which `wanted(kind, id)` no longer holds. Each of the others lets go of
  // the frame that it came in, which may be far larger than the copy.
  template <class Wanted>
  void prune(Wanted wanted) {
    absl::erase_if(ballots_, [&](const auto& item) {
      return item.second.empty() || !wanted(item.first.first, item.first.second);
    });
    waiting_bytes_ = {};
    for (auto& [key, ballot] : ballots_) {
      for (Copy& copy : ballot) {
        waiting_bytes_[copy.giver] += weight_of(copy.output);
        if (!std::exchange(copy.shares_a_frame, false)) continue;
        copy.output.payload = SharedBytes(Bytes(copy.output.payload.view()));
      }
    }
  }
  bool empty() const { return ballots_.empty(); }

 private:
  using Key = std::pair<OutputKind, uint64_t>;
  struct Copy {
    Slot giver = 0;
    Output output;
    bool shares_a_frame = true;
  };
  // The second copy nearly always passes, so a reply allocates nothing here.
  using Copies = absl::InlinedVector<Copy, 1>;

  static Slots givers_of(const Output& output, const Copies& copies) {
    Slots givers;
    for (const Copy& copy : copies) givers[copy.giver] = copy.output == output;
    return givers;
  }
  static Slots outvoted_by_mates(const Copies& copies, const Quorum& quorum) {
    Slots givers;
    for (const Copy& copy : copies) givers.set(copy.giver);
    for (const Copy& copy : copies) {
      const Slots alike = givers_of(copy.output, copies);
      if (quorum.are_a_majority_of_mates(alike)) return givers & ~alike;
    }
    return {};
  }
  void remove(Copies& copies, Slot slot) {
    const auto own = std::ranges::find(copies, slot, &Copy::giver);
    if (own == copies.end()) return;
    waiting_bytes_[slot] -= weight_of(own->output);
    copies.erase(own);
  }

  absl::flat_hash_map<Key, Copies> ballots_;
  PerSlot<size_t> waiting_bytes_{};
};

}  // namespace tercet::protocol
