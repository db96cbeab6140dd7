#pragma once

#include "common/base/result.h"
#include "common/spec/spec.h"

namespace tercet::controller {

// Whether a guest may be given these settings. Nodes check a part of this again when they read
// them.
Result<> check_spec(const GuestSpec& spec);

}  // namespace tercet::controller
