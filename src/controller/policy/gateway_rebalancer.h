// The moves that no failure forces, which bring gateways towards their share: one that is new or
// back is filled up, and one that is too busy sheds guests. A dedicated gateway has no share: when
// it comes, it takes its tenant's guests from the shared ones.
//
// A guest can feel that it is moved. So whom a gateway is filled up with, and when, follows only
// from which gateways came and how many guests each has. No rate, lag or seat counts there: a
// host's speed could sway those.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "controller/policy/observation.h"

namespace tercet::controller {

class GatewayRebalancer {
 public:
  struct Move {
    GuestId guest;
    GatewayId to;

    bool operator==(const Move&) const = default;
  };
  using Random = std::function<uint64_t()>;

  explicit GatewayRebalancer(Random random) : random_(std::move(random)) {}

  // Whenever a gateway begins or ceases to take guests, or is another process.
  void on_gateway_changed(const Observation& seen, const GatewayId& id);
  // The moves whose time has come. Call it often.
  std::vector<Move> poll(const Observation& seen, size_t moves_under_way);

 private:
  struct Arrival {
    RealTime settled_at;
    // When it came:
    size_t its_guests = 0;
    size_t all_guests = 0;
  };
  // A guest that stops just after it was counted would leave the gateway short for good.
  struct Filling {
    RealTime review_at;
    RealTime settled_at;
    std::vector<GuestId> counted;  // Towards its share: those that it had, and those drawn for it.
    int refills = 0;
  };
  struct Plan {
    GatewayId to;
    RealTime at;
  };

  void welcome_next_arrival(const Observation& seen);
  void review_next_filling(const Observation& seen);
  void fill(const Observation& seen, const GatewayId& id, size_t most);
  void plan(const Observation& seen, GuestId guest, const GatewayId& to);
  std::optional<Move> take_due_plan(const Observation& seen);
  std::vector<Move> shed_load(const Observation& seen, size_t most);

  const Random random_;
  std::map<GatewayId, Arrival> arrivals_;
  std::map<GatewayId, Filling> fillings_;
  std::map<GuestId, Plan> plans_;
  RealTime last_planned_for_;
  RealTime next_round_at_;
  int uneven_rounds_ = 0;
};

}  // namespace tercet::controller
