#include "lab/bench/payments_model.h"

#include <absl/strings/numbers.h>
#include <fmt/compile.h>

namespace tercet::bench {
namespace {

constexpr uint64_t kPaymentsPerMib = 65'536;

}  // namespace

Result<PaymentsModel::Settings> PaymentsModel::Settings::from_environment(
    const std::vector<std::string>& env) {
  Settings settings;
  for (const std::string& line : env) {
    const auto read = [&](std::string_view name, auto& value) {
      return !line.starts_with(name) || absl::SimpleAtoi(line.substr(name.size()), &value);
    };
    if (!read("ACCOUNTS=", settings.accounts) || !read("BALANCE=", settings.balance) ||
        !read("STATE_MIB=", settings.state_mib) || settings.accounts == 0) {
      return fail("--env {} needs a whole number: see guests/payments/README.md", line);
    }
  }
  return settings;
}

PaymentsModel::PaymentsModel(const Settings& settings)
    : PaymentsModel(settings, std::vector<Account>(settings.accounts, {settings.balance, 0}), 0) {
  oldest_payment_ = 1;
}

PaymentsModel::PaymentsModel(const Settings& settings, std::vector<Account> accounts, uint64_t seq)
    : accounts_(std::move(accounts)),
      seq_(seq),
      payments_kept_(settings.state_mib * kPaymentsPerMib) {
  for (const Account& account : accounts_) total_ += account.balance + account.held;
}

void PaymentsModel::learn_next_payment(uint64_t payment) {
  if (!oldest_payment_) oldest_payment_ = payment;
}

PaymentAnswer PaymentsModel::apply(const Operation& operation) {
  ++seq_;
  switch (operation.verb) {
    case Verb::kTransfer:
      return transfer(operation);
    case Verb::kAuthorize:
      return authorize(operation);
    case Verb::kCapture:
    case Verb::kVoid:
    case Verb::kRefund:
      return settle(operation);
    case Verb::kBalance:
      if (operation.subject >= accounts()) return error(404, "unknown_account");
      return reply("balance", accounts_[operation.subject].balance, "held",
                   accounts_[operation.subject].held);
    case Verb::kTotal:
      return {200, fmt::format(R"({{"seq":{},"total":{}}})", seq_, total_)};
    case Verb::kMalformed:
      break;
  }
  return error(400, "malformed_body");
}

std::optional<PaymentAnswer> PaymentsModel::refuse_to_spend(const Operation& operation) const {
  if (operation.subject >= accounts() || operation.other >= accounts()) {
    return error(404, "unknown_account");
  }
  if (accounts_[operation.subject].balance < operation.amount) {
    return error(402, "insufficient_funds");
  }
  return std::nullopt;
}

PaymentAnswer PaymentsModel::transfer(const Operation& operation) {
  if (auto refusal = refuse_to_spend(operation)) return *refusal;
  Account& from = accounts_[operation.subject];
  Account& to = accounts_[operation.other];
  from.balance -= operation.amount;
  to.balance += operation.amount;
  return reply("from_balance", from.balance, "to_balance", to.balance);
}

PaymentAnswer PaymentsModel::authorize(const Operation& operation) {
  if (auto refusal = refuse_to_spend(operation)) return *refusal;
  Account& account = accounts_[operation.subject];
  account.balance -= operation.amount;
  account.held += operation.amount;
  learn_next_payment(1);
  const auto number = static_cast<int64_t>(*oldest_payment_ + payments_.size());
  payments_.push_back({operation});
  if (payments_.size() > payments_kept_) {
    if (const Payment& oldest = payments_.front(); oldest.state == State::kAuthorized) {
      accounts_[oldest.terms.subject].held -= oldest.terms.amount;
      accounts_[oldest.terms.subject].balance += oldest.terms.amount;
    }
    payments_.pop_front();
    ++*oldest_payment_;
  }
  return reply("payment", number, "balance", account.balance);
}

PaymentAnswer PaymentsModel::settle(const Operation& operation) {
  const uint64_t oldest = oldest_payment_.value_or(1);
  if (operation.subject < oldest || operation.subject - oldest >= payments_.size()) {
    return error(404, "unknown_payment");
  }
  Payment& payment = payments_[operation.subject - oldest];
  Account& account = accounts_[payment.terms.subject];
  Account& merchant = accounts_[payment.terms.other];
  const int64_t amount = payment.terms.amount;
  const bool refund = operation.verb == Verb::kRefund;
  if (payment.state != (refund ? State::kCaptured : State::kAuthorized)) {
    return error(409, "wrong_state");
  }
  if (refund) {
    if (merchant.balance < amount) return error(402, "insufficient_funds");
    merchant.balance -= amount;
    account.balance += amount;
    payment.state = State::kRefunded;
  } else {
    const bool capture = operation.verb == Verb::kCapture;
    account.held -= amount;
    (capture ? merchant : account).balance += amount;
    payment.state = capture ? State::kCaptured : State::kVoided;
  }
  return reply("balance", account.balance, "merchant_balance", merchant.balance);
}

PaymentAnswer PaymentsModel::error(int status, std::string_view name) const {
  return {status, fmt::format(R"({{"seq":{},"error":"{}"}})", seq_, name)};
}

PaymentAnswer PaymentsModel::reply(std::string_view first_name, int64_t first,
                                   std::string_view second_name, int64_t second) const {
  return {200, fmt::format(FMT_COMPILE(R"({{"seq":{},"{}":{},"{}":{}}})"), seq_, first_name, first,
                           second_name, second)};
}

}  // namespace tercet::bench
