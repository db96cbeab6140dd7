// Blocking requests to admin ports, with the cluster's token and trusting only its authority.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "base/time.h"

namespace tercet::net {
class Tls;
}

namespace tercet::client {

struct Question {
  std::string method;
  std::string url;
  Bytes body;
};

struct Answer {
  uint16_t status = 0;
  bool try_again = false;  // Nothing was done, and asking again may succeed.
  Bytes body;

  bool succeeded() const { return status / 100 == 2; }
  // The body, or else the refusal in the node's own words.
  Result<Bytes> outcome() const;
};

class Messenger {
 public:
  // `authority` is a PEM certificate, or empty to trust those that the system does.
  static Result<Messenger> create(const std::string& token, const std::string& authority);

  std::shared_ptr<net::Tls> tls() const { return tls_; }

  Result<Answer> ask(const Question& question, Duration timeout) const;

  // Asks side by side. With `first_success`, stops waiting for the others after one succeeds.
  std::vector<Result<Answer>> ask_all(const std::vector<Question>& questions, Duration timeout,
                                      bool first_success = false) const;

 private:
  Bytes headers_;
  std::shared_ptr<net::Tls> tls_;
};

}  // namespace tercet::client
