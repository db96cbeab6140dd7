// Whose TLS handshake is computed next, of those who knock at one port.
//
// A handshake costs as much as a hundred requests, and a client that times out comes back for
// another. Served in order, such a crowd would each be served just after it had given up, and would
// never thin. So handshakes that have begun are finished first, and then the newest is begun.
#pragma once

#include <deque>
#include <memory>

#include "platform/loop/event_loop.h"
#include "platform/loop/hold.h"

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

  void begin(Step step);
  // A connection has one step at a time, which bounds these.
  void resume(Step step);
  // For the flight that a step has made.
  void hold(RealTime arrived, Task write) { hold_ ? hold_(arrived, std::move(write)) : write(); }

 private:
  void run_next();

  EventLoop& loop_;
  const Hold hold_;
  std::deque<Step> begun_;
  std::deque<Step> waiting_;
  size_t running_ = 0;
};

}  // namespace tercet::net
