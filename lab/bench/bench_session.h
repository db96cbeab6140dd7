// The course of a run, whatever is loaded: the clock, the threads, the meter and the totals.
#pragma once

#include <mutex>

#include "lab/bench/bench.h"
#include "lab/bench/crew.h"

namespace tercet::bench {

class BenchSession {
 public:
  using ReadCounters = std::function<Result<std::vector<api::NodeCounters>>()>;

  BenchSession(const Plan& plan, size_t places, double skew);

  BenchRun& run() { return run_; }
  Crew& crew() { return crew_; }
  const Bodies& bodies() const { return bodies_; }
  load::ArrivalRate pace_of(size_t place) const;
  load::GuestClient::Options caller_of(size_t place) const;
  // How many connections its load needs while nothing stalls.
  size_t usual_connections_of(size_t place) const;

  // Call it once every place has its stream. The run starts when the plan says, or else when they
  // have opened their connections.
  Result<> start();
  // Returns at the end of the run. Calls `each_second` meanwhile.
  Result<> watch(const ReadCounters& read_counters, const Task& each_second);

  // Any thread may call the rest.

  // False if the run ends first.
  bool wait_until(RealTime time);
  // `started` is when churn asked for the guest, if it did.
  void add(GuestSummary guest, LoadStream::Outcome outcome, std::optional<RealTime> started);
  void add_failed_start();

  Observations take() { return std::move(observed_); }

 private:
  Result<Meter> meter(const ReadCounters& read_counters);

  const Plan& plan_;
  const std::vector<double> rates_;
  const Bodies bodies_;
  double connection_supply_ = 1;  // The connections that may be opened, over those wanted.
  double spare_connections_ = 0;  // The same, less those wanted.
  BenchRun run_;
  std::mutex mutex_;
  Observations observed_;
  Crew crew_;
};

}  // namespace tercet::bench
