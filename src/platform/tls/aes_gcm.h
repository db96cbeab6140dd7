// AES-128-GCM under one key, by Intel's multi-buffer library. That exists only for x86-64.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "common/base/bytes.h"

namespace tercet::net {

class AesGcm {
 public:
  using Key = std::array<uint8_t, 16>;
  using Nonce = std::array<uint8_t, 12>;
  static constexpr size_t kTagSize = 16;

  // Whether this build has the library, and this processor the instructions. If not, make none.
  static bool is_available();

  explicit AesGcm(const Key& key);
  AesGcm(const AesGcm&) = delete;
  ~AesGcm();

  // Encrypts in place all of `sealed` but its last kTagSize bytes, which become the tag.
  void seal(const Nonce& nonce, ByteView header, std::span<char> sealed) const;
  // Writes all of `sealed` but its tag to `plain`. False if it is forged: `plain` is then void.
  [[nodiscard]] bool open(const Nonce& nonce, ByteView header, ByteView sealed, char* plain) const;

 private:
  alignas(64) std::array<std::byte, 1024> expanded_key_;
};

}  // namespace tercet::net
