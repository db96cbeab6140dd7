// What the payments guest must answer, written from guests/payments/README.md alone.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "common/base/result.h"

namespace tercet::bench {

enum class Verb : uint8_t {
  kTransfer,
  kAuthorize,
  kCapture,
  kVoid,
  kRefund,
  kBalance,
  kTotal,
  kMalformed,
};

struct Operation {
  Verb verb = Verb::kTotal;
  uint64_t subject = 0;  // The account, or the payment.
  uint64_t other = 0;    // The account that is paid.
  int64_t amount = 0;
};

struct PaymentAnswer {
  int status = 0;
  std::string body;

  bool operator==(const PaymentAnswer&) const = default;
};

class PaymentsModel {
 public:
  struct Settings {
    uint64_t accounts = 1000;
    int64_t balance = 1'000'000;
    uint64_t state_mib = 1;

    static Result<Settings> from_environment(const std::vector<std::string>& env);
  };
  struct Account {
    int64_t balance = 0;
    int64_t held = 0;
  };

  // Of a guest that has taken no request.
  explicit PaymentsModel(const Settings& settings);
  // Of one that has taken `seq`. It knows nothing of the payments made so far.
  PaymentsModel(const Settings& settings, std::vector<Account> accounts, uint64_t seq);

  uint64_t accounts() const { return accounts_.size(); }
  uint64_t seq() const { return seq_; }
  // Tells a ledger that does not know it yet the number of the next payment.
  void learn_next_payment(uint64_t payment);

  PaymentAnswer apply(const Operation& operation);

 private:
  enum class State : uint8_t { kAuthorized, kCaptured, kVoided, kRefunded };
  struct Payment {
    Operation terms;
    State state = State::kAuthorized;
  };

  PaymentAnswer transfer(const Operation& operation);
  PaymentAnswer authorize(const Operation& operation);
  PaymentAnswer settle(const Operation& operation);
  std::optional<PaymentAnswer> refuse_to_spend(const Operation& operation) const;
  PaymentAnswer error(int status, std::string_view name) const;
  PaymentAnswer reply(std::string_view first_name, int64_t first, std::string_view second_name,
                      int64_t second) const;

  std::vector<Account> accounts_;
  int64_t total_ = 0;
  uint64_t seq_ = 0;
  uint64_t payments_kept_;
  std::optional<uint64_t> oldest_payment_;
  std::deque<Payment> payments_;
};

}  // namespace tercet::bench
