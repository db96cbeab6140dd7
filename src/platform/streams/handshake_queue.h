// Whose TLS handshake is computed next, of those who knock at one port.
//
// A handshake costs as much as a hundred requests, and a client that times out comes back for
// another. Served in order, such a crowd would each be served just after it had given up, and would
// never thin. So handshakes that have begun are finished first, and then the newest is begun.
//
// A storm would always have the newest. So the source that has fewest waiting goes first, and the
// one that has most is turned away.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>
#include <tuple>

#include "platform/loop/event_loop.h"
#include "platform/loop/hold.h"
#include "platform/streams/source.h"

namespace tercet::net {

class HandshakeQueue : public std::enable_shared_from_this<HandshakeQueue> {
 public:
  static constexpr size_t kMaxRunning = 4;
  static constexpr size_t kMaxWaiting = 4096;

  struct Step {
    std::weak_ptr<void> owner;  // Once it has gone, nothing more is called.
    Task work;                  // Off the loop.
    Task done;
    Task turn_away;  // In place of both, if too many have come since.
  };

  explicit HandshakeQueue(EventLoop& loop, Hold hold = nullptr)
      : loop_(loop), hold_(std::move(hold)) {}

  void begin(Step step, ClientSource source = ClientSource::kUnknown);
  // A connection has one step at a time, which bounds these.
  void resume(Step step);
  // For the flight that a step has made.
  void hold(RealTime arrived, Task write) { hold_ ? hold_(arrived, std::move(write)) : write(); }

 private:
  struct Line {
    std::deque<Step> steps;
    int64_t newest = 0;  // Of `arrivals_`.
  };
  using Rank = std::tuple<size_t, int64_t, ClientSource>;

  static Rank rank_of(ClientSource source, const Line& line) {
    return {line.steps.size(), -line.newest, source};
  }
  Step take(Rank rank, bool newest);
  void run_next();

  EventLoop& loop_;
  const Hold hold_;
  std::deque<Step> begun_;
  std::map<ClientSource, Line> lines_;
  std::set<Rank> ranks_;  // Of those.
  size_t waiting_ = 0;
  int64_t arrivals_ = 0;
  size_t running_ = 0;
};

}  // namespace tercet::net
