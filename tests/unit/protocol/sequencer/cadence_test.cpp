#include "protocol/sequencer/cadence.h"

#include <gtest/gtest.h>

namespace tercet::protocol {
namespace {

using enum Cadence::Choice;

constexpr Timing kTiming{.tick = 5ms, .grace = 25ms};
constexpr size_t kMany = 100;

Cadence::Choice step(Cadence& cadence, Duration tick, size_t inputs, Duration waited = 1ms) {
  return cadence.on_tick(RealTime(tick), {inputs, RealTime(tick - waited)});
}

TEST(Cadence, RenewsOffersOnlyAfterALull) {
  Cadence cadence(kTiming);
  EXPECT_EQ(step(cadence, 100ms, kMany), kRenewOffers);
  EXPECT_EQ(step(cadence, 105ms, kMany), kSeal);
  EXPECT_EQ(step(cadence, 125ms, kMany), kSeal);
  EXPECT_EQ(step(cadence, 150ms, kMany), kRenewOffers);
}

TEST(Cadence, KeepsAFewNewInputsForAnEvenTick) {
  Cadence cadence(kTiming);
  EXPECT_EQ(step(cadence, 95ms, 1), kRenewOffers);
  EXPECT_EQ(step(cadence, 100ms, 1), kSeal);
  EXPECT_EQ(step(cadence, 105ms, 1), kWait);
  EXPECT_EQ(step(cadence, 110ms, 1), kSeal);
  EXPECT_EQ(step(cadence, 115ms, 1, 6ms), kSeal) << "what overflowed a batch has waited already";
  EXPECT_EQ(step(cadence, 120ms, 1), kSeal);
}

TEST(Cadence, RenewsOffersRatherThanWaitUntilTheyHaveLapsed) {
  Cadence cadence(kTiming);
  EXPECT_EQ(step(cadence, 100ms, 1), kRenewOffers);
  EXPECT_EQ(step(cadence, 105ms, 1), kSeal);
  EXPECT_EQ(step(cadence, 125ms, 1), kRenewOffers);
}

TEST(Cadence, PutsNoInputOffTwiceHoweverLateTheGatewayIs) {
  Cadence cadence(kTiming);
  EXPECT_EQ(step(cadence, 100ms, 1), kRenewOffers);
  EXPECT_EQ(step(cadence, 205ms, 1), kSeal);
  EXPECT_EQ(step(cadence, 215ms, 1), kWait);
  EXPECT_EQ(step(cadence, 305ms, 1), kSeal);
}

TEST(Cadence, SealsOnEveryTickWhereNoOffersAreTaken) {
  for (const Timing timing : {Timing{.rule = TimingRule::kPaper}, Timing{.rule = TimingRule::kNone},
                              Timing{.tick = 5ms, .grace = 9ms}}) {
    Cadence cadence(timing);
    EXPECT_EQ(step(cadence, 105ms, 1), kSeal);
  }
}

}  // namespace
}  // namespace tercet::protocol
