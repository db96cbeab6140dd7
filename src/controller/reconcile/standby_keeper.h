// Applies the standby policy to every guest in turn, and gives up fourth replicas whose room is
// needed.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "controller/state/cluster_state.h"

namespace tercet::controller {

class StandbyKeeper {
 public:
  // Seeks hosts for new replicas in the cluster's fleet. Empty if there are none.
  using Search = std::function<std::vector<placement::Place>()>;
  // Whether that guest's fourth replica makes way. If this is empty, all do.
  using Yield = std::function<bool(const Guest&)>;

  enum class Room {
    kNone,
    kComing,  // A seat is being retired, which its gateway must agree to. Ask again.
    kMade,
  };

  StandbyKeeper(const cluster::Context& context, ClusterState& state, Health& health)
      : context_(context), state_(state), health_(health) {}

  void tick();
  // Builds a reserve beside the guest's learner, if there is room and few others are being built.
  void race(const Guest& guest);

  // For a guest that finds no room. If `search` succeeds in a fleet without fourth replicas, gives
  // up those that are in the way of what it found. `has` are the guest's present hosts.
  Room make_way(const placement::Footprint& has, const Search& search, const Yield& yields = {});
  // Whether `check` holds in a fleet without those replicas.
  bool holds_without(const Yield& yields, const std::function<bool()>& check);

 private:
  // False if that took no search.
  bool review(const Observation& seen, const Guest& guest);
  std::map<GuestId, placement::Footprint> with_fourths(const Yield& yields) const;
  void drop_reserve(const Guest& guest, std::string_view why);
  void drop(const Guest& guest, std::string_view why);

  const cluster::Context& context_;
  ClusterState& state_;
  Health& health_;
  std::set<GuestId> building_;
  std::map<GuestId, RealTime> retry_at_;
  std::set<GuestId> racing_;
  std::map<GuestId, RealTime> retry_race_at_;
  size_t races_sought_ = 0;  // Since the last tick.
  GuestId last_;             // The guests are gone through in turn, a few at each tick.
};

}  // namespace tercet::controller
