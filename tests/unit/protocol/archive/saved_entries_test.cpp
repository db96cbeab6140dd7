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

Bytes digits(unsigned seed, size_t size) {
  Bytes bytes = noise(seed, size);
  for (char& byte : bytes) byte = static_cast<char>('0' + static_cast<uint8_t>(byte) % 10);
  return bytes;
}

SavedEntries packed_batches(const Bytes& victims, const Bytes& guess,
                            Format format = Format::kFifth) {
  const protocol::LogAuthenticator authenticator("secret", GuestId{1});
  protocol::Entry first{.format = format, .index = 1, .inputs = SharedBytes(Bytes(victims))};
  protocol::Entry second{.format = format, .index = 2, .inputs = SharedBytes(Bytes(guess))};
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

TEST(SavedEntries, TheFixedCodeDoesNotTellHowAlikeTwoRequestsAreEither) {
  // MACs and checksums are noise, whose bytes take 4 to 14 bits.
  constexpr double kChance = 24;
  for (const size_t size : {500, 20'000, 500'000}) {
    const Bytes secret = digits(1, size);
    EXPECT_NEAR(encode(packed_batches(secret, secret, Format::kSixth)).size(),
                encode(packed_batches(secret, digits(2, size), Format::kSixth)).size(), kChance);
  }
}

TEST(SavedEntries, TextIsShortenedOnlyOnceTheLastReleaseCannotReadItAnyway) {
  const Bytes text = digits(1, 5000);
  for (const Format format : {Format::kFifth, Format::kSixth}) {
    const PackedEntries packed = packed_batches("first", text, format).packed;
    EXPECT_EQ(packed.bytes.size() < text.size(), format == Format::kSixth);
    EXPECT_GT(packed.plain_size(), text.size());
    EXPECT_EQ(packed.unpack().value().back().inputs.view(), text);
  }
}

TEST(SavedEntries, NoiseGrowsNoLonger) {
  const Bytes sent = noise(1, 5000);
  const PackedEntries packed = packed_batches("first", sent, Format::kSixth).packed;
  EXPECT_EQ(packed.bytes.size(), packed.plain_size());
  EXPECT_EQ(packed.unpack().value().back().inputs.view(), sent);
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
