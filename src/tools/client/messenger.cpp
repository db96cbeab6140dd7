#include "tools/client/messenger.h"

#include <sys/mman.h>
#include <unistd.h>
#include "common/base/clock.h"

#include "cluster/api/tokens.h"
#include "common/base/json.h"
#include "common/runtime/lifetime.h"
#include "platform/http/client.h"
#include "platform/http/headers.h"

namespace tercet::client {
namespace {

struct Problem {
  std::string detail;

  TERCET_FIELDS(detail)
};

}  // namespace

// Tls reads files, and cluster.json holds the certificate itself so that it can be copied alone.
Result<std::shared_ptr<net::Tls>> trust_authority(const std::string& authority) {
  const int file = ::memfd_create("authority", MFD_CLOEXEC);
  if (file < 0) return fail("cannot open a file: too many are open");
  Result<std::shared_ptr<net::Tls>> tls = fail("cannot hold the authority's certificate");
  if (::write(file, authority.data(), authority.size()) == std::ssize(authority)) {
    tls = net::Tls::for_client({.authority = fmt::format("/proc/self/fd/{}", file)});
  }
  ::close(file);
  return tls;
}

Result<Bytes> ApiResponse::outcome() const {
  if (succeeded()) return body;
  const Result<Problem> problem = json::parse<Problem>(body);
  if (problem && !problem->detail.empty()) return fail("{}", problem->detail);
  return fail("the answer was {} {}: is that a Tercet admin port?", status,
              http::reason_phrase(status));
}

Result<Messenger> Messenger::create(const std::string& token, const std::string& authority) {
  Messenger messenger;
  messenger.token_ = token;
  if (!authority.empty()) {
    auto tls = trust_authority(authority);
    TERCET_TRY(tls);
    messenger.tls_ = std::move(*tls);
  }
  return messenger;
}

Conversation::Conversation(std::shared_ptr<net::Tls> tls, std::string token)
    : token_(std::move(token)),
      loop_(std::make_unique<net::EventLoop>()),
      client_(
          std::make_unique<http::Client>(*loop_, http::Client::Options{.tls = std::move(tls)})) {}

Conversation::~Conversation() = default;

Bytes Conversation::headers_for(const Question& question) const {
  Bytes headers;
  http::append_header(headers, "Content-Type", "application/json");
  if (token_.empty()) return headers;
  const std::string token =
      question.node.empty() ? token_ : api::node_token(api::key_to_nodes(token_), question.node);
  http::append_header(headers, "Authorization", "Bearer " + token);
  return headers;
}

Result<ApiResponse> Conversation::ask(const Question& question, Duration timeout) {
  return std::move(ask_all({question}, timeout).front());
}

Result<ApiResponse> Conversation::ask_until_replaced(const Question& question, Duration timeout,
                                                     const std::vector<Question>& to_rivals) {
  constexpr Duration kPeriod = 5s;
  bool has_rival = false, has_given_up = false;
  Lifetime waiting;
  std::unique_ptr<Timer> timer;
  timer = loop_->make_timer([&] {
    has_given_up = has_rival;
    if (has_given_up) return loop_->stop();
    timer->set(loop_->now() + kPeriod);
    for (const Question& probe : to_rivals) {
      client_->send({probe.method, probe.url, headers_for(probe)}, kPeriod,
                    waiting.guard([&](const Result<Response>& response) {
                      has_rival |= response && response->status / 100 == 2;
                    }));
    }
  });
  timer->set(real_now() + kPeriod);
  Result<ApiResponse> answer = ask(question, timeout);
  if (answer || !has_given_up) return answer;
  return fail("no answer from {}, and another controller leads now", question.url);
}

std::vector<Result<ApiResponse>> Conversation::ask_all(const std::vector<Question>& questions,
                                                       Duration timeout, bool first_success) {
  std::vector<Result<ApiResponse>> answers(questions.size(), fail("another answered first"));
  size_t unanswered = questions.size();
  if (unanswered == 0) return answers;

  Lifetime waiting;  // Answers that were not waited for may come during a later question.
  for (size_t at = 0; at < questions.size(); ++at) {
    const Question& question = questions[at];
    const auto keep = [&, at](const Result<Response>& response) {
      if (response) {
        answers[at] = ApiResponse{
            .status = response->status,
            .try_again = response->status == 307 ||
                         http::find_header(response->headers, "Retry-After").has_value(),
            .body = Bytes(response->body)};
      } else {
        answers[at] = fail("no answer from {}: {}", questions[at].url, response.error().message);
      }
      const bool enough = first_success && answers[at] && answers[at]->succeeded();
      if (--unanswered == 0 || enough) loop_->stop();
    };
    client_->send({question.method, question.url, headers_for(question), question.body}, timeout,
                  waiting.guard(keep));
  }
  loop_->run();
  return answers;
}

}  // namespace tercet::client
