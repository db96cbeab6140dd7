// Says when the replicas are to hash their state, and when also to store it. Compares the hashes.
//
// Hashes go by time, since they bound how long a divergence can hide. Snapshots cost far more, and
// go by how much log and work they would save a new replica.
//
// Until its first snapshot, a new replica starts the program afresh. A guest that fills 48 MiB as
// it starts does that sooner than a copy of it could be fetched. So a large first snapshot is put
// off, until the log or the work since the start calls for it, or minutes have passed. Guests that
// start together then write at different times, and one that stops soon never writes at all.
//
// Neither is ordered faster than the hosts get it done. A checkpoint copies all of a guest's
// untaken inputs, which can take a short host longer than the time between two. They would then
// queue up without end, and the guest would never run again.
#pragma once

#include <map>
#include <optional>

#include "protocol/core/entry.h"
#include "protocol/core/limits.h"
#include "protocol/core/messages.h"
#include "protocol/core/quorum.h"

namespace tercet::protocol {

class Checkpointer {
 public:
  // The longest from any activity to a checkpoint, and to one with a snapshot.
  struct Ages {
    Duration checkpoint = kCheckpointAge;
    Duration snapshot = kSnapshotAge;
  };

  // Guests that start together must not all write their snapshots together, so each interval is
  // cut short by up to half, by a draw that depends on the guest and its log alone.
  Checkpointer(GuestId guest, Ages ages, Format first_format = kOldestFormat)
      : guest_(guest), ages_(ages), format_(first_format) {}

  // Each entry of the log in order.
  void note(const Entry& entry);
  // How a replica stood once it had executed this entry.
  void hear_demand(Index executed, const GuestDemand& demand);
  // Two seats have executed the log this far, and have stored that snapshot.
  void on_quorum_progress(Index executed, Index stored, VirtualTime now);
  bool awaits_execution() const { return executed_ < marked_; }
  // Repeating an upgrade takes a new replica long, so a snapshot follows each at once.
  void on_upgrade_ended();
  // A held guest with many kept requests stands for as long as each checkpoint hashes them.
  void set_keeps_much(bool keeps_much) { keeps_much_ = keeps_much; }
  // Replicas disagree about something, so look now.
  void hurry() { checkpoint_due_ = VirtualTime{}; }
  // A seat needs a later snapshot than `stored`, whatever its size. See Progress::needs_room.
  void make_room(Index stored);
  // So that even an idle guest's disks come to hold nothing older.
  void want_format(Format format) {
    if (format_ < format) snapshot_at_once();
  }
  // Unless the log has one from that index on already.
  void want_snapshot(Index at_least) {
    if (snapshot_ < at_least) snapshot_at_once();
  }

  // The anchor from which on it needs an entry. Empty while the guest is idle.
  // Without `may_mark`, a checkpoint stays due until later.
  std::optional<VirtualTime> due(bool may_mark = true) const;
  // Puts in an entry that is being sealed any checkpoint that is due, and any new agreement.
  void stamp(Entry& entry, bool may_mark = true) const;
  Index last_marked() const { return marked_; }
  // The guest's work calls for a snapshot, but the last was so large that this one must wait long.
  bool puts_off_a_snapshot() const {
    return replay_is_long_ && !is_upgrading_ &&
           soonest_snapshot() - last_anchor_ > kLeastSnapshotGap;
  }

  // False if every seat has now given a hash, and no two are the same.
  [[nodiscard]] bool hear(Slot slot, const Checkpoint& hash, const Quorum& quorum);
  void withdraw(Slot slot);

 private:
  void snapshot_at_once() { checkpoint_due_ = snapshot_wanted_ = VirtualTime{}; }
  void note_run();
  // From a half to one.
  double draw(Index checkpoint) const;
  std::optional<VirtualTime> next_checkpoint() const;
  bool puts_off_the_first() const;
  std::optional<VirtualTime> snapshot_due() const;
  size_t most_log() const;
  VirtualTime soonest_snapshot() const;
  VirtualTime disks_free_at() const;
  bool wants_snapshot(VirtualTime anchor) const;

  GuestId guest_;
  Ages ages_;
  Format format_;  // Of the last snapshot.
  VirtualTime last_anchor_;

  Index marked_ = 0;
  VirtualTime marked_anchor_;
  Index executed_ = 0;
  std::optional<Index> stored_;
  VirtualTime rests_until_;
  std::optional<VirtualTime> checkpoint_due_;

  Index snapshot_ = 0;  // The last checkpoint that has one.
  VirtualTime snapshot_anchor_;
  double snapshot_share_ = draw(0);
  std::optional<VirtualTime> snapshot_wanted_;
  std::optional<VirtualTime> first_run_;  // Since then,
  size_t log_weight_ = 0;                 // like this.
  bool replay_is_long_ = false;
  bool keeps_much_ = false;
  bool is_upgrading_ = false;
  size_t snapshot_size_ = 0;  // Of its pages.
  size_t parked_ = 0;  // Each checkpoint hashes all that is parked, and each snapshot writes it.

  Index agreed_ = 0;
  Index announced_ = 0;
  std::optional<Checkpoint> unannounced_;
  VirtualTime announcement_due_;
  std::map<Index, Ballot<Checkpoint>> ballots_;
};

}  // namespace tercet::protocol
