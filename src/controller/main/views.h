// The controller's picture of the cluster, as the management API shows them.
#pragma once

#include <string>
#include <vector>

#include "cluster/api/rebuild.h"
#include "cluster/api/status.h"
#include "cluster/api/usage.h"
#include "controller/main/answer_pacer.h"
#include "controller/state/requests.h"

namespace tercet::controller {

api::HostView view(const HostStatus& host);
api::GatewayView view(const GatewayStatus& gateway);
api::ArchiverView view(const ArchiverStatus& archiver);
api::ControllerView view(const ControllerStatus& controller);
api::GuestView view(const GuestStatus& guest);
// `usual` is the timing that a tenant's new guests get.
api::ClusterView view(const Status& status, const Timing& usual = {});

std::vector<api::ScrapeTarget> scrape_targets(
    const Status& status, const std::function<std::string(const std::string& node)>& token_for);

// Every guest is scraped through the leader, whose URL is `admin`.
std::vector<api::GuestScrapeTarget> scrape_targets(const api::TenantView& own,
                                                   const std::string& admin);

// One host can pause a guest, or make it slow to start. So a tenant is told of no pause, and its
// guest is "starting" for as long as its deployment is `unanswered`.
api::TenantGuestView tenant_view(const GuestStatus& guest, const OpenDeployments& unanswered);
api::TenantView tenant_view(const Status& status, const std::string& tenant,
                            const OpenDeployments& unanswered);

std::vector<api::QuotaLineView> view(const std::vector<QuotaUse>& uses);
api::RebuildView view(const RebuildReport& report);

}  // namespace tercet::controller
