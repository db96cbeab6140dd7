// A new gateway's question to a guest's archivers, which it asks while it fences the seats.
//
// etcd and the hosts' disks may both be old, so the epoch may have been given out before, and the
// seats may lack calls that have left. Most archivers had each such call. Each that grants the
// epoch takes no more from an earlier one, and says how far its log goes. So once most have granted
// it, the furthest of their heads covers every call that has left or ever will.

#pragma once

#include "gateway/archive/archive_links.h"

namespace tercet::gateway {

class EpochClaim {
 public:
  EpochClaim(const GuestSpec& spec, Epoch epoch, Loop& loop, ArchiveLinks& links)
      : spec_(spec), epoch_(epoch), loop_(loop), links_(links) {}

  // Does nothing if it has been asked on its present link, or the claim has been granted.
  void ask(const ArchiverAddress& archiver, bool is_fresh);
  void on_answer(const ArchiverAddress& from, const archive::Head& head);
  void on_link_lost(const ArchiverAddress& archiver) { has_granted_.erase(archiver); }
  // Call it when an archiver's view of its set has changed.
  void count_grants();

  bool is_granted() const { return is_granted_; }
  SavedMark head() const { return head_; }

 private:
  const GuestSpec& spec_;
  const Epoch epoch_;
  Loop& loop_;
  ArchiveLinks& links_;
  uint64_t claimant_ = 0;                        // Drawn for the first question.
  std::map<ArchiverAddress, bool> has_granted_;  // Of those that have been asked.
  bool is_granted_ = false;
  SavedMark head_;
};

}  // namespace tercet::gateway
