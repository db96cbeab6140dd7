// Compares the hashes that one replica gave its checkpoints with those that two replicas agreed on.
// Either may come first: a replica can be ahead of the agreement, or far behind it.
#pragma once

#include <deque>
#include <span>
#include <vector>

#include "common/model/snapshot.h"

namespace tercet::protocol {

class CheckpointVerifier {
 public:
  enum class Culprit {
    kNone,
    kReplica,   // It should be replayed from its snapshot.
    kSnapshot,  // A replay went wrong too, so the fault is in what it replays from.
  };

  struct Comparison {
    std::vector<Checkpoint> confirmed;  // In order, and with their MACs. These are safe to store.
    Culprit culprit = Culprit::kNone;   // For a checkpoint after those.
  };

  void add_own(std::span<const Checkpoint> hashes);
  // False if it is no later than those already known.
  bool add_agreed(const Checkpoint& agreed);
  Comparison compare();

  // The replica's own hashes, each once, for the sequencer to count.
  std::vector<Checkpoint> take_unsent();
  void resend() { sent_ = 0; }

  void forget_own();
  void forget_agreed_through(Index index);
  void forget_agreed_after(Index index);

 private:
  std::deque<Checkpoint> own_;     // Not yet known to be agreed.
  size_t sent_ = 0;                // How many of those, from the front.
  std::deque<Checkpoint> agreed_;  // Not yet stored here.
  Index disagreed_at_ = 0;         // Until a replay gets past it.
};

}  // namespace tercet::protocol
