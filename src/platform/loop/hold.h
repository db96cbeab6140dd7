// How a server keeps the time of its own answers from showing how busy it is.
#pragma once

#include <functional>

#include "common/runtime/loop.h"

namespace tercet::net {

// Calls `write`, on the loop, when the answer to something that arrived at that time is to leave.
using Hold = std::function<void(RealTime arrived, Task write)>;

}  // namespace tercet::net
