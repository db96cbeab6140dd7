// Connects to whichever of a name's addresses answers first (RFC 8305), so that a silent one costs
// a tenth of a second, and not a request's whole timeout.
#pragma once

#include <functional>
#include <list>

#include "platform/loop/event_loop.h"
#include "platform/loop/poller.h"
#include "platform/loop/resolver.h"
#include "platform/os/descriptor.h"

namespace tercet::net {

class AddressRace {
 public:
  // One of them is called, once, and not from the constructor. Either may destroy the race.
  struct Handler {
    std::function<void(Descriptor socket, const Endpoint& winner)> on_connected;
    std::function<void(int last_error)> on_failure;
  };

  AddressRace(EventLoop& loop, const std::vector<Endpoint>& endpoints, Party party,
              Handler handler);
  ~AddressRace();

 private:
  class Attempt;

  void begin_next();
  void conclude(const Attempt& attempt, Descriptor socket, int error);

  EventLoop& loop_;
  const Party party_;
  Handler handler_;
  std::list<Endpoint> untried_;
  std::list<Attempt> attempts_;
  int last_error_ = 0;
  std::unique_ptr<Timer> timer_;
};

}  // namespace tercet::net
