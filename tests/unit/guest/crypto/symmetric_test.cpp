#include <gtest/gtest.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>

#include "guest/crypto/aes_gcm.h"
#include "guest/crypto/hash.h"

namespace tercet::crypto {
namespace {

Bytes varied_bytes(size_t size) {
  Bytes bytes(size, '\0');
  for (size_t at = 0; at < size; ++at) bytes[at] = static_cast<char>(at * at % 251);
  return bytes;
}

Bytes hash_in_steps(const HashFunction& hash, std::optional<ByteView> key, ByteView message) {
  HashProgress progress;
  while (!hash_step(hash, key, message, progress)) continue;
  return {progress.state.data(), hash.digest_size};
}

TEST(Hashes, GiveThePublishedDigestsAndTags) {
  EXPECT_EQ(to_hex((*find_hash(256))("abc")),
            "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad");
  // RFC 4231, case 2.
  EXPECT_EQ(to_hex(hmac(*find_hash(256), "Jefe", "what do ya want for nothing?")),
            "5bdcc146bf60754e6a042426089575c75a003f089d2739839dec58b964ec3843");
}

TEST(Hashes, AgreeWithOpenSslAtEveryBoundaryOfABlockOrAStep) {
  constexpr size_t kStep = kMaxHashedAtOnce;
  const Bytes all = varied_bytes(3 * kStep);
  const auto* const raw = reinterpret_cast<const uint8_t*>(all.data());
  for (const uint32_t number : {1, 224, 256, 384, 512}) {
    const HashFunction& hash = *find_hash(number);
    const EVP_MD* const theirs = EVP_get_digestbyname(("SHA" + std::to_string(number)).c_str());
    Bytes right(hash.digest_size, '\0');
    auto* const out = reinterpret_cast<uint8_t*>(right.data());
    for (const size_t size :
         std::vector<size_t>{0, 55, 56, 64, 112, 128, kStep, kStep + 1, 3 * kStep}) {
      const ByteView message(all.data(), size);
      ASSERT_TRUE(EVP_Digest(raw, size, out, nullptr, theirs, nullptr));
      EXPECT_EQ(hash_in_steps(hash, std::nullopt, message), right) << number << " " << size;
      for (const int key_size : {0, 64, 65, 128, 129}) {
        ASSERT_TRUE(HMAC(theirs, raw + 1, key_size, raw, size, out, nullptr));
        EXPECT_EQ(hash_in_steps(hash, ByteView(all).substr(1, key_size), message), right)
            << number << " " << size << " " << key_size;
      }
    }
  }
}

TEST(Hashes, RefuseProgressThatNoStepLeft) {
  EXPECT_EQ(next_piece({.done = 1}, "abc"), kBadArgument);
  EXPECT_EQ(next_piece({.done = kMaxHashedAtOnce}, "abc"), kBadArgument);
}

TEST(AesGcm, GivesThePublishedTextAndRefusesAnyChangeToIt) {
  // Case 2 of GCM's specification.
  const Bytes zeros(16, '\0');
  const GcmParameters parameters{zeros, ByteView(zeros).substr(0, 12)};
  const Bytes sealed = aes_gcm_seal(parameters, zeros).value();
  EXPECT_EQ(to_hex(sealed), "0388dace60b6a392f328c2b971b2fe78ab6e47d42cec13bdf53a67b21257bddf");
  EXPECT_EQ(aes_gcm_open(parameters, sealed), zeros);
  EXPECT_EQ(aes_gcm_open({parameters.key, parameters.nonce, "more"}, sealed), kMismatch);
  for (size_t at = 0; at < sealed.size(); ++at) {
    Bytes changed = sealed;
    changed[at] ^= 1;
    EXPECT_EQ(aes_gcm_open(parameters, changed), kMismatch);
    EXPECT_EQ(aes_gcm_open(parameters, sealed.substr(0, at)), kMismatch);
  }
}

TEST(AesGcm, TakesEachSizeUpToItsLimitAndNoOther) {
  const Bytes key(24, 'k'), largest(kMaxMessage, 'm'), nonce(128, 'n');
  const GcmParameters most{key, nonce, largest, 4};
  EXPECT_TRUE(aes_gcm_open(most, aes_gcm_seal(most, largest).value()) == largest);
  EXPECT_EQ(aes_gcm_seal(most, largest + "m"), kTooLarge);
  EXPECT_EQ(aes_gcm_seal({key, nonce, largest + "m"}, ""), kTooLarge);
  EXPECT_EQ(aes_gcm_seal({key + "k", nonce}, ""), kBadKey);
  EXPECT_EQ(aes_gcm_seal({key, ""}, ""), kBadArgument);
  EXPECT_EQ(aes_gcm_seal({key, nonce + "n"}, ""), kBadArgument);
  for (const size_t tag : {0, 5, 11, 17})
    EXPECT_EQ(aes_gcm_open({key, nonce, "", tag}, key), kBadArgument);
}

}  // namespace
}  // namespace tercet::crypto
