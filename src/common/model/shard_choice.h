// Which of a service's shards a request is for.
//
// Invariant: two requests in one scope of idempotency keys go to one shard. Otherwise a repeat
// would miss its key, and be carried out again. So the choice is a hash of that very scope.
#pragma once

#include <string>

#include "common/base/result.h"
#include "common/spec/spec.h"

namespace tercet {

// `called` is any shard of the service. A request that `names_that_shard` needs no headers, but may
// not have those of another. The error is for the caller.
Result<std::string> choose_shard(const GuestSpec& called, bool names_that_shard, ByteView headers);

// Whether both are shards of one service, and so divide the requests alike.
bool are_of_one_service(const GuestSpec& one, const GuestSpec& other);

// A deployment that fails stops the shards that it has started, so none may have answered anybody.
// A new shard has this as its caller_token_hash, which no token has, until its tenant sets or
// removes its token. Unlike kClosedToCallers, it keeps the tenant's other guests out too.
std::string token_hash_until_opened(const Shard& shard);
bool is_unopened_shard(const GuestSpec& spec);

// Whether one is a shard, and the other is a stranger that takes a name of its service.
bool clash_over_a_service(const GuestSpec& one, const GuestSpec& other);

// Some shard of that service, or the end. `guests` is an ordered map by name.
auto find_shard_of(const auto& guests, std::string_view service, const auto& spec_in) {
  const std::string prefix = std::string(service) + '.';
  auto guest = guests.lower_bound(prefix);
  for (; guest != guests.end() && guest->first.starts_with(prefix); ++guest) {
    const std::optional<Shard>& shard = spec_in(guest->second).shard.value;
    if (shard && shard->service == service) return guest;
  }
  return guests.end();
}

}  // namespace tercet
