// The upkeep of a node's files of cold pages: it frees their unused slots, finds their rot, and has
// that mended from other nodes.
#pragma once

#include <set>

#include "host/cold/cold_shelf.h"
#include "host/cold/disk_scrubber.h"
#include "host/cold/tree_exchange.h"

namespace tercet::host {

class ColdKeeper {
 public:
  // With the hello that asks it for a guest's pages.
  struct Giver {
    std::unique_ptr<Link> link;
    Bytes hello;
  };

  struct Handler {
    std::function<std::vector<GuestId>()> list_guests;
    std::function<ColdShelf*(GuestId)> shelf_of;  // Null if it is gone.
    // Each `turn` should be another's. Empty if there is none.
    std::function<std::optional<Giver>(GuestId, size_t turn)> connect_to_giver;
    std::function<uint64_t()> count_log_syncs;
    std::function<void(GuestId)> on_damage;
    std::function<void(const Error&)> on_disk_failure;
  };

  ColdKeeper(Loop& loop, Handler handler) : loop_(loop), handler_(std::move(handler)) {}

  // Once a second.
  void do_housekeeping();
  void stop();

 private:
  struct Upkeep {
    std::shared_ptr<cold::PageFile> file;
    uint64_t damage_seen = 0;
    bool is_scrubbing_at_once = false;
    std::unique_ptr<Timer> next_scrub;
    size_t mends_tried = 0;  // Since it last had no damage.
    RealTime next_mend;
    cold::SharedVersion sound_pages;  // What the mends have fetched.
    std::unique_ptr<TreeFetch> mend;
    Lifetime lifetime;
  };

  void look_after(GuestId guest, Upkeep& upkeep);
  std::vector<DiskScrubber::Step> scrubs();
  void scrub(GuestId guest, uint32_t first_page, std::function<void(uint32_t, uint64_t)> done);
  void scrub_at_once(GuestId guest, Upkeep& upkeep, uint32_t first_page);
  void mend(GuestId guest, Upkeep& upkeep);

  Loop& loop_;
  const Handler handler_;
  std::map<GuestId, Upkeep> upkeeps_;  // Of those that have a file.
  // A round over these files takes so long that the others have their own.
  std::optional<DiskScrubber> scrubber_;
  bool is_stopped_ = false;
  Lifetime lifetime_;
};

}  // namespace tercet::host
