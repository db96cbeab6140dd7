// One replica with no cluster behind it, for a tenant's own development. It stands where a gateway
// would, so the guest has the same clock, keys and HTTP face. Nothing is logged or voted.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "gateway/front/front.h"
#include "gateway/front/outbound_caller.h"
#include "guest/replica/replica.h"
#include "tools/solo/profiler.h"

namespace tercet::solo {

class SoloGuest final : private front::Directory {
 public:
  struct Observer {
    std::function<void(ByteView text)> on_log;
    std::function<void(ByteView reason)> on_halt;
  };

  // Virtual time zero is now.
  SoloGuest(net::EventLoop& loop, GuestSpec spec, std::unique_ptr<replica::Replica> replica,
            Observer observer);

  // An http::Server::Handler. The /g/NAME before a path may be left out.
  void handle(const Request& request, http::Responder responder);

  // Before the loop runs. The guest notices nothing, though it takes more real time.
  const Profiler& start_profiling() { return profiler_.emplace(*replica_); }

 private:
  struct Client {
    RealTime deadline;
    gateway::Respond respond;
  };

  Location locate(ByteView name) const override;
  void submit(const ClientInput& input, gateway::Await await, gateway::Respond respond);
  InputId deliver(const Input& input);
  void advance();
  void release(const Output& output);
  VirtualTime now() const { return VirtualTime(loop_.now() - origin_); }

  net::EventLoop& loop_;
  const GuestSpec spec_;
  const RealTime origin_;
  std::unique_ptr<replica::Replica> replica_;
  std::optional<Profiler> profiler_;
  Observer observer_;
  front::Front front_;
  front::OutboundCaller caller_;
  std::unique_ptr<Timer> timer_;

  Index last_batch_ = 0;
  std::map<InputId, Client> clients_;  // So also in order of deadline.
};

}  // namespace tercet::solo
