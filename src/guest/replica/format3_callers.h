// How formats 3 and earlier told whether a repeat came from the caller of its first try.
//
// A replica of format 4 uses only parts_of(), for the keys that those formats recorded.
#pragma once

#include <vector>

#include "common/model/format3_credential_headers.h"
#include "guest/keys/key_table.h"

namespace tercet::replica {

class Format3Callers {
 public:
  struct Parts {
    uint64_t headers = 0;
    Bytes token_hash;          // Empty if there is no bearer token.
    uint64_t plain_token = 0;  // Of that token's header, as format 2 hashed it.
  };

  // `hasher` and `keys` must outlive it.
  Format3Callers(const GuestSpec& spec, const KeyHasher& hasher, const KeyTable& keys,
                 std::vector<Bytes> tokens);

  Parts parts_of(ByteView headers) const;
  // For Key::credentials.
  uint64_t credentials_of(const ClientInput& input) const;
  // Whether the same caller's credentials may have been recorded so: in format 2, or before the
  // check of its token was turned on or off.
  bool were_once(uint64_t recorded, const ClientInput& input) const;
  // The encoded 422 for another caller. It may have a header with a secret, which only a gateway of
  // the last release reads, and none passes on. Seats of both releases must give the same bytes.
  Bytes refusal_of(const ClientInput& input, const GuestSpec& spec) const;

  // The callers' tokens that gateways have checked, each as in CheckedKey, oldest first. The list
  // has a bound. Each spelling of a token's header has another print.
  const std::vector<Bytes>& tokens() const { return tokens_; }
  std::vector<Bytes> take_tokens() { return std::exchange(tokens_, {}); }
  // Both return their cost in instructions.
  uint64_t add(ByteView token);
  // One that a gateway logs becomes the newest, with all its spellings. So a replica forgets none
  // that the controller still knows.
  uint64_t renew(ByteView token);
  // What that token adds to the credentials of a request for which nobody has checked it.
  std::vector<uint64_t> unchecked_credentials(ByteView token) const;

 private:
  uint64_t drop_one();

  const KeyHasher& hasher_;
  const KeyTable& keys_;
  CredentialHeaders credential_headers_;
  bool compares_tokens_ = false;  // The tenant may have said to ignore that header.
  std::vector<Bytes> tokens_;
};

}  // namespace tercet::replica
