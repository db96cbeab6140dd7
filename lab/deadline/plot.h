// A curve as a picture: slips against the deadline, and beside it, leak against latency.
#pragma once

#include <string>

#include "lab/deadline/curve.h"

namespace tercet::deadline {

std::string plot_svg(const Curve& curve);

}  // namespace tercet::deadline
