// Payments to one guest, with duplicates and asynchronous inputs among them, every reply checked.
//
// The model needs every request that the guest took. So a request whose client has given up counts
// as lost, and is then asked about again, with the same key and a longer timeout. Otherwise one
// timeout would leave all of that guest's later replies unchecked.
#pragma once

#include "common/spec/spec.h"
#include "lab/bench/load_stream.h"
#include "lab/bench/verifier.h"
#include "lab/bench/workload.h"

namespace tercet::bench {

struct PaymentOptions {
  load::GuestClient::Options caller;
  double duplicates = 0.01;    // The share of requests that are sent twice.
  double asynchronous = 0.01;  // The share that ask only to be saved, and are collected later.
  uint64_t work = 0;  // For the guest to do in each request, in place of what the bodies ask.
  bool random_keys = false;       // UUIDv4s, as payment SDKs send.
  bool ordinary_headers = false;  // See load::append_ordinary_headers().
  Duration repeat_within = 1s;
  size_t opened_ahead = 0;                     // Connections to open before the run starts.
  uint64_t key_limit = GuestSpec{}.key_limit;  // How many replies the guest keeps.
};

struct PaymentTarget {
  std::string url;
  PaymentsModel ledger;
  load::ArrivalRate pace;
  uint64_t seed = 0;
};

class PaymentStream final : public LoadStream {
 public:
  PaymentStream(net::EventLoop& loop, BenchRun& run, load::Gateways& gateways, const Bodies& bodies,
                const PaymentOptions& options, PaymentTarget target);

 private:
  struct Exchange {
    Operation operation;
    load::Message message;
    RealTime intended;
    uint64_t seen_before = 0;
    std::optional<PaymentAnswer> answer;
    bool is_being_settled = false;
    std::shared_ptr<void> hold;
  };
  using ExchangePointer = std::shared_ptr<Exchange>;

  void issue(RealTime intended) override;
  void wind_up() override;
  void conclude() override;

  ExchangePointer begin(Operation operation, RealTime intended);
  static std::shared_ptr<const load::Message> message_of(const ExchangePointer& exchange);
  void on_first_response(const ExchangePointer& exchange, load::Ending ending,
                         const Response& response);
  // `known_saved` if the guest must already have the input.
  void repeat(const ExchangePointer& exchange, bool known_saved);
  void repeat_later(const ExchangePointer& exchange);
  void misuse_key(const ExchangePointer& exchange);
  // Learns the outcome of a request whose client has given up.
  void settle(const ExchangePointer& exchange, bool known_saved);
  // False also for a 410 that may be right, since the guest can have taken `key_limit` later keys.
  bool check_answered(const Exchange& exchange, load::Ending ending, const Response& response);
  void take_repeated(Exchange& exchange, const Response& response, bool known_saved);
  void take(Exchange& exchange, const Response& response);

  const PaymentOptions options_;
  load::Random random_;
  Workload workload_;
  Verifier verifier_;
  uint64_t highest_possible_seq_;
  load::Agenda agenda_;
  load::GuestClient caller_;
  load::GuestClient settler_;
};

// Reads the accounts of a guest that is already in use. Nobody else may call it from now on.
Result<PaymentsModel> survey(const std::string& url, const PaymentsModel::Settings& settings,
                             load::Gateways& gateways, const load::GuestClient::Options& options);

}  // namespace tercet::bench
