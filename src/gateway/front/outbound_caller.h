// Makes guests' voted calls to the outside: each at most once, unless a repeat is known to be safe.
//
// A call that an earlier epoch may have sent is not sent at once. The guest's former gateways are
// asked first.
//
// 1. If one has sent it, its result is awaited, and nothing more is sent. If none has, this is the
//    first sending. So a planned move sends no call twice, and changes no result.
// 2. If that cannot be known, as after a crash, the call is sent again only within its
//    repeat_window(). No failing answer to that is believed: see judge_repeat().
// 3. Otherwise the outcome is unknown, and the call ends with status 0.
#pragma once

#include <functional>
#include <list>
#include <memory>

#include "common/spec/spec.h"
#include "gateway/calls/call_news.h"
#include "gateway/core/options.h"
#include "gateway/front/allowed_origins.h"
#include "gateway/front/call_transport.h"
#include "gateway/front/call_turns.h"
#include "gateway/front/sibling_calls.h"

namespace tercet::front {

class OutboundCaller {
 public:
  static constexpr Duration kLongestTimeout = 60s;

  // Asks each of the guest's former gateways, and returns how many. The second argument is called
  // at most once for each, and not before this returns.
  using Inquire = std::function<size_t(const gateway::CallId&, const gateway::HearCallNews&)>;

  OutboundCaller(Loop& loop, std::unique_ptr<CallTransport> transport, Inquire inquire);
  // As CallTransport::over_http(), for guests that have had no other gateway.
  explicit OutboundCaller(net::EventLoop& loop, std::shared_ptr<net::Tls> tls = nullptr);
  ~OutboundCaller();

  // GatewayOptions::place_call. A call that is refused, fails or times out ends with status 0.
  // A call may have to wait for its turn, and its timeout runs meanwhile.
  void place(const GuestSpec& spec, uint64_t number, const Call& call,
             gateway::CallHandler handler);
  // GatewayOptions::has_many_calls_waiting.
  bool has_many_waiting(GuestId guest) const { return turns_.waiting(guest) >= kManyWaiting; }
  // For other work whose cost that tenant chooses. It takes turns with that of its calls.
  void offload(ByteView tenant, Task work, Task done) {
    transport_->offload(tenant, /*partner=*/"", std::move(work), std::move(done));
  }
  // Until then, a call to another guest fails.
  void reach_siblings_by(SiblingCalls::Cluster cluster) {
    siblings_.set_cluster(std::move(cluster));
  }

 private:
  class PlacedCall;

  // Several times what a guest can make in a tick.
  static constexpr size_t kManyWaiting = 1024;

  Loop& loop_;
  const std::unique_ptr<CallTransport> transport_;
  const Inquire inquire_;
  KnownOrigins origins_;
  CallTurns turns_;
  SiblingCalls siblings_;
  std::list<PlacedCall> calls_;  // Replicas bound them.
};

}  // namespace tercet::front
