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

// Which address is tried when, whatever an attempt is. Once one succeeds, destroy this.
class StaggeredAttempts {
 public:
  // Destroying one gives it up.
  class Attempt {
   public:
    virtual ~Attempt() = default;
  };
  // Null if the attempt has failed at once.
  using Begin = std::function<std::unique_ptr<Attempt>(const Endpoint&)>;

  // `on_all_failed` is called from the loop, and may destroy this.
  StaggeredAttempts(Loop& loop, const std::vector<Endpoint>& endpoints, Begin begin,
                    Task on_all_failed);

  // Destroys the attempt.
  void note_failure(const Attempt& attempt);

 private:
  void begin_next();

  Loop& loop_;
  const Begin begin_;
  Task on_all_failed_;
  std::list<Endpoint> untried_;
  std::list<std::unique_ptr<Attempt>> attempts_;
  std::unique_ptr<Timer> timer_;
};

class AddressRace {
 public:
  // One of them is called, once, and not from the constructor. Either may destroy the race.
  struct Handler {
    std::function<void(Descriptor socket, const Endpoint& winner)> on_connected;
    std::function<void(int last_error)> on_failure;
  };

  AddressRace(EventLoop& loop, const std::vector<Endpoint>& endpoints, Party party,
              Handler handler);

 private:
  class Dialling;

  std::unique_ptr<StaggeredAttempts::Attempt> begin(const Endpoint& endpoint);
  void conclude(const Dialling& attempt, Descriptor socket, int error);

  EventLoop& loop_;
  const Party party_;
  Handler handler_;
  int last_error_ = 0;
  std::optional<StaggeredAttempts> attempts_;
};

}  // namespace tercet::net
