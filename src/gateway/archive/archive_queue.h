// Outputs and 202s that would have left by now, but for the archive.

#pragma once

#include <deque>

#include "gateway/archive/archive_feed.h"
#include "gateway/requests/pending_requests.h"

namespace tercet::gateway {

class ArchiveQueue {
 public:
  // With no feed nothing waits.
  ArchiveQueue(ArchiveFeed* feed, const PendingRequests& pending)
      : feed_(feed), pending_(pending) {}

  bool holds(const Output& output) const { return feed_ && feed_->holds(output, pending_); }
  bool empty() const { return waiting_.empty(); }

  // `due` is the step at which it is to leave, if the archive has it by then and all before it has
  // left.
  void add(VirtualTime due, Output output);
  // The 202s of the batches with an anchor before `anchor` are otherwise free to leave. Returns the
  // anchor before which they may leave now.
  VirtualTime filter_acknowledgements(VirtualTime due, VirtualTime anchor);

  // In terms of `due`.
  protocol::ReleaseGate::Watermarks watermarks() const;
  // Requires: `due` is no later than watermarks().settled.
  std::vector<Output> take_before(VirtualTime due);

 private:
  struct Waiting {
    VirtualTime due;
    Index needs = 0;
    std::variant<Output, VirtualTime> what;  // The latter for the 202s before that anchor.
  };

  void push(Waiting waiting);

  ArchiveFeed* const feed_;
  const PendingRequests& pending_;
  // Calls are bounded by the guest's open ones, and replies by ArchiveFeed::blocks_replies().
  std::deque<Waiting> waiting_;
  Index acknowledgements_queued_ = 0;
  VirtualTime acknowledges_before_ = VirtualTime::min();
};

}  // namespace tercet::gateway
