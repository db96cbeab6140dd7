// The results of calls that a guest has taken since the point to which it may be taken back.
//
// The problem: a server reads a bad request, takes the result of another request's call, and then
// crashes. Nothing has left, so the bad request can be undone. But the undoing also makes the
// server forget that result, which no gateway will bring again. So it is kept here, and is
// delivered once more.
#pragma once

#include <vector>

#include "common/base/check.h"
#include "guest/process/guest_event.h"

namespace tercet::replica {

class TakenResults {
 public:
  bool has_room() const { return taken_bytes_ < kMaxBytes; }
  void keep(const guest::GuestEvent& result) {
    TERCET_CHECK(has_room());
    taken_bytes_ += result.input.size();
    // A slice would keep its whole batch alive.
    taken_.push_back({result.id, SharedBytes(Bytes(result.input.view()))});
  }
  // The guest will not be taken back to before those that were kept.
  void confirm() {
    taken_.clear();
    taken_bytes_ = 0;
  }
  // It has been taken back, and so they are due again, in their order.
  void undo() {
    due_.insert(due_.end(), taken_.rbegin(), taken_.rend());
    confirm();
  }

  bool empty() const { return taken_.empty() && due_.empty(); }
  bool has_due() const { return !due_.empty(); }
  guest::GuestEvent take_due() {
    guest::GuestEvent result = std::move(due_.back());
    due_.pop_back();
    return result;
  }

  TERCET_FIELDS(taken_, taken_bytes_, due_)

 private:
  static constexpr size_t kMaxBytes = 8 << 20;

  std::vector<guest::GuestEvent> taken_;
  uint64_t taken_bytes_ = 0;
  std::vector<guest::GuestEvent> due_;  // The next is last.
};

}  // namespace tercet::replica
