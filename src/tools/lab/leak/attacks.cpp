#include "tools/lab/leak/attacks.h"

#include <vector>

namespace tercet::leak {

std::span<const Attack> attacks() {
  static const api::Fault kCpu{.cpu = 0.95};
  static const api::Fault kPause{.pause_ms = 1};  // For as long as the symbol is active.
  static const std::vector<Attack> kAttacks = {
      {.name = "cpu", .fault = kCpu},
      {.name = "cpu-heavy-probe", .fault = kCpu, .probe_work = 100'000'000},
      {.name = "pause-50ms", .fault = kPause, .active = 50ms, .rest = 30ms, .symbols = 1500},
      {.name = "pause-1s", .fault = kPause, .active = 1s, .rest = 100ms, .symbols = 300},
      {.name = "pause-10s", .fault = kPause, .active = 10s, .rest = 1s, .symbols = 20},
      {.name = "network", .fault = {.delay_ms = 15, .jitter_ms = 20}},
      {.name = "chase",
       .fault = {.cut_in = true, .cut_out = true},
       .active = 5s,
       .rest = 500ms,
       .symbols = 40,
       .chases = true},
      {.name = "disk", .fault = {.disk_delay_ms = 30}},
      {.name = "neighbour", .means = Means::kNeighbour},
      {.name = "two-hosts", .means = Means::kTwoHosts, .fault = kCpu},
      {.name = "two-hosts-paused",
       .means = Means::kTwoHosts,
       .fault = kPause,
       .active = 50ms,
       .rest = 30ms},
      {.name = "second-host",
       .means = Means::kSecondHost,
       .fault = kCpu,
       .active = 300ms,
       .rest = 100ms,
       .symbols = 300},
      {.name = "same-gateway", .means = Means::kSameGateway},
  };
  return kAttacks;
}

}  // namespace tercet::leak
