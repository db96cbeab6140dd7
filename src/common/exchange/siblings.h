// A guest calls another of its tenant's, its *sibling*, at http://NAME.tercet/PATH.
#pragma once

#include <algorithm>
#include <optional>
#include <string>

#include "common/base/format_rules.h"
#include "common/base/hash.h"
#include "common/exchange/exchange.h"
#include "common/exchange/key_stamp.h"

namespace tercet {

// Names the calling guest. A gateway takes it off every other request.
constexpr ByteView kCallerHeader = "tercet-caller";

// Each attempt of a webhook is a call of its own. If an earlier one may have arrived, replicas add
// this header for their gateway. Its value is a Stamp that is no later than that attempt.
constexpr ByteView kFirstSentHeader = "tercet-first-sent";

namespace format_rules {
// A callee refuses a repeat whose key it may have forgotten, and a webhook says that it is one.
constexpr Rule refuses_late_repeats{Format::kSixth};
}  // namespace format_rules

// How old a call may be, by its caller's calendar, for its callee to be sure of still having its
// key. Each of the two calendars may be a second off.
constexpr Duration surely_remembered_for(Duration key_lifetime) {
  return key_lifetime - std::min<Duration>(2s, key_lifetime / 4);
}

// No gateway passes an older sending on, as one that has thawed would. By then the caller may have
// been told that nothing was done.
constexpr Duration kLongestWayToASibling = 2s;

// The NAME, in lower case, if that is such a URL or origin.
std::optional<std::string> sibling_in(ByteView url);

// The sibling gets the call's key as a UUIDv7, since only those work at any rate. The caller's
// replicas put the time into it, so that every gateway sends the same.
Digest stamped(Digest key, Stamp stamp);
std::string as_uuid7(const Digest& stamped_key);

// Whether it is a sibling's GET or HEAD, to which the caller gave no key of its own.
bool is_a_siblings_read(const Request& request);

}  // namespace tercet
