// An experiment: which way proposals travel. Every node of a cluster must have the same
// TERCET_PROPOSALS. The direct routes have only the failure-free path: a seat that restarts, loses
// a link or is replaced never learns the decisions that it missed.
#pragma once

#include <cstdlib>
#include <string_view>

namespace tercet::protocol {

enum class Route {
  kGateway,
  kDirect,   // "direct": seat to seat, and each decision is synced at once.
  kThrifty,  // "thrifty": seat to seat, and a decision waits to share the next entry's sync.
};

inline Route route() {
  static const Route chosen = [] {
    const char* value = std::getenv("TERCET_PROPOSALS");
    const std::string_view name = value ? value : "";
    return name == "direct"    ? Route::kDirect
           : name == "thrifty" ? Route::kThrifty
                               : Route::kGateway;
  }();
  return chosen;
}

inline bool seats_decide() { return route() != Route::kGateway; }

}  // namespace tercet::protocol
