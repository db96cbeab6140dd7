#include "guest/wasm/cache_model.h"

#include <gtest/gtest.h>

#include <random>

#include "fixture.h"

namespace tercet::wasm {
namespace {

constexpr uint64_t kLine = CacheModel::kLineSize;
constexpr uint64_t kMebibyte = 1 << 20;
constexpr int kAccesses = 100'000;

// The mean cost of an access, once every page has been touched and the pattern has been seen.
template <class Pattern>
double steady_cost(Pattern address_of) {
  CacheModel cache;
  cache.access(0, 64 * kMebibyte);
  for (int i = 0; i < kAccesses; ++i) cache.access(address_of(i));
  double cost = 0;
  for (int i = kAccesses; i < 2 * kAccesses; ++i) cost += cache.access(address_of(i));
  return cost / kAccesses;
}

double cost_of_random_accesses(uint64_t within) {
  std::mt19937_64 random(within);
  return steady_cost([&](int) { return random() % within; });
}

TEST(CacheModel, ChargesMoreTheWiderTheAccessesAreScattered) {
  EXPECT_EQ(cost_of_random_accesses(8 << 10), 0);
  EXPECT_LE(cost_of_random_accesses(256 << 10), costs::kSecondLevelHit);
  EXPECT_GT(cost_of_random_accesses(64 * kMebibyte), 0.95 * costs::kMiss);
}

TEST(CacheModel, ChargesLittleForLongScansInEitherDirection) {
  EXPECT_LE(steady_cost([](int i) { return i * kLine; }), costs::kPrefetchedMiss);
  EXPECT_LE(steady_cost([](int i) { return 32 * kMebibyte - i * kLine; }), costs::kPrefetchedMiss);
}

TEST(CacheModel, DoesNotTakeManyInterleavedScansForOne) {
  EXPECT_GT(steady_cost([](int i) { return i % 100 * (kMebibyte / 2) + i / 100 * kLine; }),
            0.95 * costs::kMiss);
}

TEST(CacheModel, DoesNotPunishArraysForLyingAPowerOfTwoApart) {
  EXPECT_LT(steady_cost([](int i) { return i % 3 * kMebibyte + i / 3 * 4 % 1024; }), 0.5);
}

TEST(CacheModel, ChargesForAPagesFirstTouchOnce) {
  CacheModel cache;
  EXPECT_EQ(cache.access(kMebibyte), costs::kMiss + costs::kFirstTouch);
  EXPECT_EQ(cache.access(kMebibyte + 1024), costs::kMiss);
}

uint64_t misses_of(const std::string& text) {
  Started guest(text);
  guest.results();
  return guest.instance.surcharges();
}

TEST(Clock, ChargesEveryKindOfAccessForItsMisses) {
  for (const char* access :
       {"(drop (i32.load (i32.const 9000)))", "(i64.store (i32.const 9000) (i64.const 1))",
        "(memory.fill (i32.const 9000) (i32.const 1) (i32.const 1))",
        "(memory.copy (i32.const 9000) (i32.const 9001) (i32.const 1))",
        "(memory.init 0 (i32.const 9000) (i32.const 0) (i32.const 1))"}) {
    EXPECT_EQ(
        misses_of(fmt::format(R"((memory 1) (data "x") (func (export "main") {0} {0}))", access)),
        costs::kMiss + costs::kFirstTouch)
        << access;
  }
}

TEST(Clock, ChargesForReachingColdCodeOnlyInALargeModule) {
  const auto jump_over = [](size_t steps) {
    return R"((func (export "main") (local i32) (if (local.get 0) (then )" +
           repeat("(drop (i32.clz (local.get 0)))", steps) + ")))";
  };
  EXPECT_EQ(misses_of(jump_over(1'000)), 0);
  EXPECT_EQ(misses_of(jump_over(40'000)), costs::kMiss);
}

TEST(Clock, ChargesForEveryKindOfJumpToColdCode) {
  const std::string filler =
      "(if (local.get 0) (then " + repeat("(drop (i32.clz (local.get 0)))", 40'000) + "))";
  const auto main = [](const std::string& code) {
    return R"((func (export "main") (local i32) )" + code + ")";
  };
  const std::string skips[] = {"(br_if 0 (local.get 0)) (br 1)", "(br_table 1 0 (local.get 0))"};
  for (const std::string& skip : skips) {
    EXPECT_EQ(misses_of(main("(block (block " + skip + ")" + filler + ")")), costs::kMiss) << skip;
  }
  // The table's own first turn, and then a goto that passes it by.
  EXPECT_EQ(misses_of(main("(loop (block (block (block (br_table 0 1 2 (local.get 0)))"
                           "(local.set 0 (i32.const 2)) (br 2))" +
                           filler + "))")),
            2 * costs::kMiss);
}

}  // namespace
}  // namespace tercet::wasm
