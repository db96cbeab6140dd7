// Turns the figures into verdicts, by the margins of leak.h, and prints both.
#include <algorithm>

#include "lab/leak/leak.h"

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

// Each channel, and the guest's together.
std::vector<ChannelResult> decodings(const TrialResult& trial) {
  std::vector<ChannelResult> all = trial.channels;
  all.insert(all.begin() + kGuestsChannels, trial.together);
  return all;
}

void judge_control(const TrialResult& trial, const Attack& attack, std::vector<Claim>& claims) {
  if (attack.sharing == Sharing::kNothing) {
    claims.push_back(
        {trial.sender, fmt::format("control, {}: nothing is decoded on any channel", trial.variant),
         verdict(std::ranges::none_of(decodings(trial), &ChannelResult::above_chance)), true});
  } else if (trial.variant == "none") {
    const auto decoded = [](const ChannelResult& channel) {
      return channel.accuracy.value >= kControlAccuracy;
    };
    claims.push_back({trial.sender, "control: none is decoded, at least 90% right",
                      verdict(std::ranges::any_of(decodings(trial), decoded)), true});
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

  for (size_t at = kClosedLoop; at <= kOwnCall; ++at) {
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

// The highest of several 95% bounds is a 95% bound on the highest of their rates, so looking at
// many channels needs no allowance here.
void judge_rates(const TrialResult& trial, const Attack& attack, std::vector<Claim>& claims) {
  const double margin = attack.sharing == Sharing::kOneHost   ? kOneHostMargin
                        : attack.sharing == Sharing::kGateway ? kGatewayMargin
                                                              : kSecondHostMargin;
  // Silence proves little if the sender was not sending.
  const bool was_sent = trial.missed_symbols * 10 <= trial.ones;
  const auto claim = [&](std::span<const ChannelResult> channels, const char* which,
                         bool required) {
    Estimate most;
    for (const ChannelResult& channel : channels) {
      most.low = std::max(most.low, channel.bits_per_second.low);
      most.high = std::max(most.high, channel.bits_per_second.high);
    }
    claims.push_back({trial.sender,
                      fmt::format("{}: {} at most {:g} bit/s", trial.variant, which, margin),
                      verdict(was_sent && most.high <= margin, most.low > margin), required});
  };
  const std::vector<ChannelResult> all = decodings(trial);
  claim(std::span(all).first(kGuestsChannels + 1), "(a) to (i)", trial.variant == "scheduled");
  claim(std::span(all).subspan(kGuestsChannels + 1), "the gateway's own answers", false);
}

void judge_key(const TrialResult& trial, const Attack& attack, std::vector<Claim>& claims) {
  const key::AttackResult& outcome = trial.key.value();
  if (attack.sharing == Sharing::kNothing) {
    claims.push_back({trial.sender, "control: no key is received",
                      verdict(outcome.key_bits <= kKeyBitsByChance), true});
  } else if (attack.sharing == Sharing::kOneHost) {
    const double margin = to_seconds(kKeyMargin);
    const bool came = outcome.seconds_to_128_bits && *outcome.seconds_to_128_bits <= margin;
    claims.push_back({trial.sender, "no key of 128 bits in an hour",
                      verdict(outcome.seconds >= margin, came), true});
  }
}

std::string describe(const TrialResult& trial) {
  if (trial.key) {
    return fmt::format("\n{} against {}:\n{}", trial.sender, trial.variant, describe(*trial.key));
  }
  std::string text = fmt::format(
      "\n{} against {}: {} symbols of {:g} ms, {} not sent, {} moves; of {} batches {} late, {} "
      "outputs missed their tick; {} refused; longest pause {:.0f} ms",
      trial.sender, trial.variant, trial.symbols, trial.symbol_ms, trial.missed_symbols,
      trial.moves, trial.batches, trial.late_medians, trial.missed_ticks, trial.refused,
      trial.longest_pause_ms);
  text += fmt::format("; {} slips, up to rung {} and {} cuts of its speed by a sixth", trial.slips,
                      trial.highest_rung, trial.most_slowdown);
  if (trial.burst_size > 0) text += fmt::format("; bursts of {:.0f}", trial.burst_size);
  text += '\n';
  for (const ChannelResult& channel : decodings(trial)) {
    if (channel.events == 0) continue;
    const bool timed = !channel.quiet_ms.empty();
    text += fmt::format(
        "  {:<20}{:>8}  {:<17}{:5.1f}% ({:5.1f}%)  {:6.3f} ({:6.3f})  {:6.3f} ({:6.3f})  "
        "{:6.0f} {:6.0f}        {:<15}{}\n",
        channel.name, channel.events,
        timed ? fmt::format("{:.4f} ({:.4f})", channel.ks.value, channel.ks.high) : "",
        100 * channel.accuracy.value, 100 * channel.accuracy.high, channel.bits_per_second.value,
        channel.bits_per_second.high, channel.best_minute.value, channel.best_minute.high,
        channel.best_minute_bits, channel.bits,
        timed ? fmt::format("{:7.3f} {:7.3f}", channel.quiet_ms[50], channel.noisy_ms[50]) : "",
        channel.above_chance() ? "  leaks" : "");
  }
  return text;
}

}  // namespace

std::vector<Claim> judge(const LeakReport& report) {
  std::vector<Claim> claims;
  for (const TrialResult& trial : report.trials) {
    const Attack* attack = find_attack(trial.sender);
    if (!attack) continue;
    if (trial.key) {
      judge_key(trial, *attack, claims);
    } else if (attack->sharing == Sharing::kNothing || trial.variant == "none" ||
               trial.variant == "paper") {
      judge_control(trial, *attack, claims);
    } else if (attack->by_guest()) {
      judge_rates(trial, *attack, claims);
    } else if (const TrialResult* unprotected = report.find(trial.sender, "none")) {
      judge_protected(trial, *unprotected, claims);
    }
  }
  return claims;
}

std::string describe(const LeakReport& report) {
  std::string text = fmt::format("  {:<20}{:>8}  {:<17}{:<17}{:<17}{:<17}{:<21}{}\n", "channel",
                                 "events", "KS (bound)", "decoded (bound)", "bits/s (bound)",
                                 "best minute", "bits: minute, trial", "median ms: 0, 1");
  for (const TrialResult& trial : report.trials) text += describe(trial);
  text +=
      "\nBounds are 95% upper bounds. A claim is held if its bound is inside the margin (KS 0.01,\n"
      "60% decoded, or the rate named), missed if the evidence is against it, and otherwise "
      "open.\n\n";
  for (const Claim& claim : report.claims) {
    text += fmt::format("{:<8}{:<33}{}\n", claim.verdict, claim.sender, claim.text);
  }
  return text;
}

}  // namespace tercet::leak
