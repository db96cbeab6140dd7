#include "protocol/core/text_code.h"

#include <gtest/gtest.h>

#include <random>

#include "common/base/compression.h"
#include "common/base/hash.h"

namespace tercet::text_code {
namespace {

Bytes order_with_card(ByteView card) {
  return fmt::format(
      "Content-Type: application/json\r\nUser-Agent: till/2.1\r\n"
      R"({{"amount":1250,"currency":"eur","card":"{}","note":"two coffees and a cake"}})",
      card);
}

const Bytes kOrder = order_with_card("4242424242424242");

// With enough text before it for the whole to be shortened.
Bytes all_pairs_of_bytes() {
  Bytes text(1 << 17, '0');
  for (int pair = 0; pair < 1 << 16; ++pair)
    text += {static_cast<char>(pair >> 8), static_cast<char>(pair)};
  return text;
}

TEST(TextCode, ShortensARequestByAQuarterOrMore) {
  const Bytes coded = shorten(kOrder).value();
  EXPECT_LT(coded.size(), kOrder.size() * 3 / 4);
  EXPECT_EQ(restored_size(coded), kOrder.size());
  EXPECT_FALSE(is_compressed(coded));
}

TEST(TextCode, RestoresEveryByteAfterEveryOther) {
  const Bytes text = all_pairs_of_bytes();
  EXPECT_TRUE(restore(shorten(text).value()).value() == text);
}

TEST(TextCode, RestoresTextsOfEveryLength) {
  for (size_t size = 0; size <= kOrder.size(); ++size) {
    const Bytes text = kOrder.substr(0, size);
    const std::optional<Bytes> coded = shorten(text);
    ASSERT_TRUE(coded || size < 32) << size;
    if (!coded) continue;
    EXPECT_LT(coded->size(), size);
    EXPECT_EQ(restore(*coded).value(), text);
  }
}

TEST(TextCode, LeavesNoiseAlone) {
  std::mt19937 random(1);
  Bytes noise(10'000, '\0');
  for (char& byte : noise) byte = static_cast<char>(random());
  EXPECT_FALSE(shorten(noise));
}

TEST(TextCode, ARightGuessAtASecretTakesAsMuchRoomAsAWrongOne) {
  // Eight times over, so that a difference of one bit would show.
  const auto size_with = [](ByteView card, ByteView guess) {
    Bytes text;
    for (int copy = 0; copy < 8; ++copy) text += order_with_card(card) + order_with_card(guess);
    return shorten(text).value().size();
  };
  const size_t right = size_with("4242424242424242", "4242424242424242");
  EXPECT_EQ(size_with("4242424242424242", "5105739861050017"), right);
  EXPECT_EQ(size_with("6011000990139424", "5105739861050017"), right);
}

TEST(TextCode, RefusesWhatIsCutLongerOrOfAnotherCode) {
  const Bytes coded = shorten(kOrder).value();
  for (size_t size = 0; size < coded.size(); ++size)
    EXPECT_NE(restore(coded.substr(0, size)).value_or(""), kOrder) << size;
  EXPECT_FALSE(restore(coded + "x"));
  EXPECT_FALSE(restore(compress(kOrder)));
  EXPECT_FALSE(restore("\x01\xff\xff\xff\xff\xff\xff\x7f and far too little text"));
}

// Archives hold it.
TEST(TextCode, NeverChanges) {
  EXPECT_EQ(to_hex(sha256(shorten(all_pairs_of_bytes()).value())),
            "725f95ac95347b95468945229e199d524e9d5cecd2f63c23523bcac51b8773bb");
}

}  // namespace
}  // namespace tercet::text_code
