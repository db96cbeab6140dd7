// Blocking requests to admin ports, with the cluster's token and trusting only its authority.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "common/base/bytes.h"
#include "common/base/result.h"
#include "common/base/time.h"

namespace tercet::net {
class EventLoop;
class Tls;
}  // namespace tercet::net

namespace tercet::http {
class Client;
}

namespace tercet::client {

struct Question {
  std::string method;
  std::string url;
  Bytes body;
  std::string node;  // If given, it is sent its own token in place of the cluster's.
};

struct ApiResponse {
  uint16_t status = 0;
  bool try_again = false;  // Nothing was done, and asking again may succeed.
  Bytes body;

  bool succeeded() const { return status / 100 == 2; }
  // The body, or else the refusal in the node's own words.
  Result<Bytes> outcome() const;
};

// For one thread. Its connections stay open from one question to the next, which spares the node a
// TLS handshake for each.
class Conversation {
 public:
  Conversation(std::shared_ptr<net::Tls> tls, std::string token);
  ~Conversation();

  Result<ApiResponse> ask(const Question& question, Duration timeout);
  // The same, but meanwhile it puts `to_rivals` every few seconds. It gives up a little after one
  // of those has succeeded.
  Result<ApiResponse> ask_until_replaced(const Question& question, Duration timeout,
                                         const std::vector<Question>& to_rivals);

  // Asks side by side. With `first_success`, stops waiting for the others after one succeeds.
  std::vector<Result<ApiResponse>> ask_all(const std::vector<Question>& questions, Duration timeout,
                                           bool first_success = false);

 private:
  Bytes headers_for(const Question& question) const;

  const std::string token_;
  const std::unique_ptr<net::EventLoop> loop_;
  const std::unique_ptr<http::Client> client_;
};

// For a client that trusts only `authority`, which is a PEM certificate.
Result<std::shared_ptr<net::Tls>> trust_authority(const std::string& authority);

class Messenger {
 public:
  // `authority` is a PEM certificate, or empty to trust those that the system does.
  static Result<Messenger> create(const std::string& token, const std::string& authority);

  std::shared_ptr<net::Tls> tls() const { return tls_; }

  Conversation converse() const { return {tls_, token_}; }

 private:
  std::string token_;
  std::shared_ptr<net::Tls> tls_;
};

}  // namespace tercet::client
