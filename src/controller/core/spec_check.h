#pragma once

#include "common/base/result.h"
#include "common/model/spec.h"

namespace tercet::controller {

// Whether gateways and hosts can work with these settings. They rely on this, and check no more.
Result<> check_spec(const GuestSpec& spec);
Result<> check_timing(const Timing& timing);

}  // namespace tercet::controller
