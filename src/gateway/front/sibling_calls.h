// Carries a guest's calls to the other guests of its tenant, exactly once.
//
// The call becomes a request with an idempotency key, which is the same from every gateway. It is
// submitted again until the callee's replicas answer, and their key table lets only the first
// through. So no gateway need be asked what it has sent, and none is a sole witness.
//
// Timing: a call leaves on its guest's schedule, and its reply is taken when the callee's schedule
// would write it to a client. Each is sealed at the next tick. So neither guest learns anything
// that its tenant could not tell it, by passing the same bytes on from outside.
#pragma once

#include <functional>
#include <list>

#include "common/exchange/siblings.h"
#include "gateway/core/options.h"
#include "gateway/front/call_turns.h"

namespace tercet::front {

class SiblingCalls {
 public:
  struct Callee {
    const GuestSpec* spec = nullptr;  // Null if this gateway knows of none.
  };
  struct Cluster {
    std::function<Callee(const std::string& name)> find;
    // Gateway::submit, which must answer.
    std::function<void(GuestId, const ClientInput&, gateway::Await, gateway::Respond, Arrival)>
        submit;
    // If not, a guest that is not found may be one that a rebuild has yet to bring back.
    std::function<bool()> are_all_listed = [] { return true; };
  };

  SiblingCalls(Loop& loop, RunningClock& clock, CallTurns& turns);
  ~SiblingCalls();

  void set_cluster(Cluster cluster) { cluster_ = std::move(cluster); }
  // As OutboundCaller::place().
  void place(const GuestSpec& caller, const std::string& callee, const Call& call,
             gateway::CallHandler handler);

 private:
  class SiblingCall;

  Loop& loop_;
  RunningClock& clock_;
  CallTurns& turns_;
  Cluster cluster_;
  std::list<SiblingCall> calls_;  // Replicas bound them.
};

}  // namespace tercet::front
