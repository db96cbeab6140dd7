#pragma once

#include "common/base/result.h"
#include "common/spec/spec.h"

namespace tercet::controller {

// Whether a guest may be given these settings. Nodes check a part of this again when they read
// them.
Result<> check_spec(const GuestSpec& spec);
// Refuses settings that a spec of this format would silently lose.
Result<> check_fits_format(const GuestSpec& spec, Format format);

}  // namespace tercet::controller
