// The room that is kept in a guest's store for booking the results of calls that have left.
//
// The problem: 10,000 charges are open, and a timer fills the store. Or their receipts are larger
// than the room that is left. Either way cards are charged, and no record says so.
//
// Invariant: while calls that may write are open, the room is at least what their bookings are
// expected to take, plus half of a fixed margin of 4 MiB. Only a program that owes may go below
// that: see guest/lifecycle/unrest.h. So
// - any other commit, and a write to a file that does not directly follow a result, fails if it
//   would leave less,
// - a call is refused if the room is too little for one more booking, and
// - requests wait a little before either happens, so that load alone fails none of them.
//
// A booking is expected to take a page, and twice the mean size of the first commits after recent
// results. If that is too little, the booking waits, so a wrong estimate costs only time.
//
// All of this follows from the guest's own acts and its files, and is free of charge.
#pragma once

#include <vector>

#include "common/base/fields.h"
#include "common/base/format_rules.h"
#include "common/model/data_fill.h"
#include "guest/files/file_system.h"

namespace tercet::files {

size_t margin_of(const NodeTable& nodes);  // In blocks.
// False for a guest that has no store.
bool lacks_room(FileSystem& files, size_t blocks);
// Whether it lacks room for the margin.
bool is_store_full(FileSystem& files);
DataFill measure_fill(FileSystem& files);

// Whether a call with this method may have an outcome to book.
constexpr bool needs_reserve(ByteView method) { return method != "GET" && method != "HEAD"; }
// By this header a call says that its booking takes no room, so it leaves a full store too.
constexpr ByteView kNeedsNoRoomHeader = "tercet-needs-no-room";

// Part of a process's state, so a crash's replay sees it change as the first run did.
class StoreReserve {
 public:
  bool allows_call(FileSystem& files) const;
  bool holds_requests(FileSystem& files) const;
  // What is reserved while any call is open.
  size_t blocks(const NodeTable& nodes) const;
  // What NodeTable::keep_free() must be given after any change to this object.
  size_t blocks_to_keep_free(const NodeTable& nodes) const;

  // Of a call that may write, by a program that can commit.
  void on_call(FileSystem& files, uint64_t call);
  bool awaits(uint64_t call) const;
  // Both require awaits(call). The second is for a call that has only carried another's result.
  void on_result_delivered(uint64_t call);
  void release(uint64_t call);
  void on_result_read(Format format) {
    is_booking_ = !open_calls_.empty() || format_rules::manages_last_room(format);
  }
  bool is_booking() const { return is_booking_; }
  void on_other_work() { is_booking_ = false; }
  // Comes before the on_commit() that books a carried result.
  void on_carried_booking();
  // `bytes` is the size of its writes.
  void on_commit(size_t bytes);

  bool operator==(const StoreReserve&) const = default;
  TERCET_FIELDS(open_calls_, results_, mean_booking_, awaits_sample_, is_booking_)

 private:
  size_t blocks_for(size_t bookings) const;
  uint64_t results_in_mean() const;
  void add_empty_sample();

  std::vector<uint64_t> open_calls_;  // In ascending order.
  uint64_t results_ = 0;
  uint64_t mean_booking_ = 0;   // In 1,024ths of a byte.
  bool awaits_sample_ = false;  // Nothing has been committed since the last result.
  bool is_booking_ = false;
};

}  // namespace tercet::files
