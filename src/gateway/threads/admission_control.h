// Which requests a client thread takes when it is out of CPU, and which connections it keeps.
//
// A refusal costs nearly as much as a reply, since most of both is the kernel's. And a client that
// finds all its connections waiting opens another. So what ends a flood is not refusing its
// requests, but keeping no more of its connections than can be served in time, and spending little
// on the rest. Only a guest whose own requests queue is ever refused.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "common/model/exchange.h"
#include "gateway/core/load_shedder.h"
#include "platform/net/fair_queue.h"

namespace tercet::gateway {

class AdmissionControl {
 public:
  enum class Choice { kTake, kRefuse, kRefuseAndClose };

  struct Caller {
    Arrival arrival;
    bool has_ended = false;  // It has closed its side, and has most likely given up.
    bool port_is_nearly_full = false;
  };

  explicit AdmissionControl(net::FairQueue& queue) : queue_(queue) {}

  Choice choose(GuestId guest, const Caller& caller, RealTime now);
  // Whether it is turning new connections away.
  bool is_crowded(RealTime now) const;
  // Forgets the guests that have not queued lately.
  void tidy(RealTime now);

 private:
  net::FairQueue& queue_;
  RealTime turned_away_at_ = RealTime::min();
  absl::flat_hash_map<GuestId, LoadShedder, std::hash<GuestId>> shedders_;
};

}  // namespace tercet::gateway
