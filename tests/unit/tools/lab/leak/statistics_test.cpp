#include <gtest/gtest.h>

#include "tools/lab/leak/leak.h"
#include "tools/lab/load/random.h"

namespace tercet::leak {
namespace {

struct Model {
  size_t symbols = 300;
  size_t events = 100;
  double shift = 0;         // Of every reading during a 1.
  double symbol_noise = 0;  // Shared by a symbol's readings, and lingering into the next.
  double stall_chance = 0;  // Of a reading during a 1 being a whole tick late.
  double quantum = 0;
};

// Readings are uniform from 0 to 1 before the model's effects.
std::vector<Symbol> synthesise(const Model& model, uint64_t seed) {
  load::Random random(seed);
  std::vector<Symbol> symbols;
  double level = 0;
  for (const bool bit : draw_bits(model.symbols, ~seed)) {
    level = 0.8 * level + model.symbol_noise * (random.fraction() - 0.5);
    Symbol& symbol = symbols.emplace_back(Symbol{.bit = bit});
    for (size_t event = 0; event < model.events; ++event) {
      double value = random.fraction() + level;
      if (bit) value += model.shift + (random.chance(model.stall_chance) ? 2 : 0);
      if (model.quantum > 0) value = std::floor(value / model.quantum) * model.quantum;
      symbol.during.push_back(static_cast<float>(value));
    }
  }
  return symbols;
}

TrialResult trial_of(std::string variant, const Model& model) {
  const ChannelResult channel = analyse("", synthesise(model, 1), 200ms);
  return {.sender = "cpu", .variant = std::move(variant), .channels = {kChannels, channel}};
}

std::string verdict_on(const Model& model, std::string_view words) {
  const Report report{{trial_of("none", {.shift = 1}), trial_of("second-copy", model)}};
  for (const Claim& claim : judge(report)) {
    if (claim.text.ends_with(words)) return claim.verdict;
  }
  return "";
}

TEST(Distance, BoundsHoldAKnownShift) {
  const Estimate distance = ks_distance(synthesise({.shift = 0.1}, 1), 1);
  EXPECT_LT(distance.low, 0.1);
  EXPECT_GT(distance.high, 0.1);
  EXPECT_LT(distance.high - distance.low, 0.04);
}

TEST(Distance, TiesAreNoDistance) {
  EXPECT_EQ(ks_distance(synthesise({.quantum = 2}, 1), 1).high, 0);
}

TEST(Distance, CorrelatedNoiseWidensTheBoundsAndIsRarelyTakenForALeak) {
  int alarms = 0;
  int beyond_naive_bound = 0;
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    const Estimate distance = ks_distance(synthesise({.symbols = 100, .symbol_noise = 1}, seed), 1);
    alarms += distance.low > 0;
    beyond_naive_bound += distance.value > 1.36 * std::sqrt(2 / 5000.0);
  }
  EXPECT_LE(alarms, 5);
  EXPECT_GE(beyond_naive_bound, 20);
}

TEST(Decoder, IsAtChanceWhenNothingLeaks) {
  Score all;
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    const Score score = decode(synthesise({.events = 20, .symbol_noise = 1}, seed));
    EXPECT_LE(score.accuracy().low, 0.5);
    all = {all.guesses + score.guesses, all.right + score.right};
  }
  EXPECT_NEAR(all.accuracy().value, 0.5, 0.025);
}

TEST(Decoder, ReadsAShiftFarSmallerThanTheScatter) {
  EXPECT_GT(decode(synthesise({.shift = 0.05}, 1)).accuracy().value, 0.9);
}

TEST(Decoder, ReadsAShiftThroughAClockOfWholeTicks) {
  EXPECT_GT(decode(synthesise({.shift = 0.05, .quantum = 1}, 1)).accuracy().value, 0.9);
}

TEST(Decoder, ReadsRareStallsThatTheDistanceBarelyShows) {
  const auto symbols = synthesise({.events = 400, .stall_chance = 0.005}, 1);
  EXPECT_LT(ks_distance(symbols, 1).value, 0.012);
  EXPECT_GT(decode(symbols).accuracy().value, 0.85);
}

TEST(Capacity, IsZeroAtChanceAndOneWhenPerfect) {
  EXPECT_EQ(bits_per_symbol(0.45), 0);
  EXPECT_NEAR(bits_per_symbol(0.89), 0.5, 0.001);
  EXPECT_EQ(bits_per_symbol(1), 1);
}

TEST(Claims, NeedEnoughDataToBeHeld) {
  EXPECT_EQ(verdict_on({.events = 1500}, "KS at most 0.01"), "held");
  EXPECT_EQ(verdict_on({.symbols = 20}, "KS at most 0.01"), "open");
  EXPECT_EQ(verdict_on({.shift = 0.05}, "KS at most 0.01"), "missed");
  EXPECT_EQ(verdict_on({.shift = 0.05}, "at chance"), "missed");
}

TEST(Claims, AnAttackTooWeakToReadOneCopyMissesItsControl) {
  EXPECT_EQ(judge({{trial_of("none", {})}}).at(0).verdict, "missed");
}

TEST(Claims, ThePapersRuleMustShiftTheGuestsClockAndNotOnlyTheReplies) {
  TrialResult trial = trial_of("paper", {.shift = 1});
  EXPECT_EQ(judge({{trial}}).at(0).verdict, "held");
  trial.channels[kGuestClock] = trial_of("paper", {}).channels[kGuestClock];
  EXPECT_EQ(judge({{trial}}).at(0).verdict, "missed");
}

}  // namespace
}  // namespace tercet::leak
