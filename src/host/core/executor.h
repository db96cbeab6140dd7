// Runs one replica through its apply plans, a slice at a time, on the guests' lane. Slices end by
// real time and queue behind each other, so replicas get equal shares of the cores, however slow
// their instructions are. Where a slice ends has no effect on the replica.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "common/runtime/stopwatch.h"
#include "guest/replica/replica.h"
#include "host/snapshots/programs.h"
#include "host/snapshots/snapshot_feed.h"
#include "protocol/follower/follower.h"

namespace tercet::host {

class Executor {
 public:
  static constexpr Duration kSlice = 500us;
  // Of a checkpoint. Hashing and copying them takes a small part of a slice.
  static constexpr size_t kPagesAtOnce = 64;

  struct Order {
    std::optional<protocol::ApplyPlan> plan;  // Only once the last one is finished.
    bool rests = false;                       // The guest does not run in this slice.
    bool repeat_open_outputs = false;
    SharedProgram program;  // That of the last slice's `missing_module`.
    double scrub_fraction = 0;
    std::optional<uint64_t> corrupt_with;
    std::vector<PageId> pages;  // To compare with the snapshot on disk,
    bool are_damaged = false;   // or to mend it.
  };

  struct Slice {
    protocol::Follower::Outcome outcome;
    std::vector<SnapshotPieces> pieces;  // A checkpoint's last comes with its hash.
    Duration took{};  // Running the guest, if that says anything of how it usually runs.
    bool unfinished = false;
    bool checkpointing = false;  // It needs more slices for that, with a plan or without.
    double unscrubbed = 0;       // What is left of the order's fraction.
    bool memory_corrupt = false;
    bool has_keys_on_disk = false;
    std::optional<Error> cold_fault;  // All the rest is then void: see Replica::cold_fault().
    std::optional<std::string> missing_module;  // The next order must bring it.
    Delta present;                              // The order's pages, as they are now.
  };

  enum class Start { kFromGenesis, kFromSnapshot };
  Executor(std::unique_ptr<replica::Replica> replica, std::unique_ptr<Stopwatch> stopwatch,
           size_t pages_at_once = kPagesAtOnce, Start start = Start::kFromGenesis)
      : replica_(std::move(replica)),
        stopwatch_(std::move(stopwatch)),
        pages_at_once_(pages_at_once) {
    if (start == Start::kFromGenesis) hashed_since_genesis_ = 0;
  }

  Slice run(Order order);
  // Frees the replica's memory, which can take long.
  void dispose() { replica_.reset(); }

 private:
  // Each is false if the slice ran out first.
  bool play(Slice& slice);
  bool take(const protocol::Skip& skip, Slice& slice);
  bool take(const protocol::HoldOutputs& hold, Slice& slice);
  bool take(const protocol::SetClocks& order, Slice& slice);
  bool take(const protocol::Reseed& order, Slice& slice);
  bool take(const protocol::Mark& mark, Slice& slice);
  bool take(const protocol::BeginUpgrade& upgrade, Slice& slice);
  bool take(protocol::Delivery& delivery, Slice& slice);
  bool take(protocol::Park& park, Slice& slice);
  bool run_to(VirtualTime time, Slice& slice);
  bool execute(VirtualTime time, Slice& slice);
  std::optional<VirtualTime> next_sample(VirtualTime up_to) const;
  bool sample_backlog(VirtualTime time, Slice& slice);

  // Calls `piece` until it returns true, and at least once. False if the slice ran out first.
  template <class Piece>
  bool repeat(Piece piece);
  bool is_starting_or_upgrading() const;
  void meter(Slice& slice);
  // Each does one short piece, and is true if no more is left.
  bool continue_checkpoint(Slice& slice);
  bool scrub(Slice& slice);

  protocol::GuestDemand demand() const;

  std::unique_ptr<replica::Replica> replica_;
  const std::unique_ptr<Stopwatch> stopwatch_;
  const size_t pages_at_once_;
  std::optional<protocol::ApplyPlan> plan_;
  size_t next_action_ = 0;
  VirtualTime metered_to_;
  VirtualTime running_to_;  // No action that is yet to be taken is earlier.
  protocol::BacklogSample backlog_;
  // Of inputs. What the replica had in its inbox when it was restored counts as delivered.
  size_t delivered_bytes_ = replica_->backlog();
  size_t taken_at_sample_ = 0;
  size_t queue_to_stand_ = 0;  // At the next sample, give or take a little.
  // From `Slice::took`, for this slice. It is set at the end of the last, while the replica is
  // cached.
  bool is_excused_ = is_starting_or_upgrading();
  size_t last_outputs_ = 0;                   // How many the last slice made.
  std::optional<protocol::Mark> checkpoint_;  // Begun, and not yet hashed.
  bool has_run_ = false;                      // Since the last checkpoint began.
  size_t snapshot_size_ = 0;                  // As of then.
  uint64_t instructions_at_snapshot_ = replica_->instructions();
  // In bytes. Empty once it has a snapshot to start from.
  std::optional<uint64_t> hashed_since_genesis_;
};

}  // namespace tercet::host
