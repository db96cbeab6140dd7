// Whether this machine is fast enough for guests with the default clock.
#pragma once

#include "common/base/result.h"

namespace tercet::host {

// Runs a small guest for a few milliseconds. The error says how slow it was.
Result<> check_speed();

}  // namespace tercet::host
