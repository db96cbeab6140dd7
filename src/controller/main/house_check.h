// The operator's rules for a guest that a tenant starts. A guest from the archive brings its own
// settings, which may have been granted once and withdrawn since.
#pragma once

#include "controller/main/admission.h"

namespace tercet::controller {

// A HouseCheck.
Outcome<> check_house_rules(const HouseRules& rules, GuestSpec& spec, const GuestSpec* replaced);

}  // namespace tercet::controller
