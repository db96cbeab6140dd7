// How one gateway tells another which callers' token it accepted a request by: see Arrival::token.
#pragma once

#include <algorithm>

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

// Whether a request with this mark may call the guest. The gateway that read the request may have
// had older settings: it may be cut off from etcd, or etcd may not yet know that an upgrade ended.
inline bool accepts_token(const GuestSpec& spec, uint64_t mark) {
  return spec.caller_token_hash.empty() || mark == kSiblingToken || mark == kNewerToken ||
         std::ranges::count(caller_token_hashes(spec), mark, mark_of_token) > 0;
}
// Only the guest's own gateway knows when an upgrade takes over. So the token that it would bring
// is let through to there.
inline std::vector<std::string> present_and_coming_token_hashes(const GuestSpec& spec) {
  std::vector<std::string> hashes = caller_token_hashes(spec);
  if (spec.upgrade) [[unlikely]] {
    std::ranges::move(
        caller_token_hashes({.caller_token_hash = spec.upgrade->to.caller_token_hash}),
        std::back_inserter(hashes));
  }
  return hashes;
}
constexpr ByteView kTokenHasChanged =
    "the guest's callers' token has changed, and this gateway has yet to hear of it";

}  // namespace tercet
