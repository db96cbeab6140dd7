// Replays one guest's replies against the model ledger, in `seq` order, as they come. It keeps only
// those that wait for an earlier one.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "lab/bench/figures.h"
#include "lab/bench/payments_model.h"

namespace tercet::bench {

class Verifier {
 public:
  Verifier(PaymentsModel ledger, Figures& figures)
      : ledger_(std::move(ledger)), figures_(figures), highest_seq_(ledger_.seq()) {}

  uint64_t highest_seq() const { return highest_seq_; }

  // The first reply to a request, which was first sent when highest_seq() was `seen_before`.
  void add(const Operation& operation, uint64_t seen_before, const PaymentAnswer& answer);
  // A request was given up, and the guest may have taken it. That would explain a gap.
  void excuse_gap() { gap_excused_ = true; }
  // No more replies will come.
  void finish();

 private:
  struct Waiting {
    Operation operation;
    PaymentAnswer answer;
  };

  void replay(const Operation& operation, const PaymentAnswer& answer);
  void stop_replaying();

  PaymentsModel ledger_;
  Figures& figures_;
  uint64_t highest_seq_;
  absl::flat_hash_map<uint64_t, Waiting> waiting_;
  bool gap_excused_ = false;
  bool replaying_ = true;
};

}  // namespace tercet::bench
