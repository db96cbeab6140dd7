// An idempotency key and its request, boiled down to a fixed size.
#pragma once

#include <absl/hash/hash.h>

#include <array>
#include <cstdint>

#include "common/base/hash.h"
#include "common/exchange/exchange.h"
#include "common/exchange/key_stamp.h"
#include "common/model/fingerprinter.h"
#include "common/model/secret.h"
#include "common/spec/spec.h"

namespace tercet::replica {

struct Key {
  Digest name;
  uint64_t fingerprint = 0;  // Of the method, target and body.
  // The sum of hashes of its caller's headers, signatures and token. So a repeat that has the same
  // headers can subtract theirs, and what remains says which token the first try showed.
  uint64_t credentials = 0;
  Stamp stamp = kNoStamp;

  // In place of that sum, for another guest's GET or HEAD under a key that Tercet made for it.
  // Nobody else can bring such a key.
  static constexpr uint64_t kOfASiblingsRead = 1;

  TERCET_FIELDS(name, fingerprint, credentials, stamp)
};

// Clients choose these bytes, so they are hashed under a secret: no client can make two keys or
// two requests collide. The secret stays the same across a restore.
class KeyHasher {
 public:
  // `inherited_seed` is empty unless the guest was restored.
  explicit KeyHasher(const GuestSpec& spec, ByteView inherited_seed = {});

  Digest name(ByteView key) const;
  uint64_t fingerprint(std::initializer_list<ByteView> texts) const {
    return fingerprinter_(texts);
  }

  // Never that of format 3's headers, so a key is compared by the rule under which it was recorded.
  uint64_t of_headers(ByteView hash) const {
    return hash.empty() ? of_no_headers_ : fingerprint_again("caller's headers", hash, headers_);
  }
  uint64_t of_signatures(ByteView hash) const {
    return hash.empty() ? 0 : fingerprinter_({"signatures", hash});
  }
  // Of a bearer token that no gateway has checked, by its SHA-256.
  uint64_t of_token(ByteView hash) const {
    return hash.empty() ? 0 : fingerprint_again("bearer token", hash, token_);
  }
  // The same for all of a guest's callers' tokens, since one may replace another.
  uint64_t of_checked_token() const { return of_checked_token_; }

 private:
  // A server sends the same token and headers with each request.
  struct LastHash {
    std::array<char, 32> hash{};
    size_t size = 0;
    uint64_t fingerprint = 0;
  };

  // Requires: `hash` is not empty, and `last` always comes with this label.
  uint64_t fingerprint_again(ByteView label, ByteView hash, LastHash& last) const;

  mutable LastHash headers_;
  mutable LastHash token_;
  Secret name_secret_;
  Fingerprinter fingerprinter_;
  uint64_t of_no_headers_ = fingerprinter_({"no headers"});
  uint64_t of_checked_token_ = fingerprinter_({"checked token"});
};

// A tenant who has a backup can choose names, so a table must not take them as they are.
inline uint64_t scatter_name(const Digest& name, const Digest& secret) {
  const auto product = static_cast<__uint128_t>(name.low ^ secret.low) * (name.high ^ secret.high);
  return static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64);
}
struct NameHash {
  size_t operator()(const Digest& name) const {
    return absl::Hash<std::pair<uint64_t, uint64_t>>()({name.low, name.high});
  }
};

}  // namespace tercet::replica
