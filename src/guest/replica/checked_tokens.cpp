#include "guest/replica/checked_tokens.h"

#include <algorithm>

#include "common/model/checked_key.h"
#include "common/model/known_token.h"
#include "guest/replica/exported_core.h"

namespace tercet::replica {
namespace {

// A reply that is older than dozens of tokens is among the oldest. A look at all of them would
// hold up the host's other guests.
constexpr size_t kRepliesToLookAt = 1 << 14;
constexpr uint64_t kCostOfALook = 100;
// These are never dropped, so they must have room for all that the controller knows.
constexpr size_t kNewest = kMaxCheckedTokens / 2;
static_assert(kNewest >= 2 * KnownToken::kMost);

}  // namespace

uint64_t CheckedTokens::add(ByteView token) {
  if (!CheckedKey::is_token(token)) return 0;
  const bool is_full = tokens_.size() == kMaxCheckedTokens;
  const auto known = std::ranges::find(tokens_, CheckedKey::hash_in(token), CheckedKey::hash_in);
  if (known != tokens_.end()) {
    if (known->size() < token.size()) *known = token;  // Only a request brings its print.
    const bool has_print = token.size() > CheckedKey::kHashSize;
    if (!has_print || is_full || std::ranges::count(tokens_, token) > 0) return 0;
  }
  const uint64_t cost = is_full ? drop_one() : 0;
  tokens_.emplace_back(token);
  return cost;
}

uint64_t CheckedTokens::renew(ByteView token) {
  const uint64_t cost = add(token);
  std::stable_partition(tokens_.begin(), tokens_.end(), [&](const Bytes& other) {
    return CheckedKey::hash_in(other) != CheckedKey::hash_in(token);
  });
  return cost;
}

// The latest second spelling of a token. Or else the oldest token that is not seen to have a reply
// from when nobody checked it, or else the oldest.
uint64_t CheckedTokens::drop_one() {
  for (auto at = tokens_.end() - 1; at != tokens_.begin(); --at) {
    if (std::ranges::find(tokens_, CheckedKey::hash_in(*at), CheckedKey::hash_in) == at) continue;
    tokens_.erase(at);
    return 0;
  }
  const std::vector<uint64_t> recorded = keys_.oldest_credentials(kRepliesToLookAt);
  const auto has_replies = [&](ByteView token) {
    return std::ranges::any_of(hasher_.unchecked_credentials(token), [&](uint64_t credentials) {
      return std::ranges::find(recorded, credentials) != recorded.end();
    });
  };
  const auto newest = tokens_.end() - kNewest;
  const auto spare = std::find_if_not(tokens_.begin(), newest, has_replies);
  tokens_.erase(spare == newest ? tokens_.begin() : spare);
  return kCostOfALook * recorded.size();
}

}  // namespace tercet::replica
