// The moves between gateways that no failure forces. One rule stands at all times: a gateway that
// gets far from its share, for whatever reason, is brought to it, and is kept there until it has
// settled. A guest that belongs on a chosen or a dedicated gateway goes there. A starved gateway
// has no share, and gives up one guest a second for as long as it misses ticks. Nothing is moved in
// a storm.
//
// A guest can feel that it is moved, and other tenants' loads have a say in that. So each guest
// rests after a move, which bounds what they can tell it, and load alone moves only heavy guests.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "controller/policy/gateway_forecast.h"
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
  // It has lost a guest whose hosts it could not reach. It is sent no more until it changes or is
  // mended, since each of them could pause for as long as it takes to find that out.
  void on_gateway_cut_off(const GatewayId& id);
  void on_gateway_mended(const GatewayId& id);
  // The move whose time has come, if any. Call it often.
  std::optional<Move> poll(const Observation& seen, const std::vector<Move>& under_way);

 private:
  // The time for which a gateway is being brought to its share.
  class Correction {
   public:
    void review(RealTime now, bool is_far_off);
    bool is_under_way(RealTime now) const { return from_ <= now && now < until_; }
    void prolong(RealTime now);

   private:
    RealTime from_;
    RealTime until_;
  };
  struct Gateway {
    RealTime came_at;
    bool is_cut_off = false;
    Correction filling;
    Correction shedding;
  };
  struct Survey;

  std::optional<Move> choose_move(const Observation& seen, const std::vector<Move>& under_way);
  std::optional<GatewayId> find_home(const Survey& survey, const Guest& guest) const;
  std::optional<Move> rescue(const Survey& survey, const GatewayId& from);
  std::optional<Move> shed(const Survey& survey, const GatewayId& from);
  std::optional<Move> fill(const Survey& survey, const GatewayId& to);
  std::optional<Move> draw(const Survey& survey, const GatewayId& from, const GatewayId& to,
                           const std::function<bool(const Guest&)>& helps);
  bool may_move(const Observation& seen, const Guest& guest, const GatewayId& to) const;

  const Random random_;
  std::map<GatewayId, Gateway> gateways_;  // Those that take guests.
  std::map<GuestId, RealTime> resting_;    // When each was moved.
  RealTime next_look_at_;
  RealTime next_rescue_at_;
  std::optional<RealTime> rates_known_at_;
};

}  // namespace tercet::controller
