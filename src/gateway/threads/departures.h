// What a client thread is to write, each at its own instant.
#pragma once

#include <memory>
#include <vector>

#include "common/runtime/loop.h"
#include "gateway/threads/secret_draws.h"
#include "platform/net/hold.h"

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

  // Those of one instant that are added together are a run, and leave in that order. Runs that are
  // due take turns, so that a quiet guest's reply does not wait for hundreds of another's.
  void add(RealTime when, Task write);
  // For what no schedule covers, such as a refusal. It then does not show how busy we are.
  void add_unscheduled(RealTime arrived, Task write, Duration spread = kSpread);
  net::Hold hold(Duration spread = kSpread);

 private:
  struct Departure {
    RealTime when;
    size_t rank;  // In its run.
    Task write;
  };

  void write_due();

  Loop& loop_;
  SecretDraws draws_;
  // Heaps.
  std::vector<Departure> waiting_;
  std::vector<Departure> due_;
  RealTime last_added_;
  size_t rank_ = 0;
  const std::unique_ptr<Timer> timer_;
};

}  // namespace tercet::gateway
