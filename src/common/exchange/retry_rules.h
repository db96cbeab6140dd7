// What Tercet knows of how HTTP clients and proxies retry. Replicas use these rules, so a change to
// one needs a new format. docs/idempotency.md lists them for tenants.
#pragma once

#include "common/exchange/exchange.h"

namespace tercet {

// Whether a header of this lowercase name may differ between two tries of one request, and does not
// say who is calling. A name that is missing here costs a retry a 422. A name too many could give
// one caller another's reply, so no pattern may cover a header of identity, as "x-forwarded-"
// would.
bool may_change_on_retry(ByteView name);

// Whether the key is a UUID of version 4 or 7, whose random bits no stranger can guess. It may
// follow a label that has no digits, such as "evt_".
bool is_random_key(ByteView key);

// Whether a header of that name, which is in lower case, has the value "true".
bool has_true_header(ByteView headers, ByteView wanted);

// No framework adds it, and gateways take it off the results of calls. So it is the guest's own
// word.
constexpr ByteView kNothingDoneHeader = "tercet-nothing-done";

// Whether a reply frees its request's idempotency key, so that a retry reaches the guest: it is a
// 4xx or 5xx with `Tercet-Nothing-Done: true`.
bool says_nothing_was_done(const Response& reply);

}  // namespace tercet
