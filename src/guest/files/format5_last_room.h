// Who may have the last pages of a store, in format 5. StoreReserve keeps room by an estimate. This
// decides what happens once that has proved too low, or the store is full.
//
// A result waits while its booking might not fit. Say that 60 receipts of 200 kB come for 8 MiB
// of room. Forty are booked, and the rest wait until keys are deleted or the quota is raised.
//
// A handler may make a call that only reads, between a result and its booking. That call *carries*
// the result: the StoreReserve awaits it too, and the result's room stays taken meanwhile. Its own
// result may be the receipt, and so waits for room too, but never for another carrier's.
//
// All of this follows from the guest's own acts and its files, and is free of charge.
#pragma once

#include <optional>
#include <vector>

#include "common/base/fields.h"
#include "guest/files/file_system.h"

namespace tercet::files {

// It hears only of the calls that a StoreReserve awaits. Times are the guest's uptime.
class LastRoom {
 public:
  // `reserved` is StoreReserve::blocks(). `wakes_at` is when the program will run again if it is
  // given nothing. `queued` results have been let in, and await an old program's turn.
  bool has_room_for_result(FileSystem& files, uint64_t call, size_t size, size_t reserved,
                           uint64_t wakes_at, size_t queued) const;
  // Whether it may be the booking of a handler that has slept, and so may use the StoreReserve.
  bool expects_booking(uint64_t now) const;
  // Whether the last result is unbooked, and a call that only reads may carry it.
  bool may_be_carried() const;
  // Whether the last result is a carrier's, and no commit or call has followed it.
  bool holds_carried_result() const { return in_hand_ && in_hand_->links > 0; }
  bool has_carriers() const { return !carriers_.empty(); }
  bool is_carrier(uint64_t call) const;

  void on_result(uint64_t call, size_t size, uint64_t now);
  // The last result's handler has made a call that the StoreReserve awaits.
  void on_further_call(uint64_t call, bool only_reads);
  // The next commit is a stored timer's, and so no booking.
  void set_in_timer(bool is_in_timer) { is_in_timer_ = is_in_timer; }
  void on_waking() {
    in_hand_.reset();
    new_carriers_ = 0;
  }
  // For a program that will not get their results.
  void drop_carriers() {
    carriers_.clear();
    new_carriers_ = 0;
  }
  // Of one that has written something. It may have freed more pages than it took.
  void on_commit(int64_t pages_taken, bool is_booking);

  bool operator==(const LastRoom&) const = default;
  TERCET_FIELDS(unbooked_, carriers_, in_hand_, awaits_commit_, is_in_timer_, largest_booking_,
                uncommitted_, new_carriers_)

 private:
  // A result of a page or more, which no commit has followed. Its handler may be asleep.
  struct Unbooked {
    uint64_t pages = 0;
    uint64_t until = 0;

    bool operator==(const Unbooked&) const = default;
    TERCET_FIELDS(pages, until)
  };
  struct Carrier {
    uint64_t call = 0;
    uint64_t pages = 0;  // As in Unbooked, or zero.
    uint8_t links = 0;   // How many calls have carried that result.

    bool operator==(const Carrier&) const = default;
    TERCET_FIELDS(call, pages, links)
  };
  // The results of one second, less the commits and calls that have followed them.
  struct Uncommitted {
    uint64_t results = 0;
    uint64_t until = 0;

    bool operator==(const Uncommitted&) const = default;
    TERCET_FIELDS(results, until)
  };

  void take_one_uncommitted(bool is_last);
  size_t pages_to_book(const NodeTable& nodes, size_t result_size, size_t reserved) const;

  std::vector<Unbooked> unbooked_;  // The oldest first.
  std::vector<Carrier> carriers_;   // In the order of their calls.
  std::optional<Carrier> in_hand_;  // The last result, until a commit or a call follows it.
  bool is_in_timer_ = false;
  bool awaits_commit_ = false;            // None has followed the last result.
  uint64_t largest_booking_ = 0;          // In pages.
  std::vector<Uncommitted> uncommitted_;  // The oldest first.
  uint8_t new_carriers_ = 0;  // Made since the last waking. The first has the result's pages.
};

}  // namespace tercet::files
