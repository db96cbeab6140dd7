#include "lab/bench/summary.h"

#include <fmt/format.h>

#include <algorithm>

namespace tercet::bench {
namespace {

constexpr double kLateGeneratorMs = 2;

double per(double amount, double unit) { return unit > 0 ? amount / unit : 0; }

double quantile_ms(const load::Histogram& histogram, double fraction) {
  return to_milliseconds(histogram.quantile(fraction));
}

}  // namespace

Result<Observations> merge(std::span<const Observations> runs) {
  Observations all = runs.front();
  for (const Observations& run : runs.subspan(1)) {
    const Duration apart = std::chrono::abs(run.measured_from - all.measured_from);
    if (run.duration != all.duration || apart > all.duration / 50) {
      return fail("these runs were not simultaneous: give all the same --start-at and --duration");
    }
    all.seeds.insert(all.seeds.end(), run.seeds.begin(), run.seeds.end());
    all.guests.insert(all.guests.end(), run.guests.begin(), run.guests.end());
    all.figures.add(run.figures);
    all.start_to_first_reply.add(run.start_to_first_reply);
    all.failed_starts += run.failed_starts;
    all.generator_cpu_seconds += run.generator_cpu_seconds;
    if (run.schedule) (all.schedule ? *all.schedule : all.schedule.emplace()).add(*run.schedule);
    // Each run that metered the cluster metered all of it.
    if (run.cost.cpu_seconds() > all.cost.cpu_seconds()) all.cost = run.cost;
    all.resident_bytes = std::max(all.resident_bytes, run.resident_bytes);
  }
  return all;
}

Summary::Summary(Observations observations) : observed(std::move(observations)) {
  const Figures& figures = observed.figures;
  counts = figures.counts;
  correct =
      counts.replies > 0 && counts.wrong + counts.lost + counts.doubled + counts.unverified == 0;

  const auto replies = static_cast<double>(counts.replies);
  replies_per_second = per(replies, to_seconds(observed.duration));
  replies_per_cpu_second = per(replies, observed.cost.cpu_seconds());
  messages_per_request = per(observed.cost.messages, replies);
  proposal_messages_per_request = per(observed.cost.proposal_messages, replies);

  p50_ms = quantile_ms(figures.latency, 0.5);
  p99_ms = quantile_ms(figures.latency, 0.99);
  p999_ms = quantile_ms(figures.latency, 0.999);
  longest_stall_ms = to_milliseconds(figures.longest_stall);
  start_to_first_reply_p99_ms = quantile_ms(observed.start_to_first_reply, 0.99);
  generator_lateness_p99_ms = quantile_ms(figures.lateness, 0.99);
  generator_ran_late = generator_lateness_p99_ms > kLateGeneratorMs;
  if (observed.guests.empty()) return;
  const auto worst = std::ranges::max_element(observed.guests, {}, &GuestSummary::p99_ms);
  worst_guest = worst->name;
  worst_guest_p99_ms = worst->p99_ms;
}

std::string Summary::describe() const {
  std::string text;
  const auto line = [&text](std::string_view label, std::string_view value) {
    text += fmt::format("{:<23}{}\n", label, value);
  };
  const Cost& cost = observed.cost;
  line("replies/s", fmt::format("{:.0f}  ({} in {:g} s)", replies_per_second, counts.replies,
                                to_seconds(observed.duration)));
  line("replies per CPU-second", fmt::format("{:.0f}", replies_per_cpu_second));
  line("CPU-seconds",
       fmt::format("hosts {:.1f}, gateways {:.1f}, controllers {:.1f}, archivers and etcd {:.1f}  "
                   "(generator {:.1f})",
                   cost.host_cpu_seconds, cost.gateway_cpu_seconds, cost.controller_cpu_seconds,
                   cost.etcd_cpu_seconds, observed.generator_cpu_seconds));
  line("latency",
       fmt::format("p50 {:.1f} ms, p99 {:.1f} ms, p99.9 {:.1f} ms, longest {:.1f} ms", p50_ms,
                   p99_ms, p999_ms, to_milliseconds(observed.figures.latency.longest)));
  line("worst guest's p99", fmt::format("{:.1f} ms  ({})", worst_guest_p99_ms, worst_guest));
  line("longest stall", fmt::format("{:.1f} ms", longest_stall_ms));
  if (const auto& schedule = observed.schedule) {
    line("slips", fmt::format("{}, highest rung {}", schedule->slips, schedule->highest_rung));
  }
  line("messages per request", fmt::format("{:.3f}, of which {:.3f} carry proposals",
                                           messages_per_request, proposal_messages_per_request));
  if (const uint64_t starts = observed.start_to_first_reply.count();
      starts + observed.failed_starts > 0) {
    line("start to first reply",
         fmt::format("p50 {:.0f} ms, p99 {:.0f} ms  ({} starts, {} failed)",
                     quantile_ms(observed.start_to_first_reply, 0.5), start_to_first_reply_p99_ms,
                     starts, observed.failed_starts));
  }
  line("requests",
       fmt::format("{} sent, {} refused, {} asynchronous, {} duplicates, {} retries", counts.sent,
                   counts.refused, counts.acknowledged, counts.duplicates, counts.retries));
  line("checked",
       fmt::format("{} right, {} wrong, {} lost, {} doubled, {} unverified", counts.verified,
                   counts.wrong, counts.lost, counts.doubled, counts.unverified));
  if (counts.timed_out > 0) {
    line("of the lost", fmt::format("{} timed out, and the outcome of {} of those stayed unknown",
                                    counts.timed_out, counts.unsettled));
  }
  line("seed", fmt::format("{}", fmt::join(observed.seeds, ", ")));
  for (const std::string& failure : observed.figures.failures) line("FAILED", failure);
  if (generator_ran_late) {
    text +=
        fmt::format("\nThe generator ran late, by {:.1f} ms at p99. The latencies include that.\n",
                    generator_lateness_p99_ms);
  }
  return text;
}

}  // namespace tercet::bench
