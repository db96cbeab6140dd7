// A gateway and a payments guest in one, which can be made to misbehave.
#pragma once

#include <map>

#include "lab/bench/payments_model.h"
#include "lab/load/guest_client.h"
#include "platform/http/headers.h"
#include "platform/http/server.h"

namespace tercet::bench {

enum class Defect {
  kNone,
  kWrongBalance,
  kForgetsAnsweredInput,
  kForgetsAcknowledgedInput,
  kNeverAnswers,
  kTakesAnInputTwice,
  kForgetsKeys,
  kRunsARefusedInput,
  kDropsReplies,
  kAnswersTooLate,
  // These are no defects.
  kRefuses,
  kLosesReplies,
};

class FakeGateway {
 public:
  static constexpr Duration kLateness = 300ms;

  FakeGateway(net::EventLoop& loop, Defect defect)
      : agenda_(loop),
        defect_(defect),
        server_(http::Server::listen(loop, "127.0.0.1:0", {},
                                     [this](const Request& request, http::Responder responder) {
                                       serve(request, responder);
                                     })
                    .value()) {}

  std::string origin() const { return "http://" + server_->address(); }
  uint64_t requests() const { return requests_; }

 private:
  static constexpr uint64_t kStrikesEvery = 50;

  struct Remembered {
    Bytes request;
    PaymentAnswer answer;
  };

  static Operation parse(const Request& request) {
    const auto field = [&](ByteView name) {
      return static_cast<uint64_t>(load::integer_field(request.body, name).value_or(0));
    };
    const auto amount = static_cast<int64_t>(field("amount"));
    const ByteView path = request.target.substr(ByteView("/g/shop").size());
    if (path == "/total") return {Verb::kTotal};
    if (path == "/capture") return {Verb::kCapture, field("payment")};
    if (path == "/void") return {Verb::kVoid, field("payment")};
    if (path == "/refund") return {Verb::kRefund, field("payment")};
    if (request.method == "GET") return {Verb::kBalance, std::stoul(Bytes(path.substr(9)))};
    if (amount == 0) return {Verb::kMalformed};
    if (path == "/transfer") return {Verb::kTransfer, field("from"), field("to"), amount};
    return {Verb::kAuthorize, field("account"), field("merchant"), amount};
  }

  void serve(const Request& request, const http::Responder& responder) {
    const Bytes key(http::find_header(request.headers, "Idempotency-Key").value());
    const bool asynchronous = http::find_header(request.headers, "Prefer").has_value();
    const bool striking = ++requests_ % kStrikesEvery == 0;
    const Defect now = striking ? defect_ : Defect::kNone;

    if (now == Defect::kNeverAnswers) ignored_ = key;
    if (key == ignored_) return responder.send_problem(504, "");
    if (now == Defect::kRunsARefusedInput) ledger_.apply(parse(request));
    if (now == Defect::kRefuses || now == Defect::kRunsARefusedInput) {
      return responder.send_problem(503, "");
    }
    if (asynchronous && defect_ == Defect::kForgetsAcknowledgedInput) return responder.send({202});
    if (defect_ == Defect::kForgetsKeys) keys_.clear();

    const auto [known, fresh] = keys_.try_emplace(key, Remembered{Bytes(request.body)});
    if (known->second.request != request.body) return responder.send_problem(422, "");
    PaymentAnswer& answer = known->second.answer;
    if (fresh) answer = take(parse(request), now);
    if (!fresh && defect_ == Defect::kDropsReplies) return responder.send_problem(410, "");
    if (fresh && now == Defect::kAnswersTooLate)
      return agenda_.after(kLateness, [responder] { responder.send_problem(504, ""); });
    if (now == Defect::kLosesReplies) return responder.send_problem(504, "");
    if (asynchronous) return responder.send({202});
    responder.send({static_cast<uint16_t>(answer.status),
                    fresh ? "" : "Idempotent-Replayed: true\r\n", answer.body});
  }

  PaymentAnswer take(const Operation& operation, Defect defect) {
    if (defect == Defect::kForgetsAnsweredInput) return PaymentsModel(ledger_).apply(operation);
    if (defect == Defect::kTakesAnInputTwice) ledger_.apply(operation);
    PaymentAnswer answer = ledger_.apply(operation);
    if (defect == Defect::kWrongBalance) answer.body.insert(answer.body.size() - 1, "0");
    return answer;
  }

  load::Agenda agenda_;
  Defect defect_;
  PaymentsModel ledger_{PaymentsModel::Settings{}};
  std::map<Bytes, Remembered> keys_;
  Bytes ignored_;
  uint64_t requests_ = 0;
  std::unique_ptr<http::Server> server_;
};

}  // namespace tercet::bench
