// The controller's picture of the cluster, as the management API shows them.
#pragma once

#include <string>
#include <vector>

#include "cluster/api/status.h"
#include "controller/core/requests.h"

namespace tercet::node {

api::HostStatus view(const controller::HostStatus& host);
api::GatewayStatus view(const controller::GatewayStatus& gateway);
api::ControllerStatus view(const controller::ControllerStatus& controller);
api::GuestStatus view(const controller::GuestStatus& guest);
api::Status view(const controller::Status& status);

std::vector<api::ScrapeTarget> scrape_targets(const controller::Status& status);

api::TenantGuestStatus tenant_view(const controller::GuestStatus& guest);
api::TenantStatus tenant_view(const controller::Status& status, const std::string& tenant);

}  // namespace tercet::node
