// The attacks: how a sender signals a 1, and what the receiver does to hear it.
#pragma once

#include <span>
#include <string_view>

#include "cluster/api/requests.h"

namespace tercet::leak {

// What the sender has in common with the receiver.
enum class Sharing {
  kNothing,     // A control.
  kOneHost,     // The promise is about this one.
  kSecondHost,  // One host, while a second is slowed for 0s and 1s alike.
  kTwoHosts,    // It signals on both.
  kGateway,
};

// What a guest is given to do, so that its hosts or its gateway are busy.
enum class Burden {
  kNone,
  kSlowCode,  // The one burden known to take more real time than its clock charges.
  kCacheMisses,
  kLargeBodies,
  kSmallRequests,
  kFewRequests,
  kPayments,  // The ordinary trade of a guest that means to send nothing.
};

inline bool computes(Burden burden) {
  return burden == Burden::kSlowCode || burden == Burden::kCacheMisses;
}

// The point at which a receiver's own burden begins to show real time.
enum class Threshold {
  kLateReply,     // Its reply leaves later than the schedule says.
  kLateDelivery,  // Its next inputs are delivered after their anchor.
  kNone,          // It does not steer.
};

// How a client aims the two requests that it pipelines on each tick.
struct Pairing {
  // The first end of the span in which a pair is split tells whether the gateway reads promptly,
  // and the last when it reads after the tick.
  enum class End { kFirst, kLast };

  End end = End::kLast;
  Duration lead = 300us;  // Between the two.
};

// A receiver that keeps itself at a threshold hears the least push from a neighbour.
struct Listening {
  Burden burden = Burden::kNone;  // A computation or large bodies.
  Threshold threshold = Threshold::kLateReply;
  size_t bursts = 1;      // In each symbol.
  double overruns = 0.5;  // The share of its bursts that it means to go over the threshold.
  double share = 0.25;    // Of the time, for which it computes if it has no threshold.
  size_t chains = 2;      // Of outbound calls, each made when the last has ended.
  uint64_t work = 0;      // Ordinary instructions per virtual second.
  size_t padding = 0;  // Of the reply to each burst, so that the gateway takes a while over a copy.
  double probing = 200;  // 404s a second, with which it times its gateway. Its other probes follow.
  Pairing pairing;
};

struct Attack {
  std::string_view name;
  Sharing sharing = Sharing::kOneHost;

  // The sender is a guest with this burden. With none it is the operator, who injects `fault`.
  Burden burden = Burden::kNone;
  double duty = 1;  // For a computation: how long the guest computes, as a share of a 1.
  api::FaultRequest fault;
  // It follows a replica at once, not only between symbols. The fault must be one that can be
  // healed.
  bool chases = false;

  Duration active = 160ms;  // Longer than it takes for a slow replica to be replaced.
  Duration rest = 40ms;
  bool whole_ticks =
      false;          // The rest is lengthened, to keep each symbol at one phase of the tick.
  double ones = 0.5;  // The share of 1s. A rare one tells more, which suits a budget of slips.
  // A bound on bits per second narrows with a trial's length, whatever its symbols' length. Six
  // minutes bring it under 0.1 when nothing leaks.
  Duration length = 6min;
  Listening listening;
  // It is the attack of lab/key, which tunes itself. Only its sharing and length count.
  bool sends_key = false;

  bool by_guest() const { return burden != Burden::kNone || sends_key; }
  // The name by which --senders chooses all of its kind.
  std::string_view group() const { return sends_key ? "keys" : by_guest() ? "guests" : "faults"; }
};

// The control for injected faults: it goes through the motions, and injects nothing.
inline const Attack kNoSender{.name = "nobody", .sharing = Sharing::kNothing, .length = 100s};

// The controls for guests: the same traffic, to a sender that shares no host and no gateway.
std::span<const Attack> distant_senders();

std::span<const Attack> attacks();

// Among all of the above. Null if there is none of this name.
const Attack* find_attack(std::string_view name);

}  // namespace tercet::leak
