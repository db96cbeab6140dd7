// Payments to one guest, with duplicates and asynchronous inputs among them, every reply checked.
#pragma once

#include "lab/bench/load_stream.h"
#include "lab/bench/verifier.h"
#include "lab/bench/workload.h"

namespace tercet::bench {

struct PaymentOptions {
  load::GuestClient::Options caller;
  double duplicates = 0.01;    // The share of requests that are sent twice.
  double asynchronous = 0.01;  // The share that ask only to be saved, and are collected later.
  uint64_t work = 0;  // For the guest to do in each request, in place of what the bodies ask.
  Duration repeat_within = 1s;
  size_t opened_ahead = 0;  // Connections to open before the run starts.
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
    std::shared_ptr<const load::Message> message;
    RealTime intended;
    uint64_t seen_before = 0;
    std::optional<PaymentAnswer> answer;
    std::shared_ptr<void> hold;
  };
  using ExchangePointer = std::shared_ptr<Exchange>;

  void issue(RealTime intended) override;
  void wind_up() override;
  void conclude() override;

  ExchangePointer begin(Operation operation, RealTime intended);
  void on_first_response(const ExchangePointer& exchange, load::Ending ending,
                         const Response& response);
  // `known_saved` if the guest must already have the input.
  void repeat(const ExchangePointer& exchange, bool known_saved);
  void repeat_later(const ExchangePointer& exchange);
  void misuse_key(const ExchangePointer& exchange);
  void take(Exchange& exchange, const Response& response);

  const PaymentOptions options_;
  load::Random random_;
  Workload workload_;
  Verifier verifier_;
  load::Agenda agenda_;
  load::GuestClient caller_;
};

// Reads the accounts of a guest that is already in use. Nobody else may call it from now on.
Result<PaymentsModel> survey(const std::string& url, const PaymentsModel::Settings& settings,
                             load::Gateways& gateways, const load::GuestClient::Options& options);

}  // namespace tercet::bench
