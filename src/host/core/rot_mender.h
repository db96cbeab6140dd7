// Finds rot in a host's files, and has each mended from wherever a sound copy is: a running
// replica, another seat, or the store of modules. DiskScrubber sets the pace.
#pragma once

#include <map>
#include <set>

#include "host/cold/cold_keeper.h"
#include "host/cold/disk_scrubber.h"
#include "host/core/inventory.h"
#include "host/core/module_shelf.h"
#include "host/snapshots/page_exchange.h"
#include "host/snapshots/programs.h"

namespace tercet::host {

class RotMender {
 public:
  struct Parts {
    HostId host;
    Loop& loop;
    Network& network;
    GroupLog& log;
    const Inventory& inventory;
    ModuleShelf& modules;
  };
  struct Handler {
    Programs::Fetch fetch;
    // Does nothing unless the guest's replica runs.
    std::function<void(GuestId, const std::vector<PageId>& wanted)> mend_from_replica;
    Task on_log_damaged;  // The next commit mends it.
    std::function<void(const Error&)> on_disk_failure;
    std::function<void(const std::string&)> warn;
  };

  RotMender(Parts parts, Handler handler)
      : parts_(std::move(parts)), handler_(std::move(handler)) {}

  // A transfer has found the guest's snapshot unreadable.
  void suspect(GuestId guest);
  void do_housekeeping() { cold_keeper_.do_housekeeping(); }
  void stop();
  // Not from inside a handler.
  void close_links() { askers_.clear(); }
  uint64_t damage_found() const { return damage_found_; }

 private:
  static Duration first_wait_of(const HostId& host);
  std::vector<DiskScrubber::Step> scrubs();
  void scrub_snapshot(GuestId guest, uint32_t first_slot, storage::SnapshotFile::Look look,
                      std::function<void(const SnapshotStore::Scrubbed&)> done);
  void scrub_snapshot_now(GuestId guest, uint32_t first_slot);
  void ask_for_pages(GuestId guest);
  ColdKeeper::Handler handler_for_cold_pages();
  std::vector<Member> other_seats_of(GuestId guest) const;
  void note_damage(const std::string& file);

  const Parts parts_;
  const Handler handler_;
  DiskScrubber scrubber_{parts_.loop, [this] { return scrubs(); },
                         [this] { return parts_.log.syncs(); }, first_wait_of(parts_.host)};
  ColdKeeper cold_keeper_{parts_.loop, handler_for_cold_pages()};
  std::set<GuestId> suspects_;  // Whose snapshots are being scrubbed at full speed.
  std::map<std::pair<GuestId, HostId>, PageAsker> askers_;
  RealTime warned_of_damage_at_ = RealTime::min();
  uint64_t damage_found_ = 0;
  bool stopped_ = false;
  Lifetime lifetime_;
};

}  // namespace tercet::host
