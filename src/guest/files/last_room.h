// Who may have the last pages of a store. StoreReserve keeps room by an estimate. This decides
// what happens once that has proved too low, or the store is full.
//
// A result waits while its booking might not fit. Say that 60 receipts of 200 kB come for 8 MiB
// of room. Forty are booked, and the rest wait until keys are deleted or the quota is raised.
//
// All of this follows from the guest's own acts and its files, and is free of charge.
#pragma once

#include <vector>

#include "common/base/fields.h"
#include "guest/files/file_system.h"

namespace tercet::files {

// It hears only of the calls that a StoreReserve awaits. Times are the guest's uptime.
class LastRoom {
 public:
  // `reserved` is StoreReserve::blocks(). `wakes_at` is when the program will run again if it is
  // given nothing. `queued` results have been let in, and await an old program's turn.
  bool has_room_for_result(FileSystem& files, size_t size, size_t reserved, uint64_t wakes_at,
                           size_t queued) const;
  // Whether it may be the booking of a handler that has slept, and so may use the StoreReserve.
  bool expects_booking(uint64_t now) const { return uncommitted_ > 0 && now <= expected_until_; }

  void on_result(size_t size, uint64_t now);
  // Of one that has written something. It may have freed more pages than it took.
  void on_commit(int64_t pages_taken, bool is_booking);

  bool operator==(const LastRoom&) const = default;
  TERCET_FIELDS(unbooked_, awaits_commit_, largest_booking_, uncommitted_, expected_until_)

 private:
  // A result of a page or more, which no commit has followed. Its handler may be asleep.
  struct Unbooked {
    uint64_t pages = 0;
    uint64_t until = 0;

    bool operator==(const Unbooked&) const = default;
    TERCET_FIELDS(pages, until)
  };

  size_t pages_to_book(const NodeTable& nodes, size_t result_size, size_t reserved) const;

  std::vector<Unbooked> unbooked_;  // The oldest first.
  bool awaits_commit_ = false;      // None has followed the last result.
  uint64_t largest_booking_ = 0;    // In pages.
  uint64_t uncommitted_ = 0;        // Recent results, less the commits that have followed them.
  uint64_t expected_until_ = 0;
};

}  // namespace tercet::files
