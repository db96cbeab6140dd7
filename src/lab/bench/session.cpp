#include "lab/bench/session.h"

#include <algorithm>
#include <ctime>

#include "lab/load/waiting.h"

namespace tercet::bench {
namespace {

using load::now;
using load::wait_until;

constexpr double kRatePerThread = 20'000;
constexpr double kBurstFactor = 8;
constexpr Duration kSamplePeriod = 5s;
constexpr Duration kTimeToSetUp = 200ms;

double own_cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

size_t threads_for(const Plan& plan, size_t places) {
  const auto suited = static_cast<size_t>(std::ceil(plan.rate / kRatePerThread));
  return std::clamp<size_t>(plan.threads ? plan.threads : suited, 1, places);
}

}  // namespace

Session::Session(const Plan& plan, size_t places, double skew)
    : plan_(plan),
      rates_(load::share_out(plan.rate, places, skew, plan.guest_cap)),
      bodies_(plan.bodies, plan.seed),
      crew_(threads_for(plan, places), rates_) {
  const WallTime wall = std::chrono::system_clock::now();
  const WallTime start = std::max(wall + kTimeToSetUp, plan.start_at.value_or(wall));
  run_.start = now() + (start - wall);
  run_.measured_from = run_.start + plan.warmup;
  run_.end = run_.measured_from + plan.duration;
  run_.overload = plan.payments.caller.accept_refusal;
  observed_.seeds = {plan.seed};
  observed_.measured_from = start + plan.warmup;
  observed_.duration = plan.duration;
}

load::Pace Session::pace_of(size_t place) const {
  const double mean = rates_[place];
  return {mean, plan_.bursts ? std::min(mean * kBurstFactor, plan_.guest_cap) : mean};
}

Result<> Session::watch(const ReadCounters& read_counters, const Task& each_second) {
  Meter meter;
  const auto sample = [&]() -> Result<> {
    if (!plan_.metered) return {};
    return read_counters().map([&](const auto& counters) { meter.sample(counters); });
  };
  // Sampling waits for nodes that are paused, and must not hold up the rest.
  auto metering = std::async(std::launch::async, [&]() -> Result<> {
    TERCET_TRY(wait_until(run_.measured_from));
    TERCET_TRY(sample());
    for (RealTime at = run_.measured_from + kSamplePeriod; at + 1s < run_.end;
         at += kSamplePeriod) {
      TERCET_TRY(wait_until(at));
      if (now() < at + 1s) sample();
    }
    TERCET_TRY(wait_until(run_.end));
    return sample();
  });

  TERCET_TRY(wait_until(run_.measured_from));
  const double cpu_before = own_cpu_seconds();
  uint64_t replies = run_.replies;
  for (RealTime last = now(); last + 1s < run_.end;) {
    TERCET_TRY(wait_until(last + 1s));
    const RealTime earlier = std::exchange(last, now());
    const double seconds = to_seconds(last - earlier);
    const uint64_t before = std::exchange(replies, run_.replies);
    plan_.on_progress(fmt::format(
        "{:4.0f} s {:8.0f} replies/s {:7} unanswered", to_seconds(last - run_.measured_from),
        static_cast<double>(replies - before) / seconds, run_.unanswered.load()));
    each_second();
  }
  TERCET_TRY(wait_until(run_.end));
  observed_.generator_cpu_seconds = own_cpu_seconds() - cpu_before;
  if (const Result<> metered = metering.get(); !metered) {
    plan_.on_progress("The cost is not known: " + metered.error().message);
    return {};
  }
  observed_.cost = meter.cost();
  observed_.resident_bytes = meter.resident_bytes();
  return {};
}

void Session::add(GuestSummary guest, Stream::Outcome outcome, std::optional<RealTime> started) {
  Figures& figures = outcome.figures;
  for (std::string& failure : figures.failures) failure.insert(0, guest.name + ": ");
  guest.replies = figures.counts.replies;
  guest.p50_ms = to_milliseconds(figures.latency.quantile(0.5));
  guest.p99_ms = to_milliseconds(figures.latency.quantile(0.99));
  guest.longest_stall_ms = to_milliseconds(figures.longest_stall);

  const std::lock_guard lock(mutex_);
  observed_.figures.add(figures);
  observed_.guests.push_back(std::move(guest));
  if (started && outcome.first_reply) {
    observed_.start_to_first_reply.add(*outcome.first_reply - *started);
  }
}

void Session::add_failed_start() {
  const std::lock_guard lock(mutex_);
  ++observed_.failed_starts;
}

}  // namespace tercet::bench
