#include "lab/bench/bench_session.h"

#include <absl/strings/numbers.h>
#include <sys/resource.h>

#include <algorithm>
#include <ctime>

#include "lab/load/waiting.h"

#include "common/base/clock.h"
#include "common/base/files.h"

namespace tercet::bench {
namespace {

constexpr double kRatePerThread = 10'000;
// A guest has a connection for each request that it could be sent in this many seconds.
constexpr double kUsualSeconds = 0.025;
constexpr double kFewestConnections = 4;
constexpr double kBurstFactor = 8;
constexpr Duration kSamplePeriod = 5s;
constexpr Duration kTimeToSetUp = 200ms;
constexpr Duration kLongestOpening = 20s;  // A guest that is not serving must not hold up the rest.

double own_cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

size_t threads_for(const Plan& plan, size_t places) {
  const double in_a_sale =
      plan.sale_length == 0ns ? 0 : plan.guest_cap * static_cast<double>(places);
  const size_t suited = std::min<size_t>(std::ceil(std::max(plan.rate, in_a_sale) / kRatePerThread),
                                         std::thread::hardware_concurrency());
  return std::clamp<size_t>(plan.threads ? plan.threads : suited, 1, places);
}

double connections_wanted(double rate) { return kFewestConnections + rate * kUsualSeconds; }

// Half are left for guests that move to another gateway, and for everything else.
double connections_allowed() {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  return static_cast<double>(files.rlim_max) / 2;
}

// The file counts once it has a whole line.
Result<WallTime> await_start_time(const std::string& file) {
  Bytes text;
  while (!(text = read_file(file).value_or("")).ends_with('\n'))
    TERCET_TRY(load::wait_until(real_now() + 100ms));
  double seconds = 0;
  if (!absl::SimpleAtod(text, &seconds) || !(seconds > 0 && seconds < 9e9))
    return fail("{} must hold a Unix time, in seconds", file);
  const WallTime start(from_milliseconds(1000 * seconds));
  if (start < wall_now()) return fail("the time in {} has passed: give a later one", file);
  return start;
}

}  // namespace

BenchSession::BenchSession(const Plan& plan, size_t places, double skew)
    : plan_(plan),
      rates_(load::share_out(plan.rate, places, skew, plan.guest_cap)),
      bodies_(plan.bodies, plan.seed),
      crew_(threads_for(plan, places), rates_) {
  double wanted = 0;
  for (size_t place = 0; place < places; ++place)
    wanted += connections_wanted(pace_of(place).highest());
  connection_supply_ = connections_allowed() / wanted;
  spare_connections_ = std::max(0.0, connections_allowed() - wanted);

  run_.start = run_.measured_from = run_.end = RealTime::max();
  run_.overload = plan.payments.caller.accept_refusal;
  run_.most_unanswered = plan.most_unanswered;
  run_.gather = plan.gather;
  run_.keeps_reply_times = plan.on_reply_times != nullptr;
  observed_.seeds = {plan.seed};
}

// Load that began sooner would queue up behind the handshakes, and open many more connections to
// catch up.
Result<> BenchSession::start() {
  const RealTime give_up = real_now() + kLongestOpening;
  while (!plan_.start_at && run_.ready < rates_.size() && real_now() < give_up) {
    TERCET_TRY(load::wait_until(real_now() + 10ms));
  }
  Result<WallTime> wanted = plan_.start_at.value_or(wall_now());
  if (!plan_.start_file.empty()) {
    plan_.on_progress(fmt::format("Waiting for {}.", plan_.start_file));
    wanted = await_start_time(plan_.start_file);
  }
  TERCET_TRY(wanted);
  const WallTime wall = wall_now();
  const WallTime wall_start = std::max(wall + kTimeToSetUp, *wanted);
  const RealTime start = real_now() + (wall_start - wall);
  run_.end = start + plan_.warmup + plan_.duration;
  run_.measured_from = start + plan_.warmup;
  run_.start = start;
  observed_.measured_from = wall_start + plan_.warmup;
  return {};
}

load::ArrivalRate BenchSession::pace_of(size_t place) const {
  const double mean = rates_[place];
  load::ArrivalRate pace{mean,
                         plan_.bursts ? std::min(mean * kBurstFactor, plan_.guest_cap) : mean};
  if (plan_.sale_length > 0ns) {
    pace.sale = load::Sale{plan_.warmup + plan_.sale_at, plan_.sale_length, plan_.guest_cap};
  }
  return pace;
}

// If file descriptors are short, the spare ones are shared by the guests' mean rates. A guest with
// fewer connections than its mean rate times its latency falls behind for as long as that lasts.
load::GuestClient::Options BenchSession::caller_of(size_t place) const {
  load::GuestClient::Options options = plan_.payments.caller;
  const double most_growth = to_seconds(plan_.connections_for) / kUsualSeconds;
  const double wanted = connections_wanted(pace_of(place).highest());
  const double growth = options.http.pipeline > 1 ? 1 : most_growth;
  const double share =
      wanted * std::min(1.0, connection_supply_) + spare_connections_ * rates_[place] / plan_.rate;
  const double allowed =
      connection_supply_ >= growth ? wanted * growth : std::min(wanted * growth, share);
  options.http.connections = std::clamp<size_t>(allowed, 1, options.http.connections);
  return options;
}

size_t BenchSession::usual_connections_of(size_t place) const {
  if (plan_.cold) return 0;
  return std::min<size_t>(connections_wanted(pace_of(place).peak),
                          caller_of(place).http.connections);
}

bool BenchSession::wait_until(RealTime time) {
  while (real_now() < run_.end.load()) {
    if (real_now() >= time) return true;
    const bool interrupted =
        !load::wait_until(std::min({time, run_.end.load(), real_now() + 100ms}));
    if (interrupted || load::asked_to_wind_up()) run_.end = std::min(real_now(), run_.end.load());
  }
  return false;
}

Result<Meter> BenchSession::meter(const ReadCounters& read_counters) {
  Meter meter;
  if (!plan_.metered) return meter;
  const auto sample = [&] {
    return read_counters().map([&](const auto& counters) { meter.sample(counters); });
  };
  TERCET_TRY(sample());
  while (wait_until(real_now() + kSamplePeriod)) sample();
  TERCET_TRY(sample());
  return meter;
}

Result<> BenchSession::watch(const ReadCounters& read_counters, const Task& each_second) {
  wait_until(run_.measured_from.load());
  // Sampling waits for nodes that are paused, and must not hold up the rest.
  auto metering = std::async(std::launch::async, [&] { return meter(read_counters); });
  const double cpu_before = own_cpu_seconds();
  uint64_t replies = run_.replies;
  for (RealTime last = real_now(); wait_until(last + 1s);) {
    const RealTime earlier = std::exchange(last, real_now());
    const uint64_t before = std::exchange(replies, run_.replies);
    plan_.on_progress(fmt::format(
        "{:4.0f} s {:8.0f} replies/s {:7} unanswered", to_seconds(last - run_.measured_from.load()),
        static_cast<double>(replies - before) / to_seconds(last - earlier),
        run_.unanswered.load()));
    each_second();
  }
  TERCET_TRY(load::wait_until(real_now()));
  observed_.duration = std::max(0ns, run_.end.load() - run_.measured_from.load());
  observed_.generator_cpu_seconds = own_cpu_seconds() - cpu_before;
  if (const Result<Meter> metered = metering.get()) {
    observed_.cost = metered->cost();
    observed_.resident_bytes = metered->resident_bytes();
  } else {
    plan_.on_progress("The cost is not known: " + metered.error().message);
  }
  return {};
}

void BenchSession::add(GuestSummary guest, LoadStream::Outcome outcome,
                       std::optional<RealTime> started) {
  Figures& figures = outcome.figures;
  for (std::string& failure : figures.failures) failure.insert(0, guest.name + ": ");
  guest.replies = figures.counts.replies;
  guest.p50_ms = to_milliseconds(figures.latency.quantile(0.5));
  guest.p99_ms = to_milliseconds(figures.latency.quantile(0.99));
  guest.longest_stall_ms = to_milliseconds(figures.longest_stall);
  guest.longest_gap_ms = to_milliseconds(outcome.longest_gap);

  std::string lines;
  for (const auto& [due, took] : outcome.reply_times) {
    const WallTime wall = observed_.measured_from + (due - run_.measured_from.load());
    lines += fmt::format("{},{:.4f},{:.2f}\n", guest.name, to_seconds(wall.time_since_epoch()),
                         to_milliseconds(took));
  }

  const std::lock_guard lock(mutex_);
  if (plan_.on_reply_times) plan_.on_reply_times(lines);
  observed_.figures.add(figures);
  observed_.guests.push_back(std::move(guest));
  if (started && outcome.first_reply) {
    observed_.start_to_first_reply.add(*outcome.first_reply - *started);
  }
}

void BenchSession::add_failed_start() {
  const std::lock_guard lock(mutex_);
  ++observed_.failed_starts;
}

}  // namespace tercet::bench
