// Spare room, counted in the machines and zones that could be lost with every guest served again.
// Admission, the status with its alerts, and `tercet plan` all go by this file.
//
// Ten machines of six hosts, with six slots each, have 360 slots. With 111 guests 27 are free, and
// any one host can be lost. But a machine takes 33 replicas and 3 free slots with it, so nine
// guests would stay paused.
//
// In a large cluster it is enough to count slots and budgets. A small one runs out of pairs of
// hosts first, so there each loss is also tried on paper.
#pragma once

#include "controller/placement/fleet.h"

namespace tercet::placement {

struct SpareRoom {
  // That could be lost one after another, the largest first.
  uint32_t machines = 0;
  uint32_t zones = 0;
  // That the loss of the wrong host, or of the wrong machine, would leave paused. Machines count
  // only in a cluster that has over three.
  uint32_t guests_without_spare = 0;
};

// Looks at every guest.
SpareRoom measure_spare_room(const Fleet& fleet);

// Whether `guest`, a new one or one that grows, would take room that replacements need with this
// footprint: another guest's last spare host, or room that the loss of one host, machine or zone
// would use. It leaves `fleet` as it was.
bool takes_spare_room(Fleet& fleet, GuestId guest, Footprint footprint);

// If so, the two functions above take milliseconds.
bool are_losses_tried_on_paper(const Fleet& fleet);

// In a small fleet, the host that one lost seat takes may be the last that would do for another.
// True if all seats on closed hosts could be replaced, but not once that one has gone to `to`.
bool would_strand_others(const Fleet& fleet, GuestId guest, Place from, Place to);

}  // namespace tercet::placement
