// A guest as placement sees it.
#pragma once

#include "controller/placement/choice.h"
#include "controller/policy/guest.h"

namespace tercet::controller {

placement::Start start_of(const GuestSpec& spec, bool keys_went_to_disk = false);
placement::Demand growth_of(const GuestSpec& spec, bool keys_went_to_disk);
// Numbers its hosts in `fleet`, if they are new to it.
placement::Footprint footprint_of(const Guest& guest, placement::Fleet& fleet);

// In a cluster of three zones, no input is saved in one zone alone.
//
// Seats share a zone while another is away, and whenever there are four. Such mates count as one
// towards a quorum. With two mates among three seats the third is in every quorum, so it sets the
// guest's pace until a seat has moved. A cluster of two zones would pay that for ever, and does
// not.

// For Assignment::is_in_one_zone.
bool needs_a_second_zone(const placement::Fleet& fleet, const Assignment& assignment);
// What `assignment`, which the guest has or is about to have, needs as its next_zone_mates.
std::vector<HostId> choose_zone_mates(const placement::Fleet& fleet, const Guest& guest,
                                      const Assignment& assignment);

// See placement::Replacement::outside_zone_of.
std::optional<placement::Place> find_only_zone(const placement::Fleet& fleet, const Guest& guest,
                                               const HostId& leaver);

// Whether the other seats that vote could save without this one, and only in two zones.
bool keeps_two_zones_without(const placement::Fleet& fleet, const Guest& guest, const HostId& seat);

}  // namespace tercet::controller
