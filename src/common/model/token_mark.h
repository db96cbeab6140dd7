// How one gateway tells another which callers' token it accepted a request by: see Arrival::token.
#pragma once

#include <optional>

#include "common/base/hash.h"
#include "common/spec/spec.h"

namespace tercet {

// For Arrival::token, from the hash that a spec has.
inline uint64_t mark_of_token(ByteView hex_hash) { return checksum(hex_hash) | 1; }
// Marks are odd, so these are no token's.
constexpr uint64_t kNoToken = 2;       // The guest needed none.
constexpr uint64_t kNewerToken = 4;    // A gateway with newer settings than ours took the request.
constexpr uint64_t kSiblingToken = 6;  // Its tenant, or a guest of that one, needs none.
inline bool is_mark_of_a_token(uint64_t mark) { return mark % 2 == 1; }

// Of the first of caller_token_hashes() for which `holds`. Every request asks, so nothing is
// copied.
std::optional<uint64_t> find_mark(const GuestSpec& spec, const auto& holds) {
  for (ByteView rest = spec.caller_token_hash; !rest.empty(); take_prefix(rest, 1)) {
    const ByteView hash = take_prefix(rest, rest.find(','));
    if (holds(hash)) return mark_of_token(hash);
  }
  return std::nullopt;
}

// Whether a request with this mark may call the guest. The gateway that read the request may have
// had older settings: it may be cut off from etcd, or etcd may not yet know that an upgrade ended.
inline bool accepts_token(const GuestSpec& spec, uint64_t mark) {
  return spec.caller_token_hash.empty() || mark == kSiblingToken || mark == kNewerToken ||
         find_mark(spec, [mark](ByteView hash) { return mark_of_token(hash) == mark; });
}
constexpr ByteView kTokenHasChanged =
    "the guest's callers' token has changed, and this gateway has yet to hear of it";

}  // namespace tercet
