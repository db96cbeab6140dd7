// Which requests a client thread takes when it is out of CPU.
//
// Each guest's clients are read in a line of their own (platform/loop/fair_queue.h), so only a
// guest that asks for more than its share has a queue. When that queue stands, whatever has waited
// too long in it is refused. No host has a say in this, and nor has another guest's queue.
//
// A refusal costs two thirds of a reply, since most of both is the kernel's read and write. Sent at
// once, it would free its connection for the next request, and a gateway at twice its capacity
// would do little but refuse. So a refusal is sent late, and its connection rests meanwhile. Take
// a gateway that serves 50,000 requests a second, and a flood on 12,000 connections. Served in
// turn, each request would wait 240 ms. With a wait of 120 ms, 5,400 connections are in the line,
// and the other 6,600 rest, at the price of 8,000 refusals a second.
//
// A flood on ever more connections would need ever more refusals. So refusals must be earned by
// replies, which keeps four fifths of the thread's time for those. Beyond that the wait grows, and
// the flood is given no more connections.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <utility>

#include "common/base/token_bucket.h"
#include "common/exchange/exchange.h"
#include "platform/loop/fair_queue.h"

namespace tercet::gateway {

class AdmissionControl {
 public:
  enum class Choice { kTake, kRefuseLate, kRefuseAndClose };

  // The wait to be read that a flooded guest is held to.
  static constexpr Duration kLongestWait = 120ms;
  // From a request's arrival to its late refusal. Many clients give up after a second.
  static constexpr Duration kRest = 800ms;

  struct Caller {
    Arrival arrival;
    bool has_ended = false;  // It has closed its side, and has most likely given up.
    bool port_is_nearly_full = false;
  };

  explicit AdmissionControl(net::FairQueue& queue) : queue_(queue) {}

  Choice choose(GuestId guest, const Caller& caller, RealTime now);
  // After kRefuseLate: when the refusal is due.
  RealTime rest_ends(GuestId guest, uint64_t connection) const;
  // Whether it is turning new connections away.
  bool is_crowded(RealTime now) const;
  // Forgets the guests that have not queued lately, and the rests that have ended.
  void tidy(RealTime now);

 private:
  // Of a guest whose requests have lately had to wait.
  struct Backlog {
    void observe(Duration wait, RealTime now);
    bool stands(RealTime now) const { return now < stands_until; }
    // Counts a request, and returns whether it is among the few a second that are never refused.
    bool spares(RealTime now);
    bool refuses(const Arrival& arrival, Duration wait, bool is_spared, RealTime now);

    // The wait has been long ever since then, and this is how long it was.
    std::optional<std::pair<RealTime, Duration>> first_seen;
    RealTime stands_until = RealTime::min();
    RealTime busy_until = RealTime::min();  // It has lately asked for more than is spared.
    RealTime forget_at;
    int64_t spent = 0;        // On refusals, in requests that must be taken to make up for it.
    TokenBucket spared{200};  // To refuse so few a second would save next to nothing.
    absl::flat_hash_map<uint64_t, RealTime> resting;  // Connections, and until when.
  };

  net::FairQueue& queue_;
  RealTime turned_away_at_ = RealTime::min();
  absl::flat_hash_map<GuestId, Backlog, std::hash<GuestId>> backlogs_;
};

}  // namespace tercet::gateway
