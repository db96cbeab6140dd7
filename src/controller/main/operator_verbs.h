// The verbs that move guests and nodes about, and those of tenants' quotas.
#pragma once

#include "controller/main/management_api.h"

namespace tercet::controller {

void serve_operator_verbs(ManagementApi& api);

}  // namespace tercet::controller
