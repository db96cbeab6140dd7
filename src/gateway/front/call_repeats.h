// The rules for sending a guest's call more than once. All are pure functions.
#pragma once

#include "common/exchange/exchange.h"
#include "common/spec/spec.h"
#include "gateway/front/allowed_origins.h"

namespace tercet::front {

// Whether the guest has set Idempotency-Key itself.
bool has_own_key(const Request& call);

// Whether a second sending can do no harm: the method is idempotent, the guest gave the call its
// own Idempotency-Key, or the tenant has declared that the origin honours keys. `call` is as the
// guest made it, at `made`. No key counts if the declarations have changed since then.
bool may_send_again(const GuestSpec& spec, const AllowedOrigins& origins, const Request& call,
                    VirtualTime made = kNever);

// For how long after its first sending a call may be sent again, whatever held it up meanwhile.
// Zero if never. A partner forgets keys, and a late PUT can undo what others have written since.
Duration repeat_window(const GuestSpec& spec, const AllowedOrigins& origins, const Request& call,
                       VirtualTime made);
// The same for a call to another guest.
Duration repeat_window(const Request& call, const GuestSpec& sibling);

// Adds the call's key to `headers`, wherever the guest has not put its own. Every sending of a call
// has the same.
void add_call_keys(const AllowedOrigins& origins, const Call& call, Bytes& headers);

// A failing answer to a repeat may be true of that sending alone. A bank says 409 or 422 while it
// works on the first sending, and then charges the card.
enum class RepeatVerdict {
  kOutcome,
  kAskAgain,  // A later sending may be told the outcome.
  kUnknown,
};
RepeatVerdict judge_repeat(ByteView method, const Response& answer);

// How long Retry-After asks for, in seconds or by a date. Zero if it is absent or malformed.
Duration retry_after(ByteView headers, WallTime now);

}  // namespace tercet::front
