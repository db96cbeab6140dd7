// Waiting that Ctrl-C cuts short, so that an instrument can take its guests and faults away again.
#pragma once

#include "common/base/clock.h"
#include "common/base/result.h"

namespace tercet::load {

// From now on SIGTERM and the first SIGINT only make wait_until() fail, and SIGUSR1 is noted.
void catch_signals();
bool asked_to_wind_up();

Result<> wait_until(RealTime time);

}  // namespace tercet::load
