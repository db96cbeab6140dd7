#pragma once

#include "cluster/api/requests.h"
#include "platform/faults/faults.h"

namespace tercet::node {

// Makes `wanted` the node's only fault. Corruption is left to the host.
Result<> inject(net::Faults& faults, const api::FaultRequest& wanted);

}  // namespace tercet::node
