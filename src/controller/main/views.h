// The controller's picture of the cluster, as the management API shows them.
#pragma once

#include <string>
#include <vector>

#include "cluster/api/status.h"
#include "controller/core/requests.h"

namespace tercet::controller {

api::HostView view(const HostStatus& host);
api::GatewayView view(const GatewayStatus& gateway);
api::ControllerView view(const ControllerStatus& controller);
api::GuestView view(const GuestStatus& guest);
api::ClusterView view(const Status& status);

std::vector<api::ScrapeTarget> scrape_targets(const Status& status);

api::TenantGuestView tenant_view(const GuestStatus& guest);
api::TenantView tenant_view(const Status& status, const std::string& tenant);

}  // namespace tercet::controller
