// When each of the guests' calls may begin.
//
// Calls take the core thread's time and the gateway's descriptors, which all guests share. Six
// guests that retry 256 calls each at a closed port would take all of the first. Calls that a
// partner never answers would take all of the second.
//
// So a guest may begin kUsualRate calls a second whatever its neighbours do, and more only while
// the loop has time to spare. And it may have under way at most twice the places that are still
// free, not counting a quarter that is in reserve. Of that, it may have a 64th of what is left. So
// hundreds of guests can be stuck, and leave room for the next. Other calls wait, each guest's in
// their order, and the guests take turns. Beyond its share, a guest may borrow places that the
// gateway's clients are not using.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>

#include "common/base/ids.h"
#include "common/base/token_bucket.h"
#include "common/runtime/lifetime.h"
#include "gateway/calls/call_record.h"
#include "platform/http/call_timer.h"

namespace tercet::front {

class CallTurns {
 public:
  static constexpr uint32_t kUsualRate = 200;
  static constexpr uint32_t kUsualBurst = 16;

  struct Request {
    Task begin;    // Followed by end(), later.
    Task give_up;  // In its place, once `timeout` has passed.
    Duration timeout{};
  };

  // At most `places` are under way. `has_time` says whether the loop has any to spare. Timeouts
  // run on `clock`, if there is one.
  CallTurns(Loop& loop, size_t places, std::function<bool()> has_time,
            RunningClock* clock = nullptr);

  struct Lender {
    std::function<bool()> borrow;
    Task give_back;
  };
  void set_lender(Lender lender) { lender_ = std::move(lender); }

  // True if a call may begin at once. Otherwise it must await().
  bool take(GuestId guest);
  void await(GuestId guest, Request request);
  size_t waiting(GuestId guest) const {
    const auto line = lines_.find(guest);
    return line == lines_.end() ? 0 : line->second.waiting.size();
  }
  void end(GuestId guest);
  // For a call that brings a result. It keeps its place while its guest's ResponseRoom is full, so
  // the places bound the memory of all guests' results. `record` may be null.
  void end_with_result(GuestId guest, gateway::CallRecord* record);

 private:
  struct Waiting {
    Request request;
    std::unique_ptr<http::CallTimer> deadline;
  };
  struct Line {
    TokenBucket usual{Duration(1s) / kUsualRate, kUsualBurst};
    size_t under_way = 0;
    size_t borrowed = 0;         // Beside those.
    std::list<Waiting> waiting;  // A replica bounds them.
  };

  bool take_turn(Line& line);
  void serve();

  Loop& loop_;
  RunningClock* const clock_;
  const size_t reserve_;
  size_t free_places_;
  const std::function<bool()> has_time_;
  Lender lender_;
  std::map<GuestId, Line> lines_;
  std::list<GuestId> queue_;  // Each guest whose line has any that wait, in turn.
  RealTime tidied_at_;
  const std::unique_ptr<Timer> timer_;
  Lifetime lifetime_;
};

}  // namespace tercet::front
