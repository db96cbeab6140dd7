// What a tenant may read of its guest, which the leader relays. Nothing here may tell of a host:
// see docs/guest-interface.md.
#pragma once

#include "gateway/core/gateway.h"
#include "gateway/main/tenant_reports.h"
#include "node/core/router.h"

namespace tercet::gateway {

// All that is kept, or with ?after=CURSOR what follows that entry.
void send_guest_log(const Gateway& gateway, TenantReports& reports, const GuestSpec& spec,
                    const node::Exchange& exchange);

// Its usage, in Prometheus's format.
void send_guest_metrics(const Gateway& gateway, const GuestSpec& spec,
                        const node::Exchange& exchange);

}  // namespace tercet::gateway
