#include "lab/bench/payment_stream.h"

#include "platform/http/headers.h"

namespace tercet::bench {
namespace {

using load::Ending;

bool is_replayed(const Response& response) {
  return http::find_header(response.headers, "Idempotent-Replayed") == "true";
}

// Short tries may be why the client got nothing.
load::GuestClient::Options with_long_tries(load::GuestClient::Options options) {
  options.try_timeout = std::max(options.try_timeout, options.patience / 3);
  options.new_connections = 0;
  return options;
}

}  // namespace

PaymentStream::PaymentStream(net::EventLoop& loop, BenchRun& run, load::Gateways& gateways,
                             const Bodies& bodies, const PaymentOptions& options,
                             PaymentTarget target)
    : LoadStream(loop, run, target.pace, target.seed),
      options_(options),
      random_(load::Random::fresh_seed()),
      workload_(target.ledger.accounts(), bodies, ~target.seed, options.work),
      verifier_(std::move(target.ledger), figures_),
      highest_possible_seq_(verifier_.highest_seq()),
      agenda_(loop),
      caller_(loop, target.url, gateways, options.caller),
      settler_(loop, target.url, gateways, with_long_tries(options.caller)) {
  // Opens the connections now, so that a hiccup in mid-run is not made worse by opening them then.
  if (loop.now() >= run.start.load()) return;
  caller_.open_ahead(options.opened_ahead);
  for (size_t opened = 0; opened < options.opened_ahead; ++opened) {
    repeat(begin({Verb::kBalance}, loop.now()), false);
  }
}

PaymentStream::ExchangePointer PaymentStream::begin(Operation operation, RealTime intended) {
  ++highest_possible_seq_;
  load::Message message = workload_.message_for(operation);
  if (options_.ordinary_headers) load::append_ordinary_headers(message.headers, random_);
  message.headers += load::fresh_key_header(
      options_.random_keys ? std::nullopt : std::optional(loop_.wall_time()), random_);
  return std::make_shared<Exchange>(Exchange{.operation = operation,
                                             .message = std::move(message),
                                             .intended = intended,
                                             .seen_before = verifier_.highest_seq(),
                                             .hold = hold()});
}

std::shared_ptr<const load::Message> PaymentStream::message_of(const ExchangePointer& exchange) {
  return {exchange, &exchange->message};
}

void PaymentStream::issue(RealTime intended) {
  const ExchangePointer exchange = begin(workload_.next(), intended);
  auto message = message_of(exchange);
  if (random_.chance(options_.asynchronous)) {
    load::Message asynchronous = *message;
    asynchronous.headers += "Prefer: respond-async\r\n";
    message = std::make_shared<const load::Message>(std::move(asynchronous));
  }
  caller_.call(std::move(message), [this, exchange](Ending ending, const Response& response) {
    on_first_response(exchange, ending, response);
  });
  // Half of the duplicates race the original, and half come after its reply.
  if (!run_.overload && random_.chance(options_.duplicates / 2)) {
    ++figures_.counts.duplicates;
    repeat(exchange, false);
  }
}

void PaymentStream::on_first_response(const ExchangePointer& exchange, Ending ending,
                                      const Response& response) {
  if (!check_answered(*exchange, ending, response)) {
    if (ending != Ending::kRefused) settle(exchange, false);
    return abandoned(ending == Ending::kRefused);
  }
  if (response.status == 202) {
    acknowledged();
    ++figures_.counts.acknowledged;
    add_time(figures_.acknowledgement, exchange->intended);
    return repeat_later(exchange);
  }
  answered();
  add_latency(exchange->intended);
  take(*exchange, response);
  if (!random_.chance(options_.duplicates / 2)) return;
  ++figures_.counts.duplicates;
  if (exchange->message.body.empty() || random_.chance(0.8)) return repeat_later(exchange);
  misuse_key(exchange);
}

void PaymentStream::repeat_later(const ExchangePointer& exchange) {
  agenda_.after(random_.up_to(options_.repeat_within),
                [this, exchange] { repeat(exchange, true); });
}

void PaymentStream::repeat(const ExchangePointer& exchange, bool known_saved) {
  caller_.insist(message_of(exchange), [=, this](Ending ending, const Response& response) {
    if (check_answered(*exchange, ending, response))
      return take_repeated(*exchange, response, known_saved);
    figures_.note_timeout("a repeat was never answered");
    settle(exchange, known_saved);
  });
}

void PaymentStream::settle(const ExchangePointer& exchange, bool known_saved) {
  if (exchange->answer || std::exchange(exchange->is_being_settled, true)) return;
  settler_.insist(message_of(exchange), [=, this](Ending ending, const Response& response) {
    if (check_answered(*exchange, ending, response))
      return take_repeated(*exchange, response, known_saved);
    if (exchange->answer) return;
    ++figures_.counts.unsettled;
    verifier_.excuse_gap();
  });
}

bool PaymentStream::check_answered(const Exchange& exchange, Ending ending,
                                   const Response& response) {
  const bool has_expired =
      response.status == 410 && highest_possible_seq_ - exchange.seen_before > options_.key_limit;
  figures_.counts.expired_tries += has_expired;
  return ending == Ending::kAnswered && !has_expired;
}

void PaymentStream::take_repeated(Exchange& exchange, const Response& response, bool known_saved) {
  // The model cannot see this: the repeat would simply take the forgotten input's place.
  if (known_saved && !is_replayed(response)) {
    figures_.note_failure(&Counts::lost,
                          fmt::format("a saved input was taken as new: {}", response.body));
  }
  take(exchange, response);
}

void PaymentStream::misuse_key(const ExchangePointer& exchange) {
  load::Message other = exchange->message;
  other.body += ' ';
  caller_.insist(std::make_shared<const load::Message>(std::move(other)),
                 [this, exchange](Ending ending, const Response& response) {
                   if (!check_answered(*exchange, ending, response))
                     return figures_.note_timeout("a misused key was never answered");
                   if (response.status == 422) return;
                   figures_.note_failure(
                       &Counts::wrong,
                       fmt::format("a used key with another body got {} {}, not 422",
                                   response.status, response.body));
                 });
}

void PaymentStream::take(Exchange& exchange, const Response& response) {
  PaymentAnswer answer{response.status, std::string(response.body)};
  if (!exchange.answer) {
    count_reply();
    workload_.observe(exchange.operation, answer);
    exchange.answer = std::move(answer);
    return verifier_.add(exchange.operation, exchange.seen_before, *exchange.answer);
  }
  if (answer == *exchange.answer) return;
  const auto seq = load::integer_field(answer.body, "seq");
  const bool taken_again = seq && seq != load::integer_field(exchange.answer->body, "seq");
  figures_.note_failure(
      taken_again ? &Counts::doubled : &Counts::wrong,
      fmt::format("one key got {} and then {}", exchange.answer->body, answer.body));
}

// One last request shows whether the guest took anything after the last reply that we know of.
void PaymentStream::wind_up() { repeat(begin({Verb::kTotal}, loop_.now()), false); }

void PaymentStream::conclude() {
  verifier_.finish();
  figures_.counts.retries = caller_.retries();
  figures_.counts.request_bytes = caller_.request_bytes();
  figures_.counts.stalled_tries = caller_.stalled_tries() + settler_.stalled_tries();
}

Result<PaymentsModel> survey(const std::string& url, const PaymentsModel::Settings& settings,
                             load::Gateways& gateways, const load::GuestClient::Options& options) {
  constexpr uint64_t kAtOnce = 32;
  net::EventLoop loop;
  load::GuestClient caller(loop, url, gateways, options);
  load::Random random(load::Random::fresh_seed());
  std::vector<PaymentsModel::Account> accounts(settings.accounts);
  int64_t seq = 0;
  uint64_t answered = 0;
  Result<> outcome;

  // The account after the last is asked for too, and must be unknown.
  const std::function<void(uint64_t)> ask = [&](uint64_t account) {
    if (account > settings.accounts) return;
    const auto message = std::make_shared<const load::Message>(
        load::Message{.path = fmt::format("/balance/{}", account),
                      .headers = load::fresh_key_header(loop.wall_time(), random)});
    caller.insist(message, [&, account](Ending, const Response& response) {
      if (response.status != (account < settings.accounts ? 200 : 404)) {
        outcome =
            fail("{}/balance/{} gave {} {}. Is it a payments guest, and is --env ACCOUNTS right?",
                 url, account, response.status, response.body);
      } else if (account < settings.accounts) {
        accounts[account] = {load::integer_field(response.body, "balance").value_or(0),
                             load::integer_field(response.body, "held").value_or(0)};
      }
      seq = std::max(seq, load::integer_field(response.body, "seq").value_or(0));
      if (!outcome || ++answered > settings.accounts) return loop.stop();
      ask(account + kAtOnce);
    });
  };
  for (uint64_t account = 0; account < kAtOnce; ++account) ask(account);
  loop.run();
  TERCET_TRY(outcome);
  return PaymentsModel(settings, std::move(accounts), seq);
}

}  // namespace tercet::bench
