// One sender against one fresh probe guest, with every channel read at once.
#pragma once

#include "tools/client/cluster.h"
#include "tools/lab/leak/attacks.h"
#include "tools/lab/leak/receiver.h"

namespace tercet::leak {

// What all the trials of a run have in common.
struct Settings {
  api::Deployment deployment;  // The probe's, but for its timing and release rules.
  Bytes probe_wasm;
  Bytes payments_wasm;
  uint32_t symbols = 0;  // Zero for each attack's own,
  Duration active{};     // and likewise.
  double rate = Receiver::Options{}.rate;
  double background_rate = 1500;  // Of verified payments, to guests on the probe's hosts.
  std::string address = Receiver::Options{}.address;
};

struct Trial {
  const Attack* attack = nullptr;
  std::string variant;  // "second-copy" or "scheduled", or one of the controls "none" and "paper".
};

struct ChannelResult {
  std::string name;
  uint64_t events = 0;  // While the sender was active, or would have been for a 1.
  Estimate ks;
  Estimate accuracy;
  Estimate bits_per_second;
  std::vector<double> quiet_ms;  // Percentiles 0 to 100 during the 0s,
  std::vector<double> noisy_ms;  // and during the 1s.

  bool above_chance() const { return accuracy.low > 0.5; }
  TERCET_FIELDS(name, events, ks, accuracy, bits_per_second, quiet_ms, noisy_ms)
};

struct TrialResult {
  std::string sender;
  std::string variant;
  uint64_t symbols = 0;
  double symbol_ms = 0;
  uint64_t missed_symbols = 0;
  uint64_t moves = 0;  // Of the probe's replicas.
  uint64_t batches = 0;
  uint64_t late_medians = 0;
  uint64_t missed_ticks = 0;
  double longest_pause_ms = 0;
  std::vector<ChannelResult> channels;  // In the order of Channel.

  // For one that was read from a file.
  bool is_whole() const;
  TERCET_FIELDS(sender, variant, symbols, symbol_ms, missed_symbols, moves, batches, late_medians,
                missed_ticks, longest_pause_ms, channels)
};

ChannelResult analyse(std::string name, std::span<const Symbol> symbols, Duration period);

// Nothing else may slow the cluster's hosts meanwhile: that would be a second sender.
Result<TrialResult> run_trial(const client::Cluster& cluster, const Settings& settings,
                              const Trial& trial);

}  // namespace tercet::leak
