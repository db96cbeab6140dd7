// Who may have the last pages of a store. StoreReserve keeps room by an estimate. This decides
// what happens once that has proved too low, or the store is full.
//
// - A result waits while its booking might not fit. Say that 60 receipts of 200 kB come for 8 MiB
//   of room. Forty are booked, and the rest wait until keys are deleted or the quota is raised.
// - A full store may have to make a call before it can delete. So ordinary commits leave a few
//   pages, on which one call at a time may leave. An origin that has taken a call gets no such
//   call, until some booking has added nothing. So a full store does not go on charging.
//
// All of this follows from the guest's own acts and its files, and is free of charge.
#pragma once

#include <vector>

#include "common/base/fields.h"
#include "guest/files/transaction.h"

namespace tercet::files {

// It hears only of the calls that a StoreReserve awaits. Times are the guest's uptime.
class LastRoom {
 public:
  // Requires: no call is open.
  bool allows_call(FileSystem& files, ByteView origin) const;
  // `wakes_at` is when the program will run again if it is given nothing.
  bool has_room_for_result(FileSystem& files, size_t size, uint64_t wakes_at) const;
  // That the next commit must not take.
  size_t pages_to_leave(const NodeTable& nodes, bool is_booking) const;
  // Whether it may be the booking of a handler that has slept, and so may use the StoreReserve.
  bool expects_booking(uint64_t now) const { return uncommitted_ > 0 && now <= expected_until_; }

  void on_call(uint64_t call, ByteView origin);
  void on_result(uint64_t call, uint16_t status, size_t size, uint64_t now);
  // Of one that has written something.
  void on_commit(Transaction::Growth growth, bool is_booking);

  bool operator==(const LastRoom&) const = default;
  TERCET_FIELDS(last_call_, last_origin_, spent_origins_, unbooked_, last_result_, largest_booking_,
                uncommitted_, expected_until_)

 private:
  // A result of a page or more, which no commit has followed. Its handler may be asleep.
  struct Unbooked {
    uint64_t pages = 0;
    uint64_t until = 0;

    bool operator==(const Unbooked&) const = default;
    TERCET_FIELDS(pages, until)
  };
  enum class LastResult : uint8_t { kBooked, kFailure, kSuccess };

  size_t pages_to_book(const NodeTable& nodes, size_t result_size) const;
  bool may_be_booking(bool is_booking) const;
  void spend_last_origin();

  uint64_t last_call_ = 0;  // Zero once it has its result.
  uint64_t last_origin_ = 0;
  std::vector<uint64_t> spent_origins_;  // Hashes, the oldest first.
  std::vector<Unbooked> unbooked_;       // The oldest first.
  LastResult last_result_ = LastResult::kBooked;
  uint64_t largest_booking_ = 0;  // In pages.
  uint64_t uncommitted_ = 0;      // Recent results, less the commits that have followed them.
  uint64_t expected_until_ = 0;
};

}  // namespace tercet::files
