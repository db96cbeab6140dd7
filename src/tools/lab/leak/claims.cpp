// Turns the figures into verdicts, by the margins of leak.h, and prints both.
#include <algorithm>

#include "tools/lab/leak/leak.h"

namespace tercet::leak {
namespace {

const char* verdict(bool held, bool missed) { return missed ? "missed" : held ? "held" : "open"; }
const char* verdict(bool held) { return verdict(held, !held); }

const char* at_chance(const ChannelResult& channel) {
  return verdict(channel.accuracy.high <= kAccuracyMargin, channel.above_chance());
}

bool shifted(const ChannelResult& channel) {
  return channel.ks.low > kKsMargin || channel.above_chance();
}

void judge_control(const TrialResult& trial, std::vector<Claim>& claims) {
  if (trial.sender == kNoSender.name) {
    claims.push_back({trial.sender, "control: nothing is decoded on any channel",
                      verdict(std::ranges::none_of(trial.channels, &ChannelResult::above_chance)),
                      true});
  } else if (trial.variant == "none") {
    const auto decoded = [](const ChannelResult& channel) {
      return channel.accuracy.value >= kControlAccuracy;
    };
    claims.push_back({trial.sender, "control: none is decoded, at least 90% right",
                      verdict(std::ranges::any_of(trial.channels, decoded)), true});
  } else if (trial.sender == "pause-10s") {
    // The replica is replaced early in each of only ten pauses: too little of (a) moves to show.
    claims.push_back({trial.sender, "control: paper shows a shift",
                      verdict(std::ranges::any_of(trial.channels, shifted)), true});
  } else {
    claims.push_back({trial.sender, "control: paper shifts (a)",
                      verdict(shifted(trial.channels[kGuestClock])), true});
  }
}

void judge_protected(const TrialResult& trial, const TrialResult& unprotected,
                     std::vector<Claim>& claims) {
  const auto claim = [&](const ChannelResult& channel, std::string_view text, const char* outcome) {
    claims.push_back({trial.sender, fmt::format("{}: {} {}", trial.variant, channel.name, text),
                      outcome, &channel == &trial.channels[kGuestClock]});
  };
  const ChannelResult& clock = trial.channels[kGuestClock];
  claim(clock, "at chance", at_chance(clock));
  claim(clock, "KS at most 0.01", verdict(clock.ks.high <= kKsMargin, clock.ks.low > kKsMargin));

  for (size_t at = kClosedLoop; at < kChannels; ++at) {
    const ChannelResult& channel = trial.channels[at];
    if (trial.variant == "scheduled") {
      claim(channel, "at chance", at_chance(channel));
      continue;
    }
    const double limit = unprotected.channels[at].bits_per_second.value * kShareOfUnprotected;
    claim(channel, "at most a tenth of none's bits/s",
          verdict(channel.bits_per_second.high <= limit, channel.bits_per_second.low > limit));
  }
}

std::string describe(const TrialResult& trial) {
  std::string text = fmt::format(
      "\n{} against {}: {} symbols of {:g} ms, {} not sent, {} moves; of {} batches {} late, {} "
      "outputs missed their tick; longest pause {:.0f} ms\n",
      trial.sender, trial.variant, trial.symbols, trial.symbol_ms, trial.missed_symbols,
      trial.moves, trial.batches, trial.late_medians, trial.missed_ticks, trial.longest_pause_ms);
  for (const ChannelResult& channel : trial.channels) {
    text += fmt::format(
        "  {:<20}{:>8}  {:.4f} ({:.4f})  {:5.1f}% ({:5.1f}%)  {:6.2f} ({:6.2f})  {:7.3f} "
        "{:7.3f}{}\n",
        channel.name, channel.events, channel.ks.value, channel.ks.high,
        100 * channel.accuracy.value, 100 * channel.accuracy.high, channel.bits_per_second.value,
        channel.bits_per_second.high, channel.quiet_ms[50], channel.noisy_ms[50],
        channel.above_chance() ? "  leaks" : "");
  }
  return text;
}

}  // namespace

std::vector<Claim> judge(const Report& report) {
  std::vector<Claim> claims;
  for (const TrialResult& trial : report.trials) {
    if (trial.sender == kNoSender.name || trial.variant == "none" || trial.variant == "paper") {
      judge_control(trial, claims);
    } else if (const TrialResult* unprotected = report.find(trial.sender, "none")) {
      judge_protected(trial, *unprotected, claims);
    }
  }
  return claims;
}

std::string describe(const Report& report) {
  std::string text =
      fmt::format("  {:<20}{:>8}  {:<17}{:<17}{:<17}{}\n", "channel", "events", "KS (bound)",
                  "decoded (bound)", "bits/s (bound)", "median ms: 0, 1");
  for (const TrialResult& trial : report.trials) text += describe(trial);
  text +=
      "\nBounds are 95% upper bounds. A claim is held if its bound is inside the margin (KS 0.01,\n"
      "60% decoded), missed if the evidence is against it, and otherwise open.\n\n";
  for (const Claim& claim : report.claims) {
    text += fmt::format("{:<8}{:<17}{}\n", claim.verdict, claim.sender, claim.text);
  }
  return text;
}

}  // namespace tercet::leak
