// As Finishing, by the rules of format 5, which guess whether a timeout is for work.
#pragma once

#include <string>

#include "guest/lifecycle/supervisor.h"

namespace tercet::replica {

// Requires: `supervisor.is_finishing()`.
struct Format5Finishing {
  const Supervisor& supervisor;
  bool has_open_requests;     // Or other work that must not be cut off.
  bool awaits_calls;          // Some are open that it waits for until the limit.
  const std::string& vetoed;  // Why the upgrade cannot be tried at all, if so.
  bool drains;  // It waits for a partner or a time, and may go on doing so beside the new program.

  // When the old program has had all its time.
  VirtualTime end() const;
  // When it must next be judged, if the program's own next step is at `next`.
  VirtualTime next_step(VirtualTime next) const;
  bool is_over() const;
  // Whether all that is left to know is if the program has unmarked work.
  bool must_ask_about_work() const;
  // Once it is over: why the upgrade is refused. Empty if it goes ahead.
  std::string refusal() const;
};

}  // namespace tercet::replica
