// When a client thread reads its sockets, and when it hands what it has read to the core thread.
//
// The kernel dates each request, and none is needed before its tick. So a thread that has had
// requests lately dozes, and reads them all in one pass just after each tick. The moment is drawn
// in secret: a client that pipelines can tell when its socket was read, and must learn little.
#pragma once

#include <memory>
#include <optional>

#include "gateway/threads/core_channel.h"
#include "gateway/threads/route_cache.h"
#include "gateway/threads/secret_draws.h"

namespace tercet::gateway {

class RequestBatcher {
 public:
  RequestBatcher(Loop& loop, RouteCache& routes, CoreChannel& channel, Duration hop_allowance,
                 Task wake_core);

  // `unready_at` is when its socket was last seen to be empty.
  void add(RequestParcel::Item item, const ClientInput& input, RealTime unready_at);
  void note_shed(GuestId guest);
  void withdraw(Withdrawal withdrawal);

 private:
  void note_activity(RealTime arrived);
  void plan_pass(RealTime after, size_t expected);
  void on_timer();
  void date_merged_requests();
  void give(RealTime read_until);
  void pass_on(RealTime arrived);

  Loop& loop_;
  RouteCache& routes_;
  CoreChannel& channel_;
  const Duration hop_allowance_;
  const Task wake_core_;
  SecretDraws draws_;
  RequestParcel parcel_;
  size_t taken_ = 0;  // Since the last pass.

  const std::unique_ptr<Timer> timer_;
  std::optional<RealTime> tick_;  // That of the next pass. Empty while the thread is idle.
  RealTime pass_at_;
  std::optional<RealTime> pass_ends_by_;  // Once it has begun.
  RealTime read_until_;
  RealTime last_busy_tick_;

  // Another gateway's guest has its own ticks, and its requests a fixed time to get there.
  RealTime last_passed_on_ = RealTime::min();
  bool passes_on_soon_ = false;
};

}  // namespace tercet::gateway
