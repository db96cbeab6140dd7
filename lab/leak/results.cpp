#include "lab/leak/results.h"

#include "lab/leak/decoder.h"
#include "lab/leak/information.h"
#include "lab/load/side_by_side.h"

namespace tercet::leak {
namespace {

ChannelResult score(std::string name, const Features& features, const std::vector<bool>& bits,
                    Duration period, double ones) {
  const std::vector<Guess> guesses = decode(features, bits, ones);
  const Estimate mean = bits_per_second(guesses, period);
  const Estimate best = best_minute(guesses, period);
  const double seconds = to_seconds(period * bits.size());
  return {.name = std::move(name),
          .accuracy = accuracy_of(guesses),
          .bits_per_second = mean,
          .best_minute = best,
          .best_minute_bits = best.value * std::min(seconds, 60.0),
          .bits = mean.value * seconds};
}

}  // namespace

bool TrialResult::is_whole() const {
  if (key) return channels.empty();
  return channels.size() == kChannels && std::ranges::all_of(channels, [](const auto& channel) {
           return channel.quiet_ms.size() == 101 && channel.noisy_ms.size() == 101;
         });
}

ChannelResult analyse(std::string name, std::span<const Symbol> symbols, Duration period,
                      double ones) {
  std::vector<bool> bits;
  for (const Symbol& symbol : symbols) bits.push_back(symbol.bit);
  ChannelResult result = score(std::move(name), features_of(symbols), bits, period, ones);
  result.ks = ks_distance(symbols, 1);
  for (const bool bit : {false, true}) {
    const std::vector<float> values = pooled(symbols, bit);
    result.events += values.size();
    for (int percent = 0; percent <= 100; ++percent) {
      const double value = values.empty() ? 0 : quantile(values, percent / 100.0);
      (bit ? result.noisy_ms : result.quiet_ms).push_back(std::round(value * 1e3) / 1e3);
    }
  }
  return result;
}

void analyse(ChannelReadings readings, const SymbolSchedule& schedule, double ones,
             TrialResult& into) {
  std::array<std::vector<Symbol>, kChannels> seen;
  for (size_t channel = 0; channel < kChannels; ++channel) {
    seen[channel] = sort_into_symbols(std::move(readings[channel]), schedule);
  }
  const auto decode_together = [&] {
    Features all;
    for (size_t channel = 0; channel < kGuestsChannels; ++channel) {
      std::ranges::move(features_of(seen[channel]), std::back_inserter(all));
    }
    into.together = score("(a) to (i) together", all, schedule.bits, schedule.period, ones);
  };
  into.channels.resize(kChannels);
  load::side_by_side(1 + kChannels, 2, [&](size_t job) -> Result<> {
    if (job == 0) {
      decode_together();
    } else {
      into.channels[job - 1] =
          analyse(kChannelNames[job - 1], seen[job - 1], schedule.period, ones);
    }
    return {};
  });
  for (const ChannelResult& channel : std::span(into.channels).first(kGuestsChannels)) {
    into.together.events += channel.events;
  }
}

}  // namespace tercet::leak
