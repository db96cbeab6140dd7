// One guest's file of cold pages on a host or an archiver, and the versions in it that are kept for
// others. It is used from the loop.
#pragma once

#include <map>
#include <vector>

#include "common/base/ids.h"
#include "common/base/time.h"
#include "guest/cold/page_file.h"
#include "host/cold/cold_budget.h"

namespace tercet::host {

struct ColdShelf {
  explicit ColdShelf(std::shared_ptr<cold::PageFile> pages) : file(std::move(pages)) {}

  // Another node may yet ask for its pages. `version` may be null.
  void keep_until(const cold::SharedVersion& version, RealTime until);
  // A seat that is a snapshot or two behind may need the old ones, to mend its own.
  void keep_for_other_seats(const cold::SharedVersion& version, RealTime now);
  // What is kept only for other seats expires as soon as the file is tight, and the rest once it is
  // out of room.
  void drop_expired(RealTime now);
  // No old version may be kept for a copy then. The copy goes on from a later one.
  bool is_out_of_room() const;
  // For a tight file. A collection is made due if any version has gone since the last call: the
  // scrubber, for one, may have held it during the collection that should have freed it.
  void make_room(RealTime now);

  // What has most in common with a version that is to be fetched.
  cold::SharedVersion base_for_fetch() const {
    return fetched ? fetched : stored ? stored : file->pin();
  }

  std::shared_ptr<cold::PageFile> file;
  cold::SharedVersion stored;   // The newest snapshot's. Null if that has no cold pages.
  cold::SharedVersion fetched;  // Whole or not, until it is stored or of no more use.
  ColdBudget budget;
  std::function<uint64_t()> free_on_disk = [] { return UINT64_MAX; };

 private:
  struct Kept {
    cold::SharedVersion version;
    RealTime until;
  };

  std::map<cold::PageRef, Kept> kept_;
  std::vector<Kept> kept_for_seats_;
  std::vector<std::weak_ptr<const cold::TreeVersion>> seen_;  // By make_room().
};

// Blocks. A new file's name is made durable.
Result<std::unique_ptr<File>> open_file_of_pages(Disk& disk, GuestId guest);

}  // namespace tercet::host
