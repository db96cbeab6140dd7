// Brings one host's snapshot of a guest into a closed file. See host/snapshots/transfer.h for the
// messages. The host is not believed: the state must have the hash that it names, and the caller
// must find that hash agreed in the log. No guest's code is loaded here.

#pragma once

#include "archiver/store/archive_store.h"
#include "common/runtime/network.h"

namespace tercet::archive {

class SnapshotFetch {
 public:
  // Called later, once. It may destroy the fetch. Of its cold pages, the base has only the hash.
  using Done = std::function<void(Result<ReplayBase>)>;

  SnapshotFetch(Loop& loop, Network& network, ArchiveStore& store, const GuestSpec& spec,
                const Member& supplier, Index at_least, std::function<bool(size_t)> take_room,
                Done done);
  ~SnapshotFetch();

  // As its host names it, once that has answered.
  const Checkpoint& checkpoint() const { return base_.checkpoint; }

 private:
  class Import;

  void on_message(const SharedBytes& message);
  void import_parts();
  void expect_message();
  void finish(Result<ReplayBase> result);

  Loop& loop_;
  const Index at_least_;
  const std::function<bool(size_t)> take_room_;
  Done done_;
  ReplayBase base_;
  std::shared_ptr<Import> import_;  // One job at a time uses it, off the loop.
  std::unique_ptr<Link> link_;
  const std::unique_ptr<Timer> patience_;
  RealTime allowed_until_;  // Grows with what the supplier sends, so a trickle ends too.
  bool has_header_ = false;
  std::vector<SharedBytes> parts_;
  bool is_importing_ = false;
  Lifetime lifetime_;
};

}  // namespace tercet::archive
