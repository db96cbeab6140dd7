// What all the trials of a run have in common.
#pragma once

#include <functional>

#include "cluster/api/requests.h"

namespace tercet::leak {

struct LeakSettings {
  api::DeployRequest deployment;  // The receiver's, but for its timing and release rules.
  std::string through;  // If set, its clients use this gateway, which passes their requests on.
  // The senders' other hosts. Without these they may take the receiver's spares, and the placement
  // rule then keeps the receiver off those.
  std::vector<std::string> senders_hosts;
  Bytes spy_wasm;
  Bytes payments_wasm;
  uint32_t symbols = 0;  // Zero for as many as fit the length.
  Duration length{};     // Zero for each attack's own,
  Duration active{};     // and likewise.
  double rate = 0;       // Of inputs for (a) and (d), and again for (c). Zero for the usual.
  double background_rate = 1500;      // Of verified payments, beside an injected fault.
  std::string address = "127.0.0.1";  // Of this machine, as the gateways can reach it.
  std::function<void(const std::string&)> on_progress = [](const std::string&) {};
};

inline Duration tick_of(const LeakSettings& settings) {
  return from_milliseconds(settings.deployment.tick_ms.value_or(to_milliseconds(Timing{}.tick)));
}

}  // namespace tercet::leak
