#include "guest/wasm/cache_model.h"

#include <gtest/gtest.h>

#include <random>

#include "fixture.h"

namespace tercet::wasm {
namespace {

constexpr uint64_t kLine = CacheModel::kLineSize;
constexpr uint64_t kMebibyte = 1 << 20;
constexpr int kAccesses = 100'000;
constexpr uint32_t kMissOnANewPage = costs::kMiss + costs::kPageWalk;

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
  EXPECT_EQ(cost_of_random_accesses(256 << 10), 0);
  EXPECT_LE(cost_of_random_accesses(768 << 10), costs::kSecondLevelHit);
  EXPECT_GT(cost_of_random_accesses(4 * kMebibyte), 0.7 * costs::kMiss);
  EXPECT_GT(cost_of_random_accesses(64 * kMebibyte), 0.95 * costs::kMiss);
}

TEST(CacheModel, ChargesLittleForLongScansInEitherDirection) {
  EXPECT_LE(steady_cost([](int i) { return i * kLine; }), costs::kPrefetchedMiss + 1);
  EXPECT_LE(steady_cost([](int i) { return 32 * kMebibyte - i * kLine; }),
            costs::kPrefetchedMiss + 1);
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
  EXPECT_EQ(cache.access(kMebibyte), kMissOnANewPage + costs::kFirstTouch);
  EXPECT_EQ(cache.access(kMebibyte + 1024), costs::kMiss);
}

TEST(CacheModel, ChargesForFewLinesThatLieOnManyPages) {
  EXPECT_LE(steady_cost([](int i) { return i % 1000 * (4096 + kLine); }), costs::kSecondLevelHit);
  EXPECT_EQ(steady_cost([](int i) { return i % 2000 * (4096 + kLine); }), kMissOnANewPage);
}

// Of memory or code, within a range that is anything from one line to 16 MiB.
uint64_t uneven_address(std::mt19937_64& random) {
  const uint64_t range = kLine << random() % 19;
  const uint64_t offset = random() % range;
  return random() % 4 == 0 ? CacheModel::of_code(offset) : offset;
}

Bytes state_of(const CacheModel& cache) {
  Bytes state;
  cache.save(state);
  return state;
}

TEST(CacheModel, ChargesTheSameHoweverItIsWatchedAndRestored) {
  for (const bool is_of_format3 : {false, true}) {
    const auto fresh = [&] {
      auto cache = std::make_unique<CacheModel>();
      if (is_of_format3) cache->use_format3();
      return cache;
    };
    auto plain = fresh(), disturbed = fresh();
    std::mt19937_64 random(is_of_format3 ? 3 : 4);
    for (int i = 1; i <= 5 * kAccesses; ++i) {
      // Dense runs fill the levels, and the rest pushes pages out.
      const uint64_t address =
          i / 70'000 % 2 == 0 ? uneven_address(random) : random() % (2 * kMebibyte);
      ASSERT_EQ(disturbed->access(address), plain->access(address)) << i;
      ASSERT_TRUE(disturbed->hits(address));
      if (i % 3001 == 0) disturbed->begin_watch();
      if (i % 50'000 != 0) continue;
      const Bytes state = state_of(*std::exchange(disturbed, fresh()));
      ASSERT_EQ(state, state_of(*plain));
      Decoder decoder(state);
      ASSERT_TRUE(disturbed->restore(decoder));
    }
  }
}

// Both figures are from the last release's model.
TEST(CacheModel, OfFormat3ChargesAndSavesAsThatFormatDid) {
  CacheModel cache;
  cache.use_format3();
  std::mt19937_64 random(kAccesses);
  uint64_t cost = 0;
  for (int i = 0; i < 10 * kAccesses; ++i) cost += cache.access(uneven_address(random));
  EXPECT_EQ(cost, 71'637'408);
  EXPECT_EQ(to_hex(sha256(state_of(cache))).substr(0, 16), "1c51dddd65160d92");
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
        kMissOnANewPage + costs::kFirstTouch)
        << access;
  }
}

TEST(Clock, ChargesForReachingColdCodeOnlyInALargeModule) {
  const auto jump_over = [](size_t steps) {
    return R"((func (export "main") (local i32) (if (local.get 0) (then )" +
           repeat("(drop (i32.clz (local.get 0)))", steps) + ")))";
  };
  EXPECT_EQ(misses_of(jump_over(1'000)), 0);
  EXPECT_EQ(misses_of(jump_over(40'000)), kMissOnANewPage);
}

TEST(Clock, ChargesForEveryKindOfJumpToColdCode) {
  const std::string filler =
      "(if (local.get 0) (then " + repeat("(drop (i32.clz (local.get 0)))", 40'000) + "))";
  const auto main = [](const std::string& code) {
    return R"((func (export "main") (local i32) )" + code + ")";
  };
  const std::string skips[] = {"(br_if 0 (local.get 0)) (br 1)", "(br_table 1 0 (local.get 0))"};
  for (const std::string& skip : skips) {
    EXPECT_EQ(misses_of(main("(block (block " + skip + ")" + filler + ")")), kMissOnANewPage)
        << skip;
  }
  // The table's own first turn, and then a goto that passes it by.
  EXPECT_EQ(misses_of(main("(loop (block (block (block (br_table 0 1 2 (local.get 0)))"
                           "(local.set 0 (i32.const 2)) (br 2))" +
                           filler + "))")),
            2 * kMissOnANewPage);
}

}  // namespace
}  // namespace tercet::wasm
