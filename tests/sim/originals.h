// Remembers each log entry as its gateway first sent it, and demands that no later gateway adopts
// anything else. It reads the wire, so it trusts neither the MAC nor the checksum under test.
#pragma once

#include <functional>
#include <map>

#include "protocol/core/entry.h"
#include "sim/fleet.h"

namespace tercet::sim {

class Originals {
 public:
  Originals(World& world, const Narration& narration, Fleet& fleet);

  void observe(GuestId guest, const trace::Event& event) const;

  // May change each entry that reaches a host, and says whether it has.
  std::function<bool(const Machine& host, protocol::Entry&)> damage;

 private:
  void read_frame(const Machine& host, Bytes& frame);

  const Narration& narration_;
  std::map<std::pair<GuestId, trace::EntryId>, uint64_t> checksums_;
};

}  // namespace tercet::sim
