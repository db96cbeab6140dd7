// What a client thread is to write, each at its own instant.
#pragma once

#include <memory>
#include <vector>

#include "common/runtime/loop.h"
#include "gateway/threads/secret_draws.h"
#include "platform/loop/hold.h"

namespace tercet::gateway {

// It holds one thing for each request, so the server's limits bound it.
class Departures {
 public:
  // The time from a request's arrival in which a gateway that keeps up has made its own answer: a
  // doze, the reading, and the way to the core thread and back.
  static constexpr Duration kAllowance = 10ms;
  // Far wider than a reply's place, since a client may ask for thousands of these a second.
  static constexpr Duration kSpread = 20ms;
  // Every new connection pays half of this one. Handshakes cost too much to come by the thousand.
  static constexpr Duration kFlightSpread = 4ms;

  explicit Departures(Loop& loop);

  // Those of one instant leave in the order of their adding.
  void add(RealTime when, Task write);
  // For what no schedule covers, such as a refusal. It then does not show how busy we are.
  void add_unscheduled(RealTime arrived, Task write, Duration spread = kSpread);
  net::Hold hold(Duration spread = kSpread);

 private:
  struct Departure {
    RealTime when;
    uint64_t number;
    Task write;

    bool operator>(const Departure& other) const {
      return std::pair(when, number) > std::pair(other.when, other.number);
    }
  };

  void write_due();

  Loop& loop_;
  SecretDraws draws_;
  std::vector<Departure> heap_;
  uint64_t added_ = 0;
  const std::unique_ptr<Timer> timer_;
};

}  // namespace tercet::gateway
