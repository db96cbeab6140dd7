#include "common/base/json.h"

#include <gmock/gmock.h>

#include "common/base/time.h"

namespace tercet {
namespace {

struct Sample {
  HostId host;
  uint8_t small = 7;
  uint64_t large = 0;
  Duration wait{};
  std::optional<double> share;
  std::vector<std::string> names;

  bool operator==(const Sample&) const = default;
  TERCET_FIELDS(host, small, large, wait, share, names)
};

std::string complaint(std::string_view text) { return json::parse<Sample>(text).error().message; }

TEST(Json, PrintsFieldsByNameInOrderAndReadsThemBack) {
  const Sample sample{{"h1"}, 1, UINT64_MAX, -2ns, 0.5, {"a"}};
  const std::string text = json::print(sample);
  EXPECT_EQ(text, R"({"host":"h1","small":1,"large":18446744073709551615,"wait":-2,)"
                  R"("share":0.5,"names":["a"]})");
  EXPECT_EQ(json::parse<Sample>(text).value(), sample);
}

TEST(Json, IgnoresUnknownMembersAndKeepsDefaultsForMissingOnes) {
  EXPECT_EQ(json::parse<Sample>(R"({"newer": [{}], "share": null})").value(), Sample{});
}

TEST(Json, NamesTheMemberThatDoesNotFit) {
  EXPECT_EQ(complaint(R"({"small": 256})"), "small: expected a whole number from 0 to 255");
  EXPECT_THAT(complaint(R"({"large": -1})"), testing::StartsWith("large: "));
  EXPECT_EQ(complaint(R"({"names": [1]})"), "names: expected a string");
}

TEST(Json, RefusesDeepNestingWithoutOverflowingTheStack) {
  EXPECT_THAT(complaint(std::string(100'000, '[') + std::string(100'000, ']')),
              testing::HasSubstr("nested"));
}

TEST(Json, IndentsWhatIsNotEmptyAndEscapesWhatMustBe) {
  const auto value = json::parse_value(R"({"a":[],"b":[-1,{},"[","\"\n"],"c":{"d":true,"e":2.0}})");
  EXPECT_EQ(json::print_value(value.value(), true), R"({
  "a": [],
  "b": [
    -1,
    {},
    "[",
    "\"\n"
  ],
  "c": {
    "d": true,
    "e": 2.0
  }
})");
}

TEST(Json, ReadsAFileThatBeginsWithAByteOrderMark) {
  EXPECT_EQ(json::parse<Sample>("\xEF\xBB\xBF{\"small\": 1}\r\n").value().small, 1);
}

TEST(Json, RefusesWhatIsCutShortOrGivenTwice) {
  for (const char* text : {"", " ", "{", R"({"small":1} x)", "\"\xff\""})
    EXPECT_EQ(complaint(text), "not valid JSON") << text;
  EXPECT_EQ(complaint(R"({"small":1,"small":2})"), "the member \"small\" is given twice");
}

TEST(Json, PrintsBytesThatAreNotTextAsReplacements) {
  EXPECT_EQ(json::print(std::string("a\xff")), "\"a\uFFFD\"");
}

}  // namespace
}  // namespace tercet
