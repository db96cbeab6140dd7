#include "host/storage/secret_checksums.h"

#include <openssl/rand.h>

#include <array>

#include "common/base/check.h"
#include "common/base/xxh3.h"

namespace tercet::storage {
namespace {

// The secret differs from run to run, but only whether two pages are equal ever comes of it.
uint64_t secret_checksum(ByteView content) {
  static const auto kSecret = [] {
    std::array<unsigned char, 192> secret{};
    TERCET_CHECK(RAND_bytes(secret.data(), secret.size()) == 1);
    return secret;
  }();
  return XXH3_64bits_withSecret(content.data(), content.size(), kSecret.data(), kSecret.size()) | 1;
}

}  // namespace

void SecretChecksums::note(uint32_t slot, ByteView content) { set(slot, secret_checksum(content)); }

void SecretChecksums::note(const SecretChecksums& other) {
  for (uint32_t slot = 0; slot < other.by_slot_.size(); ++slot) {
    if (other.knows(slot)) set(slot, other.by_slot_[slot]);
  }
}

bool SecretChecksums::rules_out(uint32_t slot, ByteView content) const {
  return knows(slot) && by_slot_[slot] != secret_checksum(content);
}

void SecretChecksums::set(uint32_t slot, uint64_t checksum) {
  if (slot >= by_slot_.size()) by_slot_.resize(size_t{slot} + 1);
  by_slot_[slot] = checksum;
}

}  // namespace tercet::storage
