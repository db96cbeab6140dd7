// The ways in which a sender can signal a 1.
#pragma once

#include <optional>
#include <span>
#include <string_view>

#include "cluster/api/requests.h"

namespace tercet::leak {

enum class Means {
  kOneHost,      // A fault on one of the probe's hosts.
  kNeighbour,    // A busy guest on one of them.
  kTwoHosts,     // The fault on two of them.
  kSecondHost,   // The fault on one, while another is paused for 0s and 1s alike.
  kSameGateway,  // A busy guest on other hosts, behind the probe's gateway.
};

struct Attack {
  std::string_view name;
  Means means = Means::kOneHost;
  api::Fault fault;
  Duration active = 160ms;  // Longer than it takes for a slow replica to be replaced.
  Duration rest = 40ms;
  size_t symbols = 500;
  uint64_t probe_work = 0;  // Instructions per virtual second.
  // It follows a replica at once, not only between symbols. The fault must be one that can be
  // healed.
  bool chases = false;

  // Whether the promise covers it. The rest are measured to be published.
  bool single_host() const { return means == Means::kOneHost || means == Means::kNeighbour; }
};

// The control: it goes through the motions of a sender, and injects nothing.
inline const Attack kNoSender{.name = "nobody"};

std::span<const Attack> attacks();

}  // namespace tercet::leak
