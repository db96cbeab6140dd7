// The payment mix for one guest: what a shop's customers do, mistakes included.
#pragma once

#include "lab/bench/bodies.h"
#include "lab/bench/payments_model.h"
#include "lab/load/guest_client.h"

namespace tercet::bench {

class Workload {
 public:
  Workload(uint64_t accounts, const Bodies& bodies, uint64_t seed, uint64_t work = 0)
      : accounts_(accounts), bodies_(bodies), random_(seed), work_(work) {}

  Operation next();
  // Without a key.
  load::Message message_for(const Operation& operation);
  // Learns which payments there are to capture, void and refund.
  void observe(const Operation& operation, const PaymentAnswer& answer);

 private:
  uint64_t account();
  int64_t amount();
  Operation settlement(Verb verb, std::vector<uint64_t>& payments);
  void remember(std::vector<uint64_t>& payments, uint64_t payment);

  uint64_t accounts_;
  const Bodies& bodies_;
  load::Random random_;
  uint64_t work_;
  std::vector<uint64_t> authorized_;
  std::vector<uint64_t> captured_;
};

}  // namespace tercet::bench
