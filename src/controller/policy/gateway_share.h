// A gateway's share is an equal part of what some gateways carry together. Guests are moved only
// when a gateway is far from its share, and then only until it has it. This file says how far.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

namespace tercet::controller {

struct GatewayLoad {
  size_t guests = 0;
  uint64_t requests = 0;  // A second: see Guest::load.
};

// `total` is a number of guests, or of requests a second.
constexpr uint64_t share_of(uint64_t total, size_t gateways) { return total / gateways; }

// Under half of its share. To a new leader every gateway has just come, and busy guests may well
// have made their counts uneven: an election should move nobody.
constexpr bool has_too_few(size_t guests, uint64_t share) { return 2 * guests < share; }

// Twice its share, unless that is a number that can hardly be a pile.
constexpr bool has_too_many(size_t guests, uint64_t share) {
  constexpr uint64_t kFewGuests = 32;
  return guests >= std::max(2 * share, kFewGuests);
}

// Below a rate that a gateway feels, no load is worth a move.
constexpr uint64_t kBusyGateway = 30'000;

constexpr bool is_far_from_busy(uint64_t requests) { return 2 * requests <= kBusyGateway; }

// A fifth over its share of what it and the idlest gateway carry, which is half as much again as
// that one has.
constexpr bool is_too_busy(uint64_t requests, uint64_t share) {
  return requests > kBusyGateway && 5 * requests > 6 * share;
}

}  // namespace tercet::controller
