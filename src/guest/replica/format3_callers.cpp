#include "guest/replica/format3_callers.h"

#include <algorithm>

#include <absl/strings/ascii.h>
#include <cstring>
#include "common/base/codec.h"
#include "common/exchange/problems.h"
#include "common/model/format3_checked_key.h"
#include "common/model/known_token.h"
#include "guest/process/message_rules.h"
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

Format3Callers::Format3Callers(const GuestSpec& spec, const KeyHasher& hasher, const KeyTable& keys,
                               std::vector<Bytes> tokens)
    : hasher_(hasher), keys_(keys), credential_headers_(spec), tokens_(std::move(tokens)) {
  credential_headers_.find_in("authorization: any\n",
                              [&](ByteView, ByteView) { compares_tokens_ = true; });
}

Format3Callers::Parts Format3Callers::parts_of(ByteView headers) const {
  constexpr ByteView kScheme = "bearer ";
  Parts found;
  credential_headers_.find_in(headers, [&](ByteView header, ByteView value) {
    const std::string name = absl::AsciiStrToLower({header.data(), header.size()});
    const uint64_t hash = hasher_.fingerprint({name, value});
    if (name == "authorization" && found.token_hash.empty() &&
        guest::same_name(value.substr(0, kScheme.size()), kScheme)) {
      found.plain_token = hash;
      found.token_hash = sha256(value.substr(value.find_first_not_of(" \t", kScheme.size())));
    } else {
      found.headers += hash;
    }
  });
  return found;
}

uint64_t Format3Callers::credentials_of(const ClientInput& input) const {
  const Parts shown = parts_of(input.request.headers);
  const bool is_checked = compares_tokens_ && !CheckedKey::of(input).token.empty();
  return shown.headers + hasher_.of_token(shown.token_hash) +
         (is_checked ? hasher_.of_checked_token() : 0);
}

// Whoever shows a token that has been checked may also have what was asked for without one, as
// format 2 recorded a checked request so.
bool Format3Callers::were_once(uint64_t recorded, const ClientInput& input) const {
  const Parts shown = parts_of(input.request.headers);
  const uint64_t first = recorded - shown.headers;
  if (const ByteView checked = CheckedKey::of(input).token; !checked.empty()) {
    const auto was_shown = [&](ByteView token) {
      return std::ranges::count(unchecked_credentials(token), first) > 0;
    };
    // Its own may have replaced the one with which the check was turned on.
    return first == 0 || was_shown(checked) || std::ranges::any_of(tokens_, was_shown);
  }
  if (shown.token_hash.empty()) return false;
  return first == shown.plain_token ||
         ((first == 0 || first == hasher_.of_checked_token()) &&
          std::ranges::count(tokens_, ByteView(shown.token_hash), CheckedKey::hash_in) > 0);
}

Bytes Format3Callers::refusal_of(const ClientInput& input, const GuestSpec& spec) const {
  Response refusal = problem::kOtherCallerInFormat3;
  if (spec.origin.empty() || CheckedKey::of(input).token.size() != CheckedKey::kHashSize)
    return encode(refusal);
  const Bytes headers = "Upgrade: tercet-seed/" + to_hex(first_key_seed(spec)) +
                        to_hex(keys_.inherited_seed()) + "\r\n" + Bytes(refusal.headers);
  refusal.headers = headers;
  return encode(refusal);
}

std::vector<uint64_t> Format3Callers::unchecked_credentials(ByteView token) const {
  const uint64_t by_hash = hasher_.of_token(CheckedKey::hash_in(token));
  if (token.size() != CheckedKey::kHashSize + CheckedKey::kPrintSize) return {by_hash};
  uint64_t print;
  std::memcpy(&print, &token[CheckedKey::kHashSize], sizeof print);
  return {by_hash, print};
}

uint64_t Format3Callers::add(ByteView token) {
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

uint64_t Format3Callers::renew(ByteView token) {
  const uint64_t cost = add(token);
  std::stable_partition(tokens_.begin(), tokens_.end(), [&](const Bytes& other) {
    return CheckedKey::hash_in(other) != CheckedKey::hash_in(token);
  });
  return cost;
}

// The latest second spelling of a token. Or else the oldest token that is not seen to have a reply
// from when nobody checked it, or else the oldest.
uint64_t Format3Callers::drop_one() {
  for (auto at = tokens_.end() - 1; at != tokens_.begin(); --at) {
    if (std::ranges::find(tokens_, CheckedKey::hash_in(*at), CheckedKey::hash_in) == at) continue;
    tokens_.erase(at);
    return 0;
  }
  const std::vector<uint64_t> recorded = keys_.oldest_credentials(kRepliesToLookAt);
  const auto has_replies = [&](ByteView token) {
    return std::ranges::any_of(unchecked_credentials(token), [&](uint64_t credentials) {
      return std::ranges::find(recorded, credentials) != recorded.end();
    });
  };
  const auto newest = tokens_.end() - kNewest;
  const auto spare = std::find_if_not(tokens_.begin(), newest, has_replies);
  tokens_.erase(spare == newest ? tokens_.begin() : spare);
  return kCostOfALook * recorded.size();
}

}  // namespace tercet::replica
