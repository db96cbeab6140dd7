#include "guest/json/scanner.h"

#include <gtest/gtest.h>

#include <random>

#include "support/json_scan_check.h"

namespace tercet::guest {
namespace {

constexpr ByteView kOrder = R"( {"from": 48, "reference":"2ee9aa0b77", "rate":-1.5e3,
  "items": [{"sku":"caf\u00e9 \"é\" \ud83d\ude00","taxed":true}, [ ], {}, null, false], "": -0} )";

Bytes nest(size_t depth) { return Bytes(depth, '[') + Bytes(depth, ']'); }

TEST(JsonScanner, ListsValuesInTheOrderInWhichTheyBegin) {
  JsonScan scan;
  ASSERT_TRUE(scan_json(R"({"a": [-7, "x\n"] })", scan));
  const std::vector<JsonToken> wanted = {{JsonToken::kObject, 5, 0, 19, 1},
                                         {JsonToken::kAscii, 2, 1, 3, 'a'},
                                         {JsonToken::kArray, 5, 6, 11, 2},
                                         {JsonToken::kInteger, 4, 7, 2, -uint64_t{7}},
                                         {JsonToken::kString, 5, 11, 5, uint64_t{2} << 32}};
  EXPECT_EQ(scan.tokens, wanted);
  EXPECT_EQ(scan.strings, "x\n");
}

TEST(JsonScanner, TakesAllThatIsWithinItsLimits) {
  JsonScan scan;
  for (const Bytes& text : std::vector<Bytes>{
           Bytes(kOrder), "0", "-0", "-0.0", "1e-400", "9223372036854775807", "9223372036854775808",
           "-9223372036854775808", "0.00012345678901234567", "1.7976931348623157e308",
           R"("\u0000")", R"("42424242424242424242424242")", nest(kMaxJsonDepth),
           '"' + Bytes(kMaxScannedJson - 2, 'a') + '"'}) {
    EXPECT_TRUE(scan_json(text, scan) && is_right_scan(text, scan)) << text.substr(0, 80);
  }
}

TEST(JsonScanner, DeclinesWhatParsersDisagreeOn) {
  JsonScan scan;
  for (const Bytes& text : std::vector<Bytes>{
           "", " ", "\xef\xbb\xbf{}", "\"\xff\"", "\"\xed\xa0\x80\"", R"("\ud800")", R"("\udc00")",
           R"("\ud800\u0041")", "1e309", "-9223372036854775809", "18446744073709551615",
           "[1.00000000000000000001]", Bytes("1\0", 2), Bytes("[true\0]", 7), "1 2", "[1,]",
           nest(kMaxJsonDepth + 1), nest(5000), '"' + Bytes(kMaxScannedJson - 1, 'a') + '"'}) {
    EXPECT_FALSE(scan_json(text, scan)) << text.substr(0, 80);
  }
}

TEST(JsonScanner, FindsALongNumberWhereverItStands) {
  JsonScan scan;
  for (size_t before = 0; before < 60; ++before) {
    for (const char filler : {'x', '1'}) {
      EXPECT_FALSE(scan_json("[\"" + Bytes(before, filler) + "\",1.000000000000000001]", scan));
    }
  }
}

TEST(JsonScanner, AgreesWithASecondParserOnMutatedTexts) {
  constexpr ByteView kLetters("{}[]\",:\\-+.eE019 \t\nnultrd\0\x1a\x7f\xc3\xff", 30);
  std::minstd_rand random(kOrder.size());
  JsonScan scan;
  int taken = 0;
  for (int round = 0; round < 20'000; ++round) {
    Bytes text(kOrder);
    for (int edit = round % 3; edit >= 0; --edit) {
      const size_t at = random() % text.size(), cut = random() % 2, added = random() % 2;
      text.replace(at, cut, added, kLetters[random() % kLetters.size()]);
    }
    if (!scan_json(text, scan)) continue;
    ++taken;
    ASSERT_TRUE(is_right_scan(text, scan)) << text;
  }
  EXPECT_GT(taken, 3000);
}

}  // namespace
}  // namespace tercet::guest
