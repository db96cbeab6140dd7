// A guest as placement sees it.
#pragma once

#include "controller/placement/choice.h"
#include "controller/policy/guest.h"

namespace tercet::controller {

placement::Start start_of(const GuestSpec& spec);
// Numbers its hosts in `fleet`, if they are new to it.
placement::Footprint footprint_of(const Guest& guest, placement::Fleet& fleet);

}  // namespace tercet::controller
