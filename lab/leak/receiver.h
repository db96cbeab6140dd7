// The receiving end of an attack: the clients of a spy guest, and the server that it calls.
#pragma once

#include "lab/leak/bursts.h"
#include "lab/leak/channels.h"
#include "platform/http/server.h"

namespace tercet::leak {

class Receiver {
 public:
  struct Options {
    Listening listening;
    double rate = 0;      // Of inputs for (a) and (d), and again for (c).
    std::string address;  // Of this machine, as the gateways can reach it.
    Duration tick{};      // The guest's.
    std::shared_ptr<net::Tls> tls;
  };

  static Result<std::unique_ptr<Receiver>> open(Options options);

  // What the guest must be deployed with.
  std::string call_origin() const { return "http://" + server_->address(); }
  std::vector<std::string> guest_env() const;

  // Calls the guest, and probes its gateway, from now until the schedule ends. It does not look at
  // the schedule's bits.
  Result<ChannelReadings> listen(const std::string& url, const std::string& gateway_admin_url,
                                 const SymbolSchedule& schedule);

  // Where the steering ended: work or bytes in each burst.
  double burst_size() const { return bursts_ ? bursts_->amount() : 0; }

 private:
  explicit Receiver(Options options) : options_(std::move(options)) {}

  Result<> send_blind(const std::string& url, double rate);
  Result<> collect_notes(const std::string& url);
  void read_reply_time(RealTime due);
  void read_own_call(RealTime due);
  void go_round(std::optional<Duration> last_clock, Duration thought);
  void keep_chain_going();
  void answer_call(const Request& request, const http::Responder& responder);

  const Options options_;
  net::EventLoop loop_;
  load::Random random_{load::Random::fresh_seed()};
  std::unique_ptr<http::Server> server_;
  std::optional<ProbeClient> client_;
  std::optional<Bursts> bursts_;
  RealTime end_;
  ChannelReadings readings_;
};

}  // namespace tercet::leak
