// Tells the callers of a guest apart, for the sake of idempotency keys.
//
// A repeat is answered without the guest, and so without the guest's own authentication. If Ann and
// Bob both send "order-1", Bob must not get Ann's reply. No list could name every header by which a
// guest knows its callers, so all are compared but those that may change on a retry
// (retry_rules.h).
#pragma once

#include "common/base/result.h"
#include "common/exchange/exchange.h"
#include "common/spec/spec.h"

namespace tercet {

// `headers` are those that the guest will see. `checked_token` is the SHA-256 of the callers' token
// that a gateway has taken out of them, or empty. The result's views are into `storage`.
CallerIdentity identify_caller(const GuestSpec& spec, ByteView headers, ByteView checked_token,
                               Bytes& storage);

// A hash of the request's signatures, which a repeat must have too: they may be all that tells Ann
// from a stranger who has guessed her key. Empty if there are none, or if the key is random, or
// the Webhook-Id, which identify_caller() compares. A retry may then be signed afresh.
Bytes signatures_of(const GuestSpec& spec, ByteView key, ByteView headers);

// A hash of the headers that `names` lists: see KeyHeaders::scope. Requests that have none of them
// share one scope.
Bytes scope_of_keys(const std::vector<std::string>& names, ByteView headers);

// The lists that are in force.
KeyHeaders key_headers_of(const GuestSpec& spec);
// Refuses settings under which a retry could land in another scope than its first try, and so be
// carried out twice. `former_scope` is that of the guest before an upgrade.
Result<> check_key_headers(const GuestSpec& spec,
                           const std::vector<std::string>& former_scope = {});

}  // namespace tercet
