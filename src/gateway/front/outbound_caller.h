// Makes guests' voted calls to the outside.
//
// A call that an earlier epoch may have sent is sent again. Most answers to that are its result.
// But a *refusal* (408, 409, 425, 429 or 503) may be true of this sending alone: a bank says 409
// while it works on the first, and then charges the card. So after a refusal:
//
// 1. The guest's former gateways are asked. One that has the first sending gives its result, when
//    that comes. Nothing more is sent meanwhile. If that is a refusal too, it counts only if
//    no other sending can have been carried out.
// 2. If none knows, as after a crash, the call is sent again until the server gives another answer.
// 3. If it never does, the outcome is unknown, and the call ends as after a timeout.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <unordered_map>

#include "common/model/spec.h"
#include "common/runtime/lifetime.h"
#include "gateway/core/call_news.h"
#include "gateway/core/options.h"
#include "gateway/front/call_turns.h"
#include "gateway/front/left_results.h"
#include "platform/http/client.h"
#include "platform/net/poller.h"

namespace tercet::front {

class OutboundCaller {
 public:
  static constexpr Duration kLongestTimeout = 60s;

  // Asks each of the guest's former gateways, and returns how many. The second argument is called
  // at most once for each, and not before this returns.
  using Inquire = std::function<size_t(const gateway::CallId&, const gateway::HearCallNews&)>;

  // `tls` is from Tls::for_client(), or null to trust the authorities that the system does.
  explicit OutboundCaller(net::EventLoop& loop, std::shared_ptr<net::Tls> tls = nullptr,
                          Inquire inquire = nullptr);

  // GatewayOptions::place_call. A call that is refused, fails or times out ends with status 0.
  // If the same call is under way for an earlier epoch, it is not sent again: this handler takes
  // the other's place. A call may have to wait for its turn, and its timeout runs meanwhile.
  void place(const GuestSpec& spec, uint64_t number, const Call& call,
             gateway::CallHandler handler);
  // For a gateway that has the guest now.
  gateway::CallNews news_of(const gateway::CallId& id) const;

 private:
  // Shorter than the 5 s after which many servers close a connection, perhaps just as it is reused.
  static constexpr Duration kIdle = 2s;
  static constexpr Duration kFirstPause = 100ms;
  static constexpr Duration kLongestPause = 1s;

  static constexpr Duration kInquiryPatience = 750ms;
  // A sending with less time than this would turn a refusal into a timeout.
  static constexpr Duration kLeastTime = 250ms;

  using CallId = gateway::CallId;

  // One round of questions to the former gateways.
  struct Inquiry {
    size_t unanswered = 0;
    bool is_under_way = false;
    std::optional<Bytes> result;  // Encoded.
  };
  // All that it takes to send a call later.
  struct Kept {
    std::string tenant;
    Bytes request;  // Encoded.
    RealTime deadline;
    bool is_repeat = false;
    bool has_own_key = false;
    Duration pause = kFirstPause;  // Before it is next sent again.
    std::optional<Bytes> refusal;  // The last, encoded.
    std::shared_ptr<Inquiry> inquiry;
    bool has_inquired = false;  // In vain.
    std::unique_ptr<Timer> timer;
  };
  struct UnderWay {
    gateway::CallHandler handler;
    std::optional<Kept> kept;  // If it has had to wait, or an earlier epoch may have sent it.
    Task read_on;  // Once the response has proved large. A later epoch must find room for it too.
    bool is_sent = false;  // And not yet answered.
    Epoch alone_through;   // See CallNews.
  };

  // The last call that a guest made in an epoch here. Its later ones have higher numbers.
  struct Newest {
    Epoch epoch;
    uint64_t number = 0;
    std::function<bool()> has_ended;
  };

  void note_new_call(GuestId guest, uint64_t number, const gateway::CallHandler& handler);
  gateway::CallNews past_of(const CallId& id) const;
  http::Client& client_of(const std::string& tenant);
  void send(const CallId& id, const std::string& tenant, const Request& request, Duration timeout);
  void end(const CallId& id, const Result<Response>& response);
  void send_in_turn(const CallId& id);
  void after(const CallId& id, Duration wait, Task task);
  void take_response(const CallId& id, const Result<Response>& response);
  void inquire(const CallId& id);
  void note_news(const CallId& id, const gateway::CallNews& news);
  void conclude_inquiry(const CallId& id);
  void repeat_later(const CallId& id);
  void end_in_doubt(const CallId& id);
  static void ask_for_room(const UnderWay& call);

  net::EventLoop& loop_;
  const std::shared_ptr<net::Tls> tls_;
  const Inquire inquire_;
  const size_t most_connections_;
  size_t connections_ = 0;  // The clients count them, so it must outlive those.
  CallTurns turns_;
  std::map<CallId, UnderWay> under_way_;
  LeftResults left_;
  LeftResults refusals_;  // Their guest was here, but may leave before they are in its log.
  std::map<GuestId, Newest> newest_;
  std::optional<net::Poller::Vigil> vigil_;  // While any is.
  // Tenants share no connection, or one could confuse a server into giving it another's response.
  std::unordered_map<std::string, http::Client> clients_;
  Lifetime lifetime_;
};

}  // namespace tercet::front
