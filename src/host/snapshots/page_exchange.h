// How a host mends single pages of its snapshot from the other seats' disks.
//
// The problem: a replica can give back only the pages that it has not changed since its snapshot.
// The others are replaced by the next snapshot, but none comes while the guest is paused or has no
// gateway. A replica that is kept does not run at all. The other seats have stored the same
// checkpoint, and so the same pages.
//
// The asker's HostHello is for kSinglePages. It then sends a list of StoredPages, and is answered
// with the content of those that the other host has under the same id and checksum, back to back.
// It asks again only when it has the answer. No gateway takes part.
//
// A broken seat can forge a checksum. So a page is written only if both other seats give the same,
// or if the whole snapshot would then have its agreed hash.
#pragma once

#include <memory>

#include "common/runtime/lifetime.h"
#include "common/runtime/network.h"
#include "host/snapshots/snapshot_store.h"
#include "host/snapshots/transfer_budget.h"

namespace tercet::host {

class PageGiver {
 public:
  PageGiver(Loop& loop, Link& link, TransferBudget& budget);

  // False if the link is to be closed. `snapshots` is null if the guest has none here any more.
  bool on_request(const SharedBytes& message, const SnapshotStore* snapshots);

 private:
  Loop& loop_;
  Link& link_;
  TransferBudget::Share share_;
  const std::unique_ptr<Timer> pace_;
  bool is_answering_ = false;
  Bytes answer_;
  Lifetime lifetime_;
};

// Asks one other seat, once, for each page that is damaged. Any callback may destroy it.
class PageAsker {
 public:
  struct Handler {
    std::function<SnapshotStore*()> find_snapshots;  // Null if they are gone. It destroys nothing.
    std::function<void(Result<>)> on_end;            // An error is this host's disk's.
  };

  PageAsker(Loop& loop, Network& network, GuestId guest, const Member& peer, Handler handler);

 private:
  void ask();
  void on_answer(SharedBytes pages);
  void mend();
  void end(const Result<>& written = {}) const;

  Loop& loop_;
  const Handler handler_;
  const HostId giver_;
  const std::unique_ptr<Link> link_;
  const std::unique_ptr<Timer> patience_;
  uint32_t next_slot_ = 0;
  size_t asked_ = 0;  // How many pages, while it awaits them.
  Lifetime lifetime_;
};

}  // namespace tercet::host
