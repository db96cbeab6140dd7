// The one way in to the core thread, for the requests of this gateway's own clients and for those
// that other gateways pass on.
//
// Taking a request is quick, but it brings the core several times as much work later: sealing,
// replication, votes and the reply. If the core took all that came, a flood would queue in those
// stages, and every guest would wait behind it. So requests get at most half of each period of
// 8 ms, and none of it while the core has had no break for 32 ms. If that happens again and again,
// their part shrinks.
//
// What finds no time waits here, in a line for each guest. The lines are served in turn, and each
// gets 250 requests a second however far behind the core is. LoadShedder refuses what waits too
// long. A guest's requests keep their order.
//
// A flood that other gateways pass on can keep the core behind even if none of it is taken, since
// it must be read and refused. That time is part of the flood's share. So the other lines also get
// one request between them for every 16 by which the busiest guest asks for more than they do.
#pragma once

#include <deque>
#include <map>
#include <memory>

#include "common/base/codec.h"
#include "gateway/load/load_shedder.h"
#include "gateway/requests/answer.h"

namespace tercet::gateway {

class Intake {
 public:
  // For all guests. Each may have as much as is still free, so one takes half at most.
  static constexpr size_t kMostBytes = 128 << 20;

  struct Core {
    std::function<Duration(RealTime now)> busy_for;  // See net::Poller::pressed_for().
    std::function<void(GuestId)> count_shed;
  };

  Intake(Loop& loop, Core core);

  // Calls `take(input, respond)`, at once or in the request's turn, or else refuses the request.
  template <class Take>
  void offer(GuestId guest, Withdrawal::Name name, const ClientInput& input, Respond respond,
             Take take) {
    const RealTime now = loop_.now();
    if (!has_time_for(guest, now)) [[unlikely]]
      return enqueue(guest, {name, encode(input), now, std::move(respond), std::move(take)});
    shedder_.choose(guest, {}, now);
    take(input, std::move(respond));
    charge(now);
  }
  void withdraw(const Withdrawal& withdrawal);
  Duration longest_wait() const;

 private:
  struct Waiter {
    Withdrawal::Name name;
    Bytes input;  // Encoded.
    RealTime since;
    Respond respond;
    std::function<void(const ClientInput&, Respond)> take;

    size_t memory() const { return sizeof(Waiter) + input.size(); }
  };
  struct Line {
    std::deque<Waiter> waiters;
    size_t bytes = 0;
  };

  bool has_time_for(GuestId guest, RealTime now);
  void charge(RealTime since);
  void begin_period(RealTime now);
  void enqueue(GuestId guest, Waiter waiter);
  void serve_lines();
  // Returns the time since the last call.
  Duration fade_demands(RealTime now);
  void serve_assured(RealTime now);
  void serve_first(GuestId guest, Line& line);
  void push(Line& line, Waiter waiter);
  Waiter pop(Line& line);

  Loop& loop_;
  const Core core_;
  LoadShedder shedder_;
  std::map<GuestId, Line> lines_;  // None is empty between callbacks.
  size_t bytes_ = 0;
  std::map<GuestId, double> demands_;  // Requests that have lately joined each line. They fade.
  const std::unique_ptr<Timer> timer_;
  RealTime served_at_;
  GuestId served_last_;

  // Of the core's time.
  Duration budget_;  // For a period in which it is not behind.
  Duration spent_{};
  RealTime period_ends_;
  Duration busy_for_{};  // As that period began.
  bool is_behind_ = false;
  RealTime behind_at_ = RealTime::min();
};

}  // namespace tercet::gateway
