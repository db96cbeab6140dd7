// The receiving end of the attack: a probe guest's clients, in league with it.
#pragma once

#include <array>

#include "platform/http/server.h"
#include "tools/lab/leak/probe_client.h"

namespace tercet::leak {

enum Channel : uint8_t {
  kGuestClock,   // The guest's clock when it takes a request, less the time it was due.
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
  // Of each open-loop kind, so that the probe remembers all their keys. A long trial sends slower.
  static constexpr double kMaxInputs = 250'000;

  struct Options {
    double rate = 2000;                 // Of inputs for (a) and (d), and again for (c).
    std::string address = "127.0.0.1";  // Of this machine, as the gateways can reach it.
    Duration tick{};                    // The probe's.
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
  explicit Receiver(Options options) : options_(std::move(options)) {}

  Result<> send_blind(const std::string& url, double rate);
  void collect_clock(size_t number);
  void read_reply_time(RealTime due);
  void read_own_call(RealTime due);
  void go_round(std::optional<Duration> last_clock, Duration thought);

  const Options options_;
  net::EventLoop loop_;
  load::Random random_{load::Random::fresh_seed()};
  std::unique_ptr<http::Server> server_;
  std::optional<ProbeClient> client_;
  RealTime end_;
  std::array<std::vector<Reading>, kChannels> readings_;
};

}  // namespace tercet::leak
