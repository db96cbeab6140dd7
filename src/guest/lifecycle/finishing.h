// The first step of an upgrade, in which the old program serves on but is given no request that
// came after the order, until it is at rest. This is a view of one moment of it, which says whether
// it is over, and how it has ended.
#pragma once

#include <string>

#include "guest/lifecycle/supervisor.h"

namespace tercet::replica {

class Finishing {
 public:
  // `vetoed` says why the upgrade cannot be tried at all, if so. `has_earlier_input` says that some
  // from before the order is still queued. Requires: `supervisor.is_finishing()`.
  Finishing(const Supervisor& supervisor, const std::string& vetoed, bool has_earlier_input);

  // When the old program has had all its time.
  VirtualTime end() const;
  // When it must next be judged, if the program's own next step is at `next`.
  VirtualTime next_step(VirtualTime next) const;
  bool is_over() const;
  // Once it is over: why the upgrade is refused. Empty if it goes ahead.
  std::string refusal() const;

 private:
  bool needs_no_rest() const;
  bool is_late() const;
  bool may_go_on_at_the_limit() const;
  bool would_drop_a_charge() const;
  std::string explain_unrest() const;

  const Supervisor& supervisor_;
  const guest::Process& process_;
  const Supervisor::Order& order_;
  const std::string& vetoed_;
  Unrest unrest_;  // Less what the program or its tenant has said does not matter.
};

}  // namespace tercet::replica
