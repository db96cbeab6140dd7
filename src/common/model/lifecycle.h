// How far a guest's program has come. Only an upgrade of a halted guest moves it back.
#pragma once

#include <cstdint>

namespace tercet {

enum class Lifecycle : uint8_t {
  kStartingUp,     // It has not yet waited for an event.
  kReady,          // It has.
  kHalted,         // And then it trapped or exited.
  kFailedToStart,  // It trapped or exited first, and so has never seen a request.
};

constexpr bool has_halted(Lifecycle lifecycle) { return lifecycle >= Lifecycle::kHalted; }

}  // namespace tercet
