// Gives a gateway that is new, or back, its share of the guests, a few at a time.
//
// A guest can feel that it is moved. So who moves, and when, follows only from which gateways came
// and how many guests each has. No rate, lag or seat counts: a host's speed could sway those.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "controller/core/ledger.h"

namespace tercet::controller {

class Shares {
 public:
  struct Move {
    GuestId guest;
    GatewayId to;
  };

  Shares(Loop& loop, const Ledger& ledger) : loop_(loop), ledger_(ledger) {}

  // Whenever a gateway begins or ceases to take guests, or is another process.
  void set_gateway(const GatewayId& id, bool takes_guests);
  // A move whose time has come. Call it often.
  std::optional<Move> take_due();

 private:
  struct Arrival {
    RealTime steady_at;
    // When it came:
    size_t its_guests = 0;
    size_t all_guests = 0;
  };
  struct Plan {
    GatewayId to;
    RealTime at;
  };

  void make_plans();
  void recall_guests_of(const GatewayId& id);
  void fill(const GatewayId& id);
  void plan(GuestId guest, const GatewayId& to);
  bool still_helps(const Guest& guest, const GatewayId& to) const;
  size_t share() const { return ledger_.guests().size() / gateways_.size(); }

  Loop& loop_;
  const Ledger& ledger_;
  std::set<GatewayId> gateways_;  // That take guests.
  std::map<GatewayId, Arrival> arrivals_;
  std::map<GuestId, Plan> plans_;
  RealTime next_turn_;
};

}  // namespace tercet::controller
