// Events and frames as one line each, for a trace.
#pragma once

#include <string>
#include <vector>

#include "common/model/assignment.h"
#include "common/model/trace.h"

namespace tercet::sim {

std::string describe(const trace::Event& event);
std::string describe(const Assignment& assignment);
std::string describe(const GuestReport& report);
// Each message of a frame between a gateway and a host.
std::vector<std::string> describe_frame(ByteView frame, bool from_gateway);

}  // namespace tercet::sim
