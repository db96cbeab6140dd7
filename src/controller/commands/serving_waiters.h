// Callers who wait for a guest to serve: after a deployment, or after a move.
#pragma once

#include <list>
#include <optional>

#include "controller/commands/status_reporter.h"

namespace tercet::controller {

class ServingWaiters {
 public:
  ServingWaiters(const Loop& loop, const ClusterState& state, const StatusReporter& reporter)
      : loop_(loop), state_(state), reporter_(reporter) {}

  // Until it serves, or has halted, in `epoch` or later. If it is then still starting up, for at
  // most `start_up_patience` more.
  void add(GuestId guest, Epoch epoch, Done<GuestStatus> done, Duration start_up_patience = {});
  // Answers those whose wait is over.
  void poll();
  void fail_all(const Refusal& why);

 private:
  struct Waiter {
    GuestId guest;
    Epoch epoch;
    RealTime began;
    Done<GuestStatus> done;
    Duration start_up_patience;
    std::optional<RealTime> serving_since;
    std::optional<RealTime> settled_since;
    std::optional<RealTime> restored_at;  // When its hosts were last seen to need its origin.
  };

  std::optional<Outcome<GuestStatus>> outcome_for(Waiter& waiter) const;

  const Loop& loop_;
  const ClusterState& state_;
  const StatusReporter& reporter_;
  std::list<Waiter> waiters_;
};

}  // namespace tercet::controller
