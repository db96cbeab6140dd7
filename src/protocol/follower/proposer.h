// When one seat would have each batch delivered. It says so in one of two ways: by a proposal for a
// batch that it has logged, or in advance, by an offer that covers whatever is sealed next.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "common/spec/spec.h"
#include "protocol/core/offer.h"
#include "protocol/core/tracer.h"
#include "protocol/follower/durable_log.h"

namespace tercet::protocol {

class Proposer {
 public:
  // Where the seat stands at one instant.
  struct Position {
    RealTime now;
    VirtualTime clock;   // The same instant, by the guest's clock.
    Index executed = 0;  // The last entry that its replica has finished.
  };

  Proposer(const Timing& timing, DurableLog& log, const Tracer& tracer)
      : timing_(timing), log_(log), tracer_(tracer) {}

  // Proposes for every batch from `first_undecided` on, and never before `last_decision`.
  void start(Index first_undecided, VirtualTime last_decision, const Position& position);
  // The session has ended. Proposals that are in the log stand.
  void stop();
  bool is_active() const { return active_; }

  void on_appended(const Position& position);

  // A proposal may be sent only once it is synced.
  bool has_synced_proposals() const;
  std::vector<Proposal> take_synced_proposals();
  // The first anchor that the seat now offers, if its offer is news. See Progress::offer.
  std::optional<VirtualTime> renew_offer();

 private:
  struct Unsent {
    Proposal proposal;
    Ticket ticket;
  };

  std::optional<Index> first_unfinished(const Position& position) const;
  void propose_for(Index batch, const Position& position);

  const Timing timing_;
  DurableLog& log_;
  const Tracer& tracer_;

  bool active_ = false;
  Index first_batch_ = 0;
  VirtualTime floor_;  // Proposals never decrease.
  std::deque<Unsent> unsent_;

  std::optional<Offer> offer_;
  Index offered_after_ = 0;
};

}  // namespace tercet::protocol
