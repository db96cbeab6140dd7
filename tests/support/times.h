#pragma once

#include <ostream>

#include "common/base/time.h"

namespace tercet {

constexpr VirtualTime at(Duration time) { return VirtualTime(time); }

inline void PrintTo(VirtualTime time, std::ostream* out) {
  *out << to_milliseconds(time.time_since_epoch()) << " ms";
}

}  // namespace tercet
