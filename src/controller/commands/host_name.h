// The rules for a guest's own host name.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "common/base/result.h"

namespace tercet::controller {

// A DNS name in lower case, of two labels or more, that cannot be taken for an IP address.
Result<> check_host_name(std::string_view name);

// A tenant has TENANT.DOMAIN and the names below it, for each of the operator's `domains`. If it
// could take any name that is free, it could take the load balancer's, and all its callers' tokens.
Result<> check_tenant_has(std::string_view name, std::string_view tenant,
                          const std::vector<std::string>& domains);

}  // namespace tercet::controller
