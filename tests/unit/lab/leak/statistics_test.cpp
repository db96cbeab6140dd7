#include <gtest/gtest.h>

#include "lab/leak/information.h"
#include "lab/leak/leak.h"
#include "lab/load/random.h"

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

ChannelResult analysed(const std::vector<Symbol>& symbols) { return analyse("", symbols, 200ms); }

TrialResult trial_of(std::string variant, const Model& model) {
  const ChannelResult channel = analysed(synthesise(model, 1));
  return {.sender = "cpu", .variant = std::move(variant), .channels = {kChannels, channel}};
}

std::string verdict_on(const Model& model, std::string_view words) {
  const LeakReport report{{trial_of("none", {.shift = 1}), trial_of("second-copy", model)}};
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
  double sum = 0;
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    const ChannelResult result = analysed(synthesise({.events = 20, .symbol_noise = 1}, seed));
    EXPECT_FALSE(result.above_chance());
    sum += result.accuracy.value;
  }
  EXPECT_NEAR(sum / 20, 0.5, 0.025);
}

TEST(Decoder, ReadsAShiftFarSmallerThanTheScatter) {
  EXPECT_GT(analysed(synthesise({.shift = 0.05}, 1)).accuracy.value, 0.9);
}

TEST(Decoder, ReadsAShiftThroughAClockOfWholeTicks) {
  EXPECT_GT(analysed(synthesise({.shift = 0.05, .quantum = 1}, 1)).accuracy.value, 0.9);
}

TEST(Decoder, ReadsRareStallsThatTheDistanceBarelyShows) {
  const auto symbols = synthesise({.events = 400, .stall_chance = 0.005}, 1);
  EXPECT_LT(ks_distance(symbols, 1).value, 0.012);
  EXPECT_GT(analysed(symbols).accuracy.value, 0.85);
}

TEST(Decoder, ReadsWhatNoLinearRuleCan) {
  load::Random random(1);
  std::vector<Symbol> symbols;
  for (const bool bit : draw_bits(2000, 2)) {
    // Early or late for a 1, and in between for a 0.
    const double value = random.fraction() + (bit ? 2.0 * random.chance(0.5) : 1);
    symbols.push_back({.bit = bit, .during = {static_cast<float>(value)}});
  }
  EXPECT_GT(analysed(symbols).accuracy.value, 0.9);
}

TEST(Decoder, CountsRareSlipsThatAccuracyHides) {
  // One 1 in fifty slips. That is 0.0101 bits a symbol, but only 51% right.
  const auto symbols = synthesise({.symbols = 12'000, .events = 1, .stall_chance = 0.02}, 1);
  const ChannelResult result = analyse("", symbols, 20ms);
  EXPECT_LT(result.accuracy.value, 0.53);
  EXPECT_GT(result.bits_per_second.low, 0.1);
  EXPECT_GT(result.bits_per_second.high, 0.0101 * 50);
}

TEST(Decoder, GetsManyBitsFromEachOfAFewOnes) {
  constexpr double kOnes = 1.0 / 250;  // 0.0376 bits a symbol.
  load::Random random(1);
  std::vector<Symbol> symbols;
  for (const bool bit : draw_bits(12'000, 2, kOnes)) {
    symbols.push_back({.bit = bit, .during = {static_cast<float>(random.fraction() + 10 * bit)}});
  }
  EXPECT_NEAR(analyse("", symbols, 20ms, kOnes).bits_per_second.value, 0.0376 * 50, 0.6);
}

// Guesses at 50 symbols a second, which are right with a chance that depends on the symbol.
std::vector<Guess> guesses_of(size_t count, uint64_t seed, const auto& chance_of_right) {
  load::Random random(seed);
  std::vector<Guess> guesses;
  for (uint32_t symbol = 0; symbol < count; ++symbol) {
    const bool bit = random.chance(0.5);
    const auto sureness = static_cast<float>(random.fraction());
    guesses.push_back(
        {symbol, bit, random.chance(chance_of_right(symbol)) == bit ? sureness : -sureness});
  }
  return guesses;
}

double binary_rate(double right) {
  return 50 * (1 + right * std::log2(right) + (1 - right) * std::log2(1 - right));
}

TEST(Information, IsThatOfABinaryChannel) {
  const auto rate = [](double right) {
    return bits_per_second(guesses_of(20'000, 1, [&](size_t) { return right; }), 20ms);
  };
  EXPECT_NEAR(rate(1).value, 50, 0.05);
  EXPECT_NEAR(rate(0.89).value, 25, 1);
  EXPECT_EQ(rate(0.5).low, 0);
  EXPECT_LT(rate(0.5).high, kOneHostMargin / 2);
}

TEST(Information, BoundHoldsForALeakThatComesAndGoes) {
  int too_low = 0;
  for (uint64_t seed = 1; seed <= 60; ++seed) {
    // Each spell of two seconds leaks or not. Over all time, 60% of the guesses are right.
    const std::vector<bool> leaks = draw_bits(40, ~seed, 0.25);
    const auto guesses =
        guesses_of(4000, seed, [&](size_t at) { return leaks[at / 100] ? 0.9 : 0.5; });
    too_low += bits_per_second(guesses, 20ms).high < binary_rate(0.6);
  }
  EXPECT_LE(too_low, 6);
}

TEST(Information, BestMinuteFindsABurstAndGainsNothingByBeingChosen) {
  const auto burst = [](size_t at) { return at >= 6000 && at < 9000 ? 0.8 : 0.5; };
  EXPECT_NEAR(best_minute(guesses_of(18'000, 1, burst), 20ms).value, binary_rate(0.8), 2);

  double chosen = 0;
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    chosen += best_minute(guesses_of(18'000, seed, [](size_t) { return 0.6; }), 20ms).value / 10;
  }
  EXPECT_NEAR(chosen, binary_rate(0.6), 0.25);
}

TEST(Claims, AGuestsRateIsHeldOnlyByItsBoundAndOnlyIfItWasSending) {
  const auto verdict = [](Estimate rate, uint64_t missed) {
    TrialResult trial{.sender = "reply-edge", .variant = "scheduled", .ones = 100};
    trial.missed_symbols = missed;
    trial.channels.resize(kChannels);
    trial.channels[kClosedLoop].bits_per_second = rate;
    return judge({{trial}}).at(0).verdict;
  };
  EXPECT_EQ(verdict({0, 0, 0.09}, 0), "held");
  EXPECT_EQ(verdict({0, 0, 0.09}, 50), "open");
  EXPECT_EQ(verdict({0, 0, 0.11}, 0), "open");
  EXPECT_EQ(verdict({0.3, 0.11, 0.5}, 0), "missed");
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
