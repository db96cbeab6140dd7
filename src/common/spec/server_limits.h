// How much a guest with --listen may have open.
#pragma once

#include <algorithm>

#include "common/base/format_rules.h"
#include "common/spec/spec.h"

namespace tercet {

struct ServerLimits {
  static constexpr size_t kFewestConnections = 512;
  static constexpr size_t kMostConnections = 16'384;
  // When a partner hangs, requests must wait outside before their handlers' stacks and buffers fill
  // the guest's memory. One in Go takes about 40 KiB, and its garbage more.
  static constexpr size_t kConnectionsPerMib = 8;

  static ServerLimits of(const GuestSpec& spec) {
    if (!format_rules::scales_connections(spec.format)) return {};
    return {std::clamp(spec.memory_mib * kConnectionsPerMib, kFewestConnections, kMostConnections)};
  }

  // The queue of events has a place for each one's result.
  constexpr size_t calls() const { return 8 * connections; }
  // A guest that does not listen has as many as one with the fewest connections.
  constexpr size_t descriptors() const { return connections + 512; }
  // Of one poll, which may wait to read and to write on each.
  constexpr size_t subscriptions() const { return 2 * descriptors(); }

  size_t connections = kFewestConnections;
};

constexpr ServerLimits kHighestServerLimits{ServerLimits::kMostConnections};

}  // namespace tercet
