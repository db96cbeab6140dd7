// SHA-1, SHA-2 and HMAC. A long message is hashed in steps, between which all the state is in the
// guest's memory. So a snapshot, a savepoint or an upgrade needs to know nothing of it.
#pragma once

#include <array>
#include <optional>

#include "common/base/bytes.h"
#include "guest/crypto/outcome.h"

namespace tercet::crypto {

// tercet_hash_progress.
struct HashProgress {
  uint64_t done = 0;
  std::array<char, 64> state{};  // Little-endian words.
};

struct HashFunction {
  uint32_t number;  // Its tercet_hash_kind.
  size_t digest_size;
  size_t block_size;
  size_t state_size;
  ByteView digest_info;  // What comes before a digest in a signature of PKCS #1 v1.5.
  // Requires: whole blocks. With progress.done at 0, both start afresh.
  void (*add_blocks)(HashProgress& progress, ByteView blocks);
  Bytes (*finish)(const HashProgress& progress, ByteView rest);

  Bytes operator()(ByteView message) const { return finish({}, message); }
};

// Null if there is none.
const HashFunction* find_hash(uint64_t number);

Bytes hmac(const HashFunction& hash, ByteView key, ByteView message);

// The part of `message` that the next step takes. The guest may have made `progress` up.
Outcome<ByteView> next_piece(const HashProgress& progress, ByteView message);

// Hashes that piece, for an HMAC if there is a key. True if it was the last: `progress.state` then
// begins with the digest. Requires: next_piece() gives one.
bool hash_step(const HashFunction& hash, std::optional<ByteView> key, ByteView message,
               HashProgress& progress);

}  // namespace tercet::crypto
