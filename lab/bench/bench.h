// A run of verified, open-loop load. See docs/performance.md.
#pragma once

#include <optional>

#include "lab/bench/payment_stream.h"
#include "lab/bench/summary.h"
#include "tools/client/cluster.h"

namespace tercet::bench {

struct Plan {
  uint32_t guests = 4;
  std::vector<std::string> existing;    // Guests to use, instead of deploying any.
  api::DeployRequest deployment;        // Its name is the start of the guests' names.
  std::vector<std::string> placements;  // For the first guests: "host,host,host[@gateway]".
  uint32_t guests_per_tenant = 0;       // 0 if the guests have no tenant.
  Bytes wasm;
  uint32_t padding_kib = 0;  // Added to `wasm`, so that no two guests have the same module.
  bool keep = false;         // Leave the guests running.
  uint32_t deployers = 16;   // How many guests may be starting or stopping at once.

  double rate = 2000;  // Requests per second, of all guests together.
  double skew = 1;     // The exponent of the guests' Zipf shares.
  double guest_cap = 5000;
  bool bursts = false;
  // So long after the warm-up, every guest jumps to `guest_cap` for `sale_length`.
  Duration sale_at{};
  Duration sale_length{};
  double churn = 0;  // Guests replaced per minute.
  BodyProfile bodies = BodyProfile::kWide;
  PaymentOptions payments;
  bool cold = false;  // No connection is opened before the run starts.
  // While replies are late, a guest that may not pipeline opens a connection for each request that
  // it is sent in this time. Further requests wait in the generator.
  Duration connections_for = 200ms;
  uint64_t most_unanswered = kMostUnanswered;
  // If not zero, requests leave only at multiples of this, and those of one connection share a
  // packet. Their wait counts as latency. It saves the generator a sleep and a write for each
  // request. It is off because a gateway then has fewer packets and records to take than its
  // clients would send. Turn it on if the generator is what limits a run. See
  // journal/a-cheaper-generator.md.
  Duration gather{};

  std::optional<WallTime> start_at;
  std::string start_file;  // Or where that will appear, as a Unix time, once the guests are ready.
  Duration warmup = 2s;
  Duration duration = 10s;
  uint32_t threads = 0;  // 0 to suit the rate.
  uint64_t seed = 0;
  bool metered = true;

  // Optional. It is given lines of "GUEST,UNIX_SECONDS,MILLISECONDS", a guest's at a time: when
  // each measured request was due, and how long its reply took.
  std::function<void(const std::string&)> on_reply_times;
  std::function<void(const std::string&)> on_progress = [](const std::string&) {};
};

Result<Observations> run(const client::Cluster& cluster, const Plan& plan);

// The plan's load as writes to these members of an etcd cluster, given by their client URLs.
Result<Observations> run_on_etcd(const std::vector<std::string>& members, const Plan& plan);

}  // namespace tercet::bench
