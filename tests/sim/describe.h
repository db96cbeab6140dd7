// Events and frames as one line each, for a trace.
#pragma once

#include <string>

#include "model/assignment.h"
#include "model/record.h"

namespace tercet::sim {

std::string describe(const record::Event& event);
std::string describe(const Assignment& assignment);
std::string describe(const GuestReport& report);

}  // namespace tercet::sim
