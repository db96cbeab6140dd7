// All that a replica knows of its guest's feed. guest/replica/feed_sender.h has the rules.
// No backup holds it: a restored guest begins a new copy.
#pragma once

#include <variant>

#include "common/model/feed_status.h"
#include "guest/work/feed_backlog.h"

namespace tercet::replica {

struct FeedState {
  // One that the receiver has yet to take. Each attempt has the same body.
  struct Batch {
    SharedBytes body;
    VirtualTime oldest;  // When its first commit was made.
    bool is_whole = false;

    TERCET_FIELDS(body, oldest, is_whole)
  };
  enum class Stage : uint8_t {
    kBeginning,  // The next batch announces a copy. No commit is kept, since the copy will have it.
    kBegun,      // The receiver has taken that batch.
    kFollowing,  // Only now is there a backlog.
  };
  enum class Cause : uint8_t { kStart, kGap, kRestore, kFork };

  std::string url;  // Empty if there is no feed.
  Stage stage = Stage::kBeginning;
  Cause cause = Cause::kStart;  // Of the present copy.
  uint64_t chain = 0;           // The last batch's id, which is a hash of it and of all before it.
  uint64_t batches = 0;         // The number of the last. It never goes back.
  std::optional<Batch> batch;
  VirtualTime batch_made_at;
  VirtualTime paused_until;
  std::optional<VirtualTime> lacks_copy_since;  // Until the receiver has taken a whole batch.
  uint32_t failures = 0;
  uint16_t last_status = 0;
  bool is_damaged = false;
  uint64_t gaps = 0;
  FeedBacklog::State backlog;
  uint64_t committer = 0;  // The last request that has committed while it was suspect.

  TERCET_FIELDS(url, stage, cause, chain, batches, batch, batch_made_at, paused_until,
                lacks_copy_since, failures, last_status, is_damaged, gaps, backlog, committer)
};

}  // namespace tercet::replica
