#include "protocol/sequencer/checkpointer.h"

#include "common/base/codec.h"
#include "protocol/core/limits.h"

namespace tercet::protocol {

Checkpointer::Checkpointer(GuestId guest, Duration age) : guest_(guest), age_(age) {
  draw_interval();
}

void Checkpointer::draw_interval() {
  share_ = 1 - checksum(encode(guest_, marked_)) % 512 / 1024.0;
}

void Checkpointer::note(const Entry& entry) {
  if (entry.agreed) {
    agreed_ = std::max(agreed_, entry.agreed->index);
    unannounced_.reset();
  }
  if (entry.checkpoint) {
    marked_ = entry.index;
    draw_interval();
    due_.reset();
    weight_ = 0;
  }
  last_anchor_ = entry.anchor;
  if (entry.is_batch()) note_run(entry.index);
  weight_ += entry.weight();
  if (weight_ >= share_ * kCheckpointBytes) hurry();
}

void Checkpointer::note_run(Index executed) {
  if (executed >= marked_ && !due_)
    due_ = last_anchor_ + std::chrono::duration_cast<Duration>(share_ * age_);
}

bool Checkpointer::hear(Slot slot, const Checkpoint& hash, const Quorum& quorum) {
  if (hash.index <= agreed_) return true;
  Ballot<Checkpoint>& ballot = ballots_[hash.index];
  if (!quorum.met_by(ballot.cast(slot, hash))) {
    if ((ballot.voters() & quorum.seats) != quorum.seats) return true;
    return Quorum{quorum.seats}.met_by(ballot.largest_bloc());
  }
  agreed_ = hash.index;
  unannounced_ = hash;
  ballots_.erase(ballots_.begin(), ballots_.upper_bound(agreed_));
  return true;
}

void Checkpointer::withdraw(Slot slot) {
  for (auto& [index, ballot] : ballots_) ballot.withdraw(slot);
}

}  // namespace tercet::protocol
