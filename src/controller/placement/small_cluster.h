// A small cluster runs out of pairs of hosts before it runs out of slots, and taking the emptiest
// hosts wastes pairs: the last ones form no triangles, and leave no host that could step in for a
// lost one. So it is filled after a blueprint, and each choice looks one failure ahead.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "controller/placement/fleet.h"
#include "controller/placement/lot.h"
#include "controller/placement/steiner.h"
#include "controller/placement/tenant_rules.h"

namespace tercet::placement {

class SmallCluster {
 public:
  static constexpr size_t kMaxHosts = 63;

  // `fleet` has at most kMaxHosts members, and must not change while this lives.
  explicit SmallCluster(const Fleet& fleet);

  // The triples of the blueprint that lie within `places` and have no pair in use.
  std::vector<Triple> free_triples_of_blueprint(const std::vector<Place>& places) const;
  // The one that leaves the fewest guests without a spare host; among those, one that leaves some
  // host empty, since that is a spare for everybody; among those, the one that best keeps tenants
  // apart; and then the emptiest, after the lot.
  std::optional<Triple> safest(const std::vector<Triple>& triples, const TenantCost& cost,
                               const TieBreaker& lot) const;
  bool is_in_blueprint(const std::vector<Place>& seats) const;

 private:
  using Set = uint64_t;  // One bit for each member.

  template <class Places>
  Set set_of(const Places& places) const;
  Set reach_of(const std::vector<Place>& places) const;
  std::vector<Triple> blueprint() const;

  const Fleet& fleet_;
  std::vector<Place> members_;  // By id, so that every controller has the same blueprint.
  std::vector<Set> bits_;       // By place.
  std::vector<Set> partners_;   // By place.
};

}  // namespace tercet::placement
