// The receiving end of the attack: a probe guest's clients, in league with it.
#pragma once

#include <array>

#include "http/server.h"
#include "lab/leak/schedule.h"
#include "lab/leak/statistics.h"
#include "lab/load/caller.h"

namespace tercet::leak {

enum Channel : uint8_t {
  kGuestClock,   // The guest's clock when it takes a request, less the time that it was sent.
  kClosedLoop,   // The guest's clock between two requests of a client that waits for its replies.
  kReplyTime,    // At the client.
  kAcknowledge,  // At the client.
  kOwnCall,      // The guest's clock around a call that it makes.
  kChannels,
};

constexpr std::array<const char*, kChannels> kChannelNames = {
    "(a) guest's clock", "(b) closed loop", "(c) reply time", "(d) acknowledgement",
    "(e) own calls"};

class Receiver {
 public:
  struct Options {
    double rate = 2000;                 // Of the open-loop requests. The other kinds are fewer.
    std::string address = "127.0.0.1";  // Of this machine, as the gateways can reach it.
    Duration tick = 2ms;
    std::shared_ptr<net::Tls> tls;
  };

  static Result<std::unique_ptr<Receiver>> open(Options options);

  // What the probe must be deployed with.
  std::string call_origin() const { return "http://" + server_->address(); }
  std::vector<std::string> probe_env() const;

  // Calls the probe from now until the schedule ends.
  Result<std::array<std::vector<Symbol>, kChannels>> listen(const std::string& url,
                                                            const Schedule& schedule);

 private:
  struct Reading {
    RealTime sent;
    std::optional<Duration> value;  // Empty if no answer came, which can be seen too.
  };
  using OnReply = std::function<void(RealTime sent, const Response&)>;

  explicit Receiver(Options options) : options_(std::move(options)) {}

  void send(load::Message message, OnReply on_reply);
  void every(Duration period, RealTime next, const Task& task);
  void read_clock_and_reply_time();
  void read_acknowledgement();
  void read_own_call();
  void go_round(std::optional<int64_t> last_clock, Duration thought);
  void note(Channel channel, RealTime sent, bool answered, Duration value);

  static void remove_drift(std::vector<Reading>& readings);
  static std::vector<Symbol> sort_into_symbols(const std::vector<Reading>& readings,
                                               const Schedule& schedule);

  const Options options_;
  net::EventLoop loop_;
  load::Random random_{load::Random::fresh_seed()};
  load::Gateways no_others_;
  load::Agenda agenda_{loop_};
  std::unique_ptr<http::Server> server_;
  std::optional<load::Caller> caller_;
  RealTime end_;
  size_t unanswered_ = 0;
  std::array<std::vector<Reading>, kChannels> readings_;
};

}  // namespace tercet::leak
