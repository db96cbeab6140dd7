// From the body of a request to deploy, which may be hostile, to what the controller is asked.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "controller/requests.h"

namespace tercet::node {

struct Applicant {
  std::optional<std::string> tenant;      // Empty for the operator.
  std::vector<std::string> tenant_calls;  // The origins that tenants' guests may be allowed.
};

// Loads the module to check it, so call it off the loop.
controller::Outcome<controller::Deployment> admit(ByteView body, const Applicant& applicant);

}  // namespace tercet::node
