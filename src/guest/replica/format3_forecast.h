// The forecast in a backup of format 3: see TimerWork. The last release restores such a backup with
// no review, and its hosts must make the same bytes as ours.
#pragma once

#include "guest/replica/engine.h"

namespace tercet::replica {

// Each of these leaves its engine of no further use.
struct Format3Forecast {
  // Runs on with no more input, to see what the guest's timers do next.
  static TimerWork::Forecast make(Engine& engine, Duration late_by = 0ns);
  // If so, another engine in the same state must complete it. That one runs as if it had been
  // restored long after, which shows the calls that hold the time.
  static bool is_incomplete(const TimerWork::Forecast& forecast);
  static void complete(TimerWork::Forecast& forecast, Engine& engine);
};

}  // namespace tercet::replica
