#include "protocol/archive/saved_entries.h"

#include <gtest/gtest.h>

#include <random>

#include "common/base/codec.h"
#include "common/base/compression.h"
#include "protocol/core/authenticator.h"

namespace tercet::archive {
namespace {

Bytes noise(unsigned seed, size_t size) {
  std::mt19937 random(seed);
  Bytes bytes(size, '\0');
  for (char& byte : bytes) byte = static_cast<char>(random());
  return bytes;
}

SavedEntries packed_batches(const Bytes& victims, const Bytes& guess) {
  const protocol::LogAuthenticator authenticator("secret", GuestId{1});
  protocol::Entry first{.index = 1, .inputs = SharedBytes(Bytes(victims))};
  protocol::Entry second{.index = 2, .inputs = SharedBytes(Bytes(guess))};
  authenticator.sign(first, {});
  authenticator.sign(second, first.mac);
  return SavedEntries::pack(std::array<const protocol::Entry*, 2>{&first, &second}, {});
}

TEST(SavedEntries, TheirLengthDoesNotTellHowAlikeTwoRequestsAre) {
  // MACs and checksums are encoded as numbers, whose lengths vary a little by chance.
  constexpr double kChance = 8;
  for (const size_t size : {500, 20'000, 500'000}) {
    const Bytes secret = noise(1, size);
    EXPECT_NEAR(encode(packed_batches(secret, secret)).size(),
                encode(packed_batches(secret, noise(2, size))).size(), kChance);
  }
}

TEST(SavedEntries, ARunThatAnEarlierReleaseCompressedStillUnpacks) {
  const PackedEntries plain = packed_batches("first", "second").packed;
  const auto entries = PackedEntries{true, SharedBytes(compress(plain.bytes.view()))}.unpack();
  ASSERT_TRUE(entries.has_value());
  ASSERT_EQ(entries->size(), 2u);
  EXPECT_EQ(entries->back().inputs.view(), "second");
}

}  // namespace
}  // namespace tercet::archive
