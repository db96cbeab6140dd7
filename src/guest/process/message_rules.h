// What a guest may put in an HTTP message. Its bytes go out on connections that others share, so
// nothing that it writes may end a line early or change how the message is framed.
//
// These verdicts are replicated state, so they share no code with src/platform/http, which may
// change.
#pragma once

#include <cstdint>

#include "common/base/format.h"
#include "common/exchange/exchange.h"

namespace tercet::guest {

// The numbers are those of sdk/tercet.h.
enum class MessageVerdict : int32_t {
  kAccepted = 0,
  kUnknownRequest = -1,
  kBadStatus = -2,
  kBadHeaders = -3,
  kTooLarge = -4,
  kBadCall = -5,
  kTooManyCalls = -6,
  kNoEvent = -7,
  kNoRoom = -8,
  kInTransaction = -9,
  kStopping = -10,
};

// In any case of letters.
bool same_name(ByteView left, ByteView right);
// False for the name of a header that only Tercet may give a reply.
bool may_be_in_reply(ByteView name);

// These three require a URL that check_call() accepts.
inline ByteView origin_of(ByteView url) {
  return url.substr(0, url.find_first_of("/?", url.find("//") + 2));
}
// What lies between the scheme and the path.
ByteView authority_of(ByteView url);
// Whether that is a host, and perhaps a port. A test holds this to the gateway's parse_origin().
bool has_sound_origin(ByteView url);

// With `may_be_replayed` it may have Idempotent-Replayed, which its gateway takes out. A guest
// that passes on a call's result finds that header there only after a change of gateway.
MessageVerdict check_reply(uint32_t status, ByteView headers, ByteView body,
                           bool may_be_replayed = false, size_t body_limit = kMaxBody);
MessageVerdict check_call(const Call& call, size_t body_limit = kMaxBody);
// Whether it is accepted, and a gateway would take its origin too.
bool can_be_sent(const Call& call);

}  // namespace tercet::guest
