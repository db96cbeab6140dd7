// What a trial found. These are the objects of leak.json.
#pragma once

#include "lab/key/attack.h"
#include "lab/leak/channels.h"

namespace tercet::leak {

struct ChannelResult {
  std::string name;
  uint64_t events = 0;  // While the sender was active, or would have been for a 1.
  Estimate ks;
  Estimate accuracy;
  Estimate bits_per_second;
  Estimate best_minute;         // In bits per second too.
  double best_minute_bits = 0;  // Those two rates, times a minute and the trial's length.
  double bits = 0;
  std::vector<double> quiet_ms;  // Percentiles 0 to 100 during the 0s,
  std::vector<double> noisy_ms;  // and during the 1s.

  bool above_chance() const { return accuracy.low > 0.5 || bits_per_second.low > 0; }
  TERCET_FIELDS(name, events, ks, accuracy, bits_per_second, best_minute, best_minute_bits, bits,
                quiet_ms, noisy_ms)
};

struct TrialResult {
  std::string sender;
  std::string variant;
  uint64_t symbols = 0;
  double symbol_ms = 0;
  uint64_t ones = 0;
  uint64_t missed_symbols = 0;
  uint64_t moves = 0;  // Of the receiver's replicas.
  uint64_t batches = 0;
  uint64_t late_medians = 0;
  uint64_t missed_ticks = 0;
  uint64_t slips = 0;
  unsigned highest_rung = 0;
  unsigned most_slowdown = 0;  // Cuts of its speed by a sixth.
  uint64_t refused = 0;
  double longest_pause_ms = 0;
  double burst_size = 0;                 // Cache misses or bytes, where the steering ended.
  std::vector<ChannelResult> channels;   // In the order of Channel.
  ChannelResult together;                // One decoder for all of the guest's channels.
  std::optional<key::AttackResult> key;  // A key attack has only this, and no channels.

  // For one that was read from a file.
  bool is_whole() const;
  TERCET_FIELDS(sender, variant, symbols, symbol_ms, ones, missed_symbols, moves, batches,
                late_medians, missed_ticks, slips, highest_rung, most_slowdown, refused,
                longest_pause_ms, burst_size, channels, together, key)
};

// `ones` is the chance with which each bit was drawn as a 1.
ChannelResult analyse(std::string name, std::span<const Symbol> symbols, Duration period,
                      double ones = 0.5);

// Fills in `channels` and `together`.
void analyse(ChannelReadings readings, const SymbolSchedule& schedule, double ones,
             TrialResult& into);

}  // namespace tercet::leak
