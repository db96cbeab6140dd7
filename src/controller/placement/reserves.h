// Where the very large guests have their second standbys: see policy/standby_policy.h.
//
// A reserve lives on room that nothing else wants. So it is not in the Fleet, and no search sees
// it. Instead it is given up when it comes to be in the way, before that change is written. It
// obeys the rule of choice.h, and those of tenant_rules.h never yield for it.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "controller/placement/fleet.h"

namespace tercet::placement {

class Reserves {
 public:
  // It must have every guest that has a reserve.
  explicit Reserves(const Fleet& fleet) : fleet_(fleet) {}

  // Records a fact, and checks nothing.
  void put(GuestId guest, std::optional<Place> place);
  std::vector<GuestId> on(Place place) const;

  // Whether that host has room for the guest's reserve, within the rule.
  bool fits(GuestId guest, Place place) const;
  bool keeps_tenants_apart(GuestId guest, Place place) const;
  // A guest whose reserve no longer fits, now that `changed` has changed. Its own comes first.
  std::optional<GuestId> find_displaced_by(GuestId changed) const;

 private:
  // Those with any replica there.
  std::vector<GuestId> others_on(Place place, GuestId guest) const;
  std::vector<Place> places_of(GuestId guest) const;
  bool touches_another_host(const std::string& tenant, GuestId guest, Place place) const;

  const Fleet& fleet_;
  std::map<GuestId, Place> places_;
  std::multimap<Place, GuestId> guests_;
};

}  // namespace tercet::placement
