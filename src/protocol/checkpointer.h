// Says when the replicas are to hash their state, and compares the hashes.
#pragma once

#include <map>
#include <optional>

#include "protocol/entry.h"
#include "protocol/quorum.h"

namespace tercet::protocol {

class Checkpointer {
 public:
  explicit Checkpointer(Duration age) : age_(age) {}

  // Each entry of the log in order. `active` if it gave the guest something to do.
  void note(const Entry& entry, bool active);
  // Replicas disagree about something, so look now.
  void hurry() { due_ = VirtualTime{}; }
  // The anchor from which on an entry should be a checkpoint. Empty while the guest is idle.
  std::optional<VirtualTime> due() const { return due_; }

  // False if every seat has now given a hash, and no two are the same.
  [[nodiscard]] bool hear(Slot slot, const Checkpoint& hash, const Quorum& quorum);
  void withdraw(Slot slot);
  // An agreement that the log does not yet hold.
  const std::optional<Checkpoint>& unannounced() const { return unannounced_; }

 private:
  Duration age_;
  std::optional<VirtualTime> due_;
  size_t weight_ = 0;  // Since the last checkpoint.
  Index agreed_ = 0;
  std::optional<Checkpoint> unannounced_;
  std::map<Index, Ballot<Checkpoint>> ballots_;
};

}  // namespace tercet::protocol
