// What a gateway answers when the leader passes on `tercet calls`.

#pragma once

#include "gateway/core/gateway.h"
#include "node/core/router.h"

namespace tercet::gateway {

void list_held_calls(const Gateway& gateway, GuestId guest, const node::Exchange& exchange);
void decide_held_call(Gateway& gateway, GuestId guest, const node::Exchange& exchange);

}  // namespace tercet::gateway
