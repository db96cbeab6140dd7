// The result of a run, as `tercet bench --json` prints it and `--merge` reads it.
#pragma once

#include <span>

#include "common/base/result.h"
#include "lab/bench/figures.h"
#include "lab/bench/meter.h"
#include "lab/bench/slip_tally.h"

namespace tercet::bench {

struct GuestSummary {
  std::string name;
  std::vector<std::string> hosts;  // When it started.
  double rate = 0;                 // What it was offered, per second.
  uint64_t replies = 0;
  double p50_ms = 0;
  double p99_ms = 0;
  double longest_stall_ms = 0;
  double longest_gap_ms = 0;  // With no reply. Unlike a stall, a refusal does not end it.

  TERCET_FIELDS(name, hosts, rate, replies, p50_ms, p99_ms, longest_stall_ms, longest_gap_ms)
};

// What was observed. It holds no averages, so that those of several machines add up.
struct Observations {
  std::vector<uint64_t> seeds;
  WallTime measured_from;
  Duration duration{};
  Figures figures;
  std::vector<GuestSummary> guests;
  load::Histogram start_to_first_reply;  // Of the guests that churn started.
  uint64_t failed_starts = 0;
  Cost cost;
  uint64_t resident_bytes = 0;  // Of all the system's processes, at the end.
  double generator_cpu_seconds = 0;
  std::optional<SlipSummary> schedule;  // Empty if unmetered, or if no guest has one.

  TERCET_FIELDS(seeds, measured_from, duration, figures, guests, start_to_first_reply,
                failed_starts, cost, resident_bytes, generator_cpu_seconds, schedule)
};

// Of runs made at the same time on one cluster.
Result<Observations> merge(std::span<const Observations> runs);

struct Summary {
  Summary() = default;
  explicit Summary(Observations observations);

  // A table for a person.
  std::string describe() const;

  bool correct = false;  // Something was answered, and nothing was wrong, lost or doubled.
  Counts counts;
  double replies_per_second = 0;
  double replies_per_cpu_second = 0;
  double p50_ms = 0;
  double p99_ms = 0;
  double p999_ms = 0;
  std::string worst_guest;
  double worst_guest_p99_ms = 0;
  double longest_stall_ms = 0;
  double messages_per_request = 0;
  double proposal_messages_per_request = 0;
  double start_to_first_reply_p99_ms = 0;
  double generator_lateness_p99_ms = 0;
  bool generator_ran_late = false;
  Observations observed;

  TERCET_FIELDS(correct, counts, replies_per_second, replies_per_cpu_second, p50_ms, p99_ms,
                p999_ms, worst_guest, worst_guest_p99_ms, longest_stall_ms, messages_per_request,
                proposal_messages_per_request, start_to_first_reply_p99_ms,
                generator_lateness_p99_ms, generator_ran_late, observed)
};

}  // namespace tercet::bench
