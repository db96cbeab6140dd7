// Every replica's outputs against those that were released. One that differs must not run on.
#include <algorithm>

#include "lab/audit/checks.h"

namespace tercet::audit {
namespace {

using namespace trace;

constexpr Promise kPromise = Promise::kDivergenceRebuilt;
constexpr Duration kTimeToDetect = 10s;

struct Verdicts {
  absl::flat_hash_map<OutputName, OutputCopy> released;
  std::set<HostId> found_wrong;
};

Verdicts gather_verdicts(const History& history, Tally& tally) {
  Verdicts verdicts;
  for (const GatewayRun& gateway_run : history.gateway_runs) {
    for (const auto& [when, event] : gateway_run.acts) {
      if (const auto* diverged = std::get_if<Diverged>(&event)) {
        ++tally.report().divergences;
        verdicts.found_wrong.insert(diverged->host);
      } else if (const auto* released = std::get_if<Released>(&event)) {
        const OutputCopy copy = output_copy(released->output);
        if (verdicts.released.try_emplace(output_name(released->output), copy).first->second !=
            copy) {
          tally.violated(Promise::kExactlyOnce, "{} left twice, with different contents",
                         name_of(released->output));
        }
      }
    }
  }
  return verdicts;
}

void check_run(const HostId& host, const ReplicaRun& run, const Verdicts& verdicts, Tally& tally) {
  for (const ReplicaRun::Output& output : run.outputs) {
    const auto released = verdicts.released.find(output_name(output));
    if (released == verdicts.released.end()) continue;
    if (released->second == output_copy(output)) {
      tally.held(kPromise);
      continue;
    }
    const Duration ran_on = run.outputs.back().when - output.when;
    if (ran_on > kTimeToDetect) {
      return tally.violated(kPromise, "{} got {} wrong, and ran on for {:.1f} s", host,
                            name_of(output), to_seconds(ran_on));
    }
    if (verdicts.found_wrong.contains(host)) return tally.held(kPromise);
    return tally.unchecked(kPromise, "a replica went wrong, and stopped before it was found out");
  }
}

}  // namespace

void check_divergence(const History& history, Tally& tally) {
  const Verdicts verdicts = gather_verdicts(history, tally);
  for (const auto& [host, past] : history.hosts) {
    for (const ReplicaRun& run : past.runs) check_run(host, run, verdicts, tally);
  }
}

}  // namespace tercet::audit
