// A ticket lets its holder send one guest the FileOrders of one FilePurpose, through any gateway,
// for a short while.
//
// Only the leader knows tenants' tokens, and a file's bytes must not pass through it. So it checks
// the token, and has the guest's gateway give a ticket. That is signed with the gateways' log key:
// a host knows its guests' seeds, and must not be able to make one.
#pragma once

#include <string>

#include "common/base/bytes.h"
#include "common/base/ids.h"
#include "common/base/time.h"
#include "common/exchange/file_purpose.h"

namespace tercet::front {

constexpr Duration kFileTicketLife = 60s;

Bytes file_ticket_key(ByteView log_key, GuestId guest);
std::string make_file_ticket(ByteView key, WallTime now, const FilePurpose& purpose);
bool is_file_ticket(ByteView ticket, ByteView key, WallTime now);
// Requires: is_file_ticket(). `order` is encoded.
bool ticket_allows(ByteView ticket, ByteView order);

}  // namespace tercet::front
