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

  GatewayLoad operator+(GatewayLoad more) const {
    return {guests + more.guests, requests + more.requests};
  }
  GatewayLoad operator-(GatewayLoad less) const {
    return {guests - less.guests, requests - less.requests};
  }
};

// Below a rate that a gateway feels, no load is worth a move.
constexpr uint64_t kBusyGateway = 30'000;

constexpr bool is_far_from_busy(uint64_t requests) { return 2 * requests <= kBusyGateway; }

class GatewayShare {
 public:
  GatewayShare(GatewayLoad total, size_t gateways)
      : guests_(total.guests / gateways),
        requests_(std::max(total.requests / gateways, kBusyGateway / 2)) {}

  size_t guests() const { return guests_; }
  uint64_t requests() const { return requests_; }

  // How many guests a gateway counts as having: those that it has, or as many as its requests are
  // worth, if that is more. A share of requests is worth a share of guests. So light loads, which a
  // neighbour can sway at no cost, change nothing.
  size_t weigh(GatewayLoad load) const {
    constexpr size_t kLeastWorth = 4;  // Or a busy gateway would be as light as two idle guests.
    return std::max<size_t>(load.guests,
                            load.requests * std::max(guests_, kLeastWorth) / requests_);
  }

  // Under half of its share. Keeping tenants apart leaves gateways uneven, and may do so this far.
  bool is_too_light(GatewayLoad load) const { return 2 * weigh(load) < guests_; }

  // Twice its share, unless that is a number that can hardly be a pile.
  bool has_too_many(GatewayLoad load) const {
    constexpr size_t kFewGuests = 32;
    return load.guests >= std::max(2 * guests_, kFewGuests);
  }

  // A fifth over its share, and enough to feel.
  bool is_too_busy(GatewayLoad load) const {
    return load.requests > kBusyGateway && 5 * load.requests > 6 * requests_;
  }

 private:
  size_t guests_;
  uint64_t requests_;
};

}  // namespace tercet::controller
