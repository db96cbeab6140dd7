#include <gmock/gmock.h>

#include "fixture.h"
#include "guest/binary/costs.h"
#include "guest/binary/limits.h"

namespace tercet::wasm {
namespace {

using testing::Each;
using testing::ElementsAre;

TEST(Clock, CountsOnlyTheInstructionsThatRan) {
  Started guest(R"(
    (func (export "main") (local $left i32)
      (local.set $left (i32.const 10))                                             ;; 2
      (loop $again
        (if (i32.and (local.get $left) (i32.const 1))                              ;; 4 x 10
          (then nop)                                                               ;; 1 x 5
          (else nop nop nop))                                                      ;; 3 x 5
        (br_if $again (local.tee $left (i32.sub (local.get $left) (i32.const 1))))));; 5 x 10
  )");
  guest.results();
  EXPECT_EQ(guest.instance.instructions(), 2 + 40 + 5 + 15 + 50);
}

TEST(Clock, ChargesSlowInstructionsWhatTheirNeighboursDoNotPayFor) {
  const auto count = [](const std::string& body) {
    Started guest(R"((func (export "main") (local f64) )" + body + ")");
    guest.results();
    return guest.instance.instructions();
  };
  const std::string root = "(drop (f64.sqrt (local.get 0)))";  // 26 cycles.
  EXPECT_EQ(count(repeat(root, 100)), 650);
  EXPECT_EQ(count(repeat("nop ", 8) + root), 8 + 3);
  EXPECT_EQ(count(repeat("nop ", 8) + "(loop " + root + ")"), 8 + 6);
}

TEST(Clock, ChargesForSubnormalOperandsAndResults) {
  const auto surcharges = [](const std::string& value) {
    Started guest(R"((func (export "main") (drop ()" + value + ")))");
    guest.results();
    return guest.instance.surcharges();
  };
  EXPECT_EQ(surcharges("f64.mul (f64.const 0x1p-1022) (f64.const -0)"), 0);
  EXPECT_EQ(surcharges("f64.mul (f64.const 0x1p-1022) (f64.const -0.5)"), costs::kSubnormal);
  EXPECT_EQ(surcharges("f32.div (f32.const 1) (f32.const 0x1p-149)"), costs::kSubnormal);
  EXPECT_EQ(surcharges("f64.sqrt (f64.const 0x1p-1074)"), costs::kSubnormal);
}

TEST(Clock, ChargesBulkOperationsBySize) {
  Started guest(R"((memory 64) (table 1000 funcref)
    (func (export "main")
      (memory.fill (i32.const 0) (i32.const 7) (i32.const 800000))
      (memory.copy (i32.const 1) (i32.const 0) (i32.const 80000))
      (table.fill 0 (i32.const 0) (ref.null func) (i32.const 1000))))");
  guest.results();
  EXPECT_EQ(guest.instance.instructions() - guest.instance.surcharges(),
            12 + 100'000 + 10'000 + 500);
  // The fill touches 196 pages for the first time, and the copy's two ranges lie in 20 of them.
  // Each range is done in pieces, so it may miss twice in a page: at its start and at a piece's
  // end.
  EXPECT_GE(guest.instance.surcharges(), 196 * costs::kFirstTouch);
  EXPECT_LE(guest.instance.surcharges(),
            196 * costs::kFirstTouch + 2 * (196 + 2 * 20) * costs::kMiss);
}

TEST(Limit, IsNeverOverrunByMuchWhateverTheGuestDoes) {
  const std::string guests[] = {
      R"((func (export "main") (loop (br 0))))",
      R"((func (export "main") (loop (br_table 0 0 (i32.const 5)))))",
      R"((func (export "main") )" + repeat("(drop (i32.clz (i32.const 1)))", 40'000) + ")",
      R"((func (export "main") (call $heavy) (br 0)) (func $heavy (local)" +
          repeat(" i64", 50'000) + ") (call $heavy))",
      R"((memory 2048) (func (export "main")
           (memory.fill (i32.const 0) (i32.const 1) (i32.const 0x8000000))))",
  };
  for (const std::string& text : guests) {
    Started guest(text, 128 << 20);
    ASSERT_EQ(guest.instance.run(20'000), Stop::kLimit) << text.substr(0, 80);
    EXPECT_GE(guest.instance.instructions(), 20'000);
    EXPECT_LE(guest.instance.instructions(), 30'000);
  }
}

TEST(Limit, HidesAHostCallOrATrapThatComesAtOrAfterIt) {
  Started guest(R"((import "host" "ask" (func $ask (param i32) (result i32)))
    (func (export "main") (drop (i32.div_u (i32.const 1) (call $ask (i32.const 42))))))");
  Instance& instance = guest.instance;
  EXPECT_EQ(instance.run(3), Stop::kLimit);
  ASSERT_EQ(instance.run(4), Stop::kHostCall);
  EXPECT_THAT(
      std::vector(instance.host_call().arguments.begin(), instance.host_call().arguments.end()),
      ElementsAre(42));

  instance.charge(100);
  instance.finish_host_call(0xffffffff00000000);
  EXPECT_EQ(instance.run(107), Stop::kLimit);
  ASSERT_EQ(instance.run(108), Stop::kTrapped);
  EXPECT_EQ(instance.trap(), Trap::kDivideByZero);
}

TEST(Determinism, ArithmeticGivesOnlyTheCanonicalNan) {
  Started guest(R"((func (export "main") (result f32 f32 f32 f32 f32 f32)
    (f32.div (f32.const 0) (f32.const 0))
    (f32.sqrt (f32.const -1))
    (f32.add (f32.const -nan:0x123) (f32.const nan:0x456))
    (f32.min (f32.const 1) (f32.const -nan:0x123))
    (f32.nearest (f32.const -nan:0x123))
    (f32.demote_f64 (f64.const -nan:0xfffffffffffff))))");
  EXPECT_THAT(guest.results(), Each(0x7fc00000));
}

TEST(Determinism, RecursionEndsAtTheFixedDepth) {
  Started guest(R"((func $main (export "main") (call $main)))");
  ASSERT_EQ(guest.instance.run(kForEver), Stop::kTrapped);
  EXPECT_EQ(guest.instance.trap(), Trap::kStackExhausted);
  EXPECT_EQ(guest.instance.instructions(), 2 * (limits::kCallDepth + 1));
}

TEST(Determinism, GrowthEndsAtTheFixedLimits) {
  Started guest(R"((memory 1) (table 1 funcref)
    (func (export "main") (result i32 i32 i32 i32)
      (memory.grow (i32.const 63)) (memory.grow (i32.const 1))
      (table.grow 0 (ref.null func) (i32.const 131071))
      (table.grow 0 (ref.null func) (i32.const 1))))");
  EXPECT_THAT(guest.results(), ElementsAre(1, 0xffffffff, 1, 0xffffffff));
}

TEST(Memory, StoreAcrossTwoPagesMarksBoth) {
  Started guest(R"((memory 1) (func (export "main") (i64.store (i32.const 4095) (i64.const -1))))");
  guest.results();
  Delta delta;
  guest.memory->commit(delta);
  EXPECT_THAT(delta.pages, ElementsAre(0, 1));
}

TEST(Memory, LongOverlappingCopiesMoveAsIfAtOnce) {
  for (const auto& [to, from] : {std::pair(1000, 3), std::pair(3, 1000)}) {
    Started guest(fmt::format(R"((memory 4) (func (export "main")
      (memory.copy (i32.const {}) (i32.const {}) (i32.const 200000))))",
                              to, from));
    Bytes expected;
    while (expected.size() < 201'000) expected += std::to_string(expected.size());
    guest.memory->write(0, expected);
    guest.results();
    expected.replace(to, 200'000, expected.substr(from, 200'000));
    EXPECT_TRUE(guest.memory->read(0, expected.size()) == expected);
  }
}

}  // namespace
}  // namespace tercet::wasm
