// AES-128-GCM under one key, by Intel's multi-buffer library. That is several times as fast as
// OpenSSL, above all on a cold core, but exists only for x86-64. Elsewhere OpenSSL does the work.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "common/base/bytes.h"

namespace tercet {

class AesGcm {
 public:
  using Key = std::array<uint8_t, 16>;
  using Nonce = std::array<uint8_t, 12>;
  static constexpr size_t kTagSize = 16;
  using Tag = std::array<uint8_t, kTagSize>;

  // Whether this build has Intel's library, and this processor the instructions.
  static bool can_be_fast();

  explicit AesGcm(const Key& key, bool is_fast = can_be_fast());
  AesGcm(const AesGcm&) = delete;
  ~AesGcm();

  // Encrypts in place all of `sealed` but its last kTagSize bytes, which become the tag.
  void seal(const Nonce& nonce, ByteView header, std::span<char> sealed) const;
  // Writes all of `sealed` but its tag to `plain`. False if it is forged: `plain` is then void.
  [[nodiscard]] bool open(const Nonce& nonce, ByteView header, ByteView sealed, char* plain) const;

 private:
  // Writes as many bytes to `out` as `in` has, and returns the tag. Only if `is_fast_`.
  Tag run_fast(bool seals, const Nonce& nonce, ByteView header, ByteView in, char* out) const;
  void expand(const Key& key);
  // The same. It sets `tag` if it seals, and is otherwise false if that is wrong.
  bool run_openssl(bool seals, const Nonce& nonce, ByteView header, ByteView in, char* out,
                   Tag& tag) const;

  alignas(64) std::array<uint8_t, 1024> expanded_key_;  // For OpenSSL, just the key.
  const bool is_fast_;
};

}  // namespace tercet
