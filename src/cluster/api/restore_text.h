// How a restore says which guest and which moment it has brought back.
#pragma once

#include <absl/time/time.h>

#include <optional>
#include <string>

#include "common/base/time.h"

namespace tercet::api {

inline std::string describe_origin(const std::string& name, std::optional<WallTime> started,
                                   std::optional<WallTime> as_of) {
  const auto in_utc = [](WallTime time) {
    return absl::FormatTime("%Y-%m-%dT%H:%M:%SZ",
                            absl::FromUnixNanos(time.time_since_epoch() / 1ns),
                            absl::UTCTimeZone());
  };
  std::string text = name;
  if (started) text += ", last started at " + in_utc(*started);
  return text + (as_of ? ", as it was at " + in_utc(*as_of) : ", as it last was");
}

}  // namespace tercet::api
