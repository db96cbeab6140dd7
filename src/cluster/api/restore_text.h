// How a restore says which guest and which moment it has brought back.
#pragma once

#include <optional>
#include <string>

#include "common/base/utc_text.h"

namespace tercet::api {

inline std::string describe_origin(const std::string& name, std::optional<WallTime> started,
                                   std::optional<WallTime> as_of) {
  std::string text = name;
  if (started) text += ", last started at " + utc_text(*started);
  return text + (as_of ? ", as it was at " + utc_text(*as_of) : ", as it last was");
}

}  // namespace tercet::api
