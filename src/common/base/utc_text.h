// A moment as users read it and give it to `--until`, rounded down to a second.
#pragma once

#include <fmt/chrono.h>

#include <string>

#include "common/base/time.h"

namespace tercet {

inline std::string utc_text(WallTime time) {
  const std::time_t seconds = time.time_since_epoch() / 1s;
  return fmt::format("{:%Y-%m-%dT%H:%M:%SZ}", fmt::gmtime(seconds));
}

}  // namespace tercet
