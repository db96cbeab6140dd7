// Waiting that Ctrl-C cuts short, so that an instrument can take its guests and faults away again.
#pragma once

#include "base/result.h"
#include "base/time.h"

namespace tercet::load {

inline RealTime now() { return std::chrono::steady_clock::now(); }

// From now on SIGTERM and the first SIGINT only make wait_until() fail, and SIGUSR1 is noted.
void catch_signals();
bool asked_to_wind_up();

Result<> wait_until(RealTime time);

}  // namespace tercet::load
