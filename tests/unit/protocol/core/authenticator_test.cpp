#include "protocol/core/authenticator.h"

#include <gtest/gtest.h>

#include <bit>

#include "common/base/codec.h"
#include "support/times.h"

namespace tercet::protocol {
namespace {

class LogAuthenticatorTest : public testing::Test {
 protected:
  LogAuthenticatorTest() { authenticator.sign(entry, {1, 2}); }

  const LogAuthenticator authenticator{"secret", GuestId{1}};
  Entry entry{.index = 5,
              .epoch = {2},
              .anchor = at(40ms),
              .inputs = SharedBytes(Bytes("pay 100")),
              .decisions = {{5, at(40ms)}},
              .agreed = Checkpoint{3, {2}, {7, 7}},
              .clocks = ClockSetting{},
              .upgrade = SharedBytes(Bytes("order"))};
};

TEST_F(LogAuthenticatorTest, FindsEveryFlippedBitOfAnEntry) {
  const Bytes sealed = encode(entry);
  ASSERT_TRUE(authenticator.is_authentic(decode<Entry>(sealed).value()));
  for (size_t bit = 0; bit < 8 * sealed.size(); ++bit) {
    Bytes flipped = sealed;
    flipped[bit / 8] ^= static_cast<char>(1 << bit % 8);
    const std::optional<Entry> read = decode<Entry>(flipped);
    if (!read || encode(*read) == sealed) continue;
    EXPECT_TRUE(is_damaged(*read)) << bit;
    EXPECT_FALSE(authenticator.is_authentic(*read)) << bit;
  }
}

// Two gateways have had one epoch, and sealed different inputs under one header. Poly1305's tag is
// linear in a short body, but for a few multiples of its prime, 2^130 - 5.
TEST_F(LogAuthenticatorTest, IsNotForgedByWhoeverHasSeenOneHeaderSignedTwice) {
  const auto can_forge = [&](Format format) {
    entry.format = format;
    const auto tag_of = [&](const char* inputs) {
      entry.inputs = SharedBytes(Bytes(inputs));
      authenticator.sign(entry, {1, 2});
      return std::bit_cast<__uint128_t>(entry.mac);
    };
    const __uint128_t guess = 2 * tag_of("pay 500") - tag_of("pay 100");
    const __uint128_t wanted = tag_of("pay 900");
    return wanted == guess - 5 || wanted == guess || wanted == guess + 5;
  };
  EXPECT_TRUE(can_forge(Format::kFirst));
  EXPECT_FALSE(can_forge(Format::kThird));
}

TEST_F(LogAuthenticatorTest, RefusesWhatWasSignedWithAnotherKeyOrForAnotherGuest) {
  for (const LogAuthenticator& other :
       {LogAuthenticator("guess", GuestId{1}), LogAuthenticator("secret", GuestId{2})}) {
    other.sign(entry, entry.previous);
    other.sign(*entry.agreed);
    EXPECT_FALSE(authenticator.is_authentic(entry));
    EXPECT_FALSE(authenticator.is_agreed(*entry.agreed));
  }
}

TEST_F(LogAuthenticatorTest, VouchesForOneHashOfOneCheckpoint) {
  Checkpoint agreed{3, {2}, {7, 7}};
  EXPECT_FALSE(authenticator.is_agreed(agreed));
  authenticator.sign(agreed);
  EXPECT_TRUE(authenticator.is_agreed(agreed));
  EXPECT_FALSE(authenticator.is_agreed({3, {2}, {7, 8}, agreed.mac}));
  EXPECT_FALSE(authenticator.is_agreed({3, {1}, {7, 7}, agreed.mac}));
  EXPECT_FALSE(authenticator.is_agreed({4, {2}, {7, 7}, agreed.mac}));
}

TEST_F(LogAuthenticatorTest, NeedsNoMacForGenesisAlone) {
  EXPECT_TRUE(authenticator.is_agreed({}));
  EXPECT_FALSE(authenticator.is_agreed({.hash = {7, 7}}));
}

TEST(AnOldEntry, IsDamagedByAFieldThatItsFormatLacks) {
  Entry entry{.index = 1};
  LogAuthenticator("secret", GuestId{1}).sign(entry, {});
  EXPECT_FALSE(is_damaged(entry));
  entry.recalls = {true};
  EXPECT_TRUE(is_damaged(entry));
  entry.recalls = {false};
  entry.parked = {1};
  EXPECT_TRUE(is_damaged(entry));
}

}  // namespace
}  // namespace tercet::protocol
