// Makes guests' voted calls to the outside.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <unordered_map>

#include "common/model/spec.h"
#include "common/runtime/lifetime.h"
#include "gateway/core/options.h"
#include "gateway/front/call_turns.h"
#include "platform/http/client.h"
#include "platform/net/poller.h"

namespace tercet::front {

class OutboundCaller {
 public:
  static constexpr Duration kLongestTimeout = 60s;

  // `tls` is from Tls::for_client(), or null to trust the authorities that the system does.
  explicit OutboundCaller(net::EventLoop& loop, std::shared_ptr<net::Tls> tls = nullptr);

  // GatewayOptions::place_call. A call that is refused, fails or times out ends with status 0.
  // If the same call is under way for an earlier epoch, it is not sent again: this handler takes
  // the other's place. A call may have to wait for its turn, and its timeout runs meanwhile.
  // One that an earlier epoch may have sent is repeated until its server says how it ended.
  void place(const GuestSpec& spec, uint64_t number, const Call& call,
             gateway::CallHandler handler);

 private:
  // Shorter than the 5 s after which many servers close a connection, perhaps just as it is reused.
  static constexpr Duration kIdle = 2s;
  static constexpr Duration kFirstPause = 100ms;
  static constexpr Duration kLongestPause = 1s;

  // After a forced recovery, a guest may give a number to another call.
  struct CallId {
    GuestId guest;
    uint64_t number;
    uint64_t checksum;

    auto operator<=>(const CallId&) const = default;
  };

  // All that it takes to send a call later.
  struct Kept {
    std::string tenant;
    Bytes request;  // Encoded.
    RealTime deadline;
    bool is_repeat = false;
    Duration pause = kFirstPause;  // Before it is next sent again.
    std::unique_ptr<Timer> timer;
    std::optional<Error> failure;  // With which `timer` is to end it instead.
  };
  struct UnderWay {
    gateway::CallHandler handler;
    std::optional<Kept> kept;  // If it has had to wait, or an earlier epoch may have sent it.
    Task read_on;  // Once the response has proved large. A later epoch must find room for it too.
  };

  http::Client& client_of(const std::string& tenant);
  void send(const CallId& id, const std::string& tenant, const Request& request, Duration timeout);
  void end(const CallId& id, const Result<Response>& response);
  void send_in_turn(const CallId& id);
  void put_off(const CallId& id, Error if_too_late);
  void take_response(const CallId& id, const Result<Response>& response);
  static void ask_for_room(const UnderWay& call);

  net::EventLoop& loop_;
  const std::shared_ptr<net::Tls> tls_;
  const size_t most_connections_;
  size_t connections_ = 0;  // The clients count them, so it must outlive those.
  CallTurns turns_;
  std::map<CallId, UnderWay> under_way_;
  std::optional<net::Poller::Vigil> vigil_;  // While any is.
  // Tenants share no connection, or one could confuse a server into giving it another's response.
  std::unordered_map<std::string, http::Client> clients_;
  Lifetime lifetime_;
};

}  // namespace tercet::front
