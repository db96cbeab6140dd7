#include "lab/bench/workload.h"

#include <fmt/compile.h>

namespace tercet::bench {
namespace {

constexpr size_t kPaymentsRemembered = 4096;
constexpr uint64_t kNoSuchPayment = 1'000'000'000'000;
constexpr size_t kUsualHeaders = 320;  // With those that the stream adds.
constexpr size_t kBareBody = 80;
constexpr size_t kUsualBody = 560;
constexpr double kMistakes = 0.005;
constexpr double kExtraWork = 0.01;

}  // namespace

Operation Workload::next() {
  const uint64_t percent = random_.below(100);
  if (percent < 40) return {Verb::kTransfer, account(), account(), amount()};
  if (percent < 64) return {Verb::kAuthorize, account(), account(), amount()};
  if (percent < 85) return settlement(Verb::kCapture, authorized_);
  if (percent < 89) return settlement(Verb::kVoid, authorized_);
  if (percent < 93) return settlement(Verb::kRefund, captured_);
  if (percent < 99) return {Verb::kBalance, account()};
  return {random_.chance(0.1) ? Verb::kTotal : Verb::kMalformed, account(), account()};
}

// A tenth of the accounts have nearly half of the traffic.
uint64_t Workload::account() {
  if (random_.chance(kMistakes)) return accounts_ + random_.below(10);
  const double draw = random_.fraction();
  return static_cast<uint64_t>(draw * draw * draw * static_cast<double>(accounts_));
}

int64_t Workload::amount() {
  return static_cast<int64_t>(random_.log_uniform(1, random_.chance(kMistakes) ? 1e12 : 2e4));
}

Operation Workload::settlement(Verb verb, std::vector<uint64_t>& payments) {
  if (random_.chance(kMistakes)) return {verb, kNoSuchPayment + random_.below(1000)};
  if (payments.empty()) return {Verb::kAuthorize, account(), account(), amount()};
  std::swap(payments[random_.below(payments.size())], payments.back());
  const uint64_t payment = payments.back();
  // One that is left in will be settled twice.
  if (!random_.chance(4 * kMistakes)) payments.pop_back();
  return {verb, payment};
}

void Workload::observe(const Operation& operation, const PaymentAnswer& answer) {
  if (answer.status != 200) return;
  if (operation.verb == Verb::kCapture) remember(captured_, operation.subject);
  if (operation.verb != Verb::kAuthorize) return;
  if (const auto payment = load::integer_field(answer.body, "payment")) {
    remember(authorized_, *payment);
  }
}

void Workload::remember(std::vector<uint64_t>& payments, uint64_t payment) {
  if (payments.size() < kPaymentsRemembered) return payments.push_back(payment);
  payments[random_.below(payments.size())] = payment;
}

load::Message Workload::message_for(const Operation& operation) {
  const auto& [verb, subject, other, amount] = operation;
  load::Message message{.method = "POST"};
  message.headers.reserve(kUsualHeaders);
  message.headers = "Content-Type: application/json\r\n";
  message.body.reserve(bodies_.profile() == BodyProfile::kBare ? kBareBody : kUsualBody);
  const auto body = std::back_inserter(message.body);
  switch (verb) {
    case Verb::kBalance:
      return {.path = fmt::format("/balance/{}", subject)};
    case Verb::kTotal:
      return {.path = "/total"};
    case Verb::kTransfer:
    case Verb::kMalformed:  // Its amount is 0.
      message.path = "/transfer";
      fmt::format_to(body, FMT_COMPILE(R"({{"from":{},"to":{},"amount":{},)"), subject, other,
                     amount);
      break;
    case Verb::kAuthorize:
      message.path = "/authorize";
      fmt::format_to(body, FMT_COMPILE(R"({{"account":{},"merchant":{},"amount":{},)"), subject,
                     other, amount);
      break;
    case Verb::kCapture:
    case Verb::kVoid:
    case Verb::kRefund:
      message.path = verb == Verb::kCapture ? "/capture"
                     : verb == Verb::kVoid  ? "/void"
                                            : "/refund";
      fmt::format_to(body, FMT_COMPILE(R"({{"payment":{},)"), subject);
      break;
  }
  if (work_ != 0) {
    message.body += fmt::format(R"("work":{},)", work_);
  } else if (bodies_.profile() == BodyProfile::kWide && random_.chance(kExtraWork)) {
    message.body += fmt::format(R"("work":{},)", random_.log_uniform(1e3, 1e5));
  }
  bodies_.finish(message.body, random_);
  return message;
}

}  // namespace tercet::bench
