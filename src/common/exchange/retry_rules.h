// What Tercet knows of how HTTP clients and proxies retry. Replicas use both rules, so a change to
// either needs a new format. docs/idempotency.md lists them for tenants.
#pragma once

#include "common/exchange/exchange.h"

namespace tercet {

// Whether a header of this lowercase name may differ between two tries of one request, and does not
// say who is calling. A name that is missing here costs a retry a 422. A name too many could give
// one caller another's reply, so no pattern may cover a header of identity, as "x-forwarded-"
// would.
bool may_change_on_retry(ByteView name);

// Whether a guest's reply frees its request's idempotency key, so that a retry reaches the guest.
//
// It must have `Cache-Control: no-store`, and also say that the request was not applied: by 401,
// 408, 425 or 429, or by Retry-After with 503 or another 4xx. no-store alone is not enough, because
// payment APIs put it on every reply, among them the 200 or the 500 that follows a charge.
bool says_nothing_was_done(const Response& reply);

}  // namespace tercet
