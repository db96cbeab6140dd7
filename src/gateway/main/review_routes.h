// What a gateway answers when the leader passes on `tercet calls`.

#pragma once

#include "gateway/core/gateway.h"
#include "gateway/main/tenant_reports.h"
#include "node/core/router.h"

namespace tercet::gateway {

void list_held_calls(const Gateway& gateway, TenantReports& reports, GuestId guest,
                     const node::Exchange& exchange);
void decide_held_call(Gateway& gateway, TenantReports& reports, GuestId guest,
                      const node::Exchange& exchange);

}  // namespace tercet::gateway
