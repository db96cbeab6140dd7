// Keeps each guest on a live gateway, and the gateways about equally busy.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "controller/core/ledger.h"
#include "controller/core/roster.h"
#include "controller/core/shares.h"

namespace tercet::controller {

class GatewayKeeper {
 public:
  GatewayKeeper(const cluster::Context& context, Ledger& ledger, Roster& roster);

  const std::map<GatewayId, cluster::GatewayRecord>& gateways() const { return gateways_; }
  // Also when only its liveness has changed. An empty record for a gateway that has none.
  void set_gateway(const GatewayId& id, std::optional<cluster::GatewayRecord> record);
  bool takes_guests(const GatewayId& id) const;
  // The process that the guest was given to is gone.
  bool is_orphan(const Guest& guest) const;

  std::optional<GatewayId> choose(const std::vector<Member>& seats,
                                  const std::optional<GatewayId>& except = {}) const;
  // `assignment` in its next epoch, on that gateway.
  Assignment handed_to(const GatewayId& gateway, Assignment assignment) const;

  // Lets the guest's gateway finish what is in flight first.
  void move(const Guest& guest, const GatewayId& to);
  void take_quiesced(const Guest& guest);
  // Acts on the guest's latest report.
  void review(const Guest& guest);
  void tick();

 private:
  struct Move {
    GatewayId to;
    Epoch from;
    RealTime deadline;
  };

  std::vector<GatewayId> takers() const;
  std::optional<GatewayId> choose_among(std::vector<GatewayId> gateways,
                                        const std::vector<Member>& seats) const;
  void place_orphans();
  void hand_over(const Guest& guest, const std::optional<GatewayId>& to, std::string_view why);
  bool is_cut_off(const Guest& guest) const;
  void balance();

  const cluster::Context& context_;
  Ledger& ledger_;
  Roster& roster_;
  std::map<GatewayId, cluster::GatewayRecord> gateways_;
  RealTime place_orphans_at_;
  Shares shares_;
  std::map<GuestId, Move> moves_;
  RealTime next_balance_;
  int uneven_rounds_ = 0;
};

}  // namespace tercet::controller
