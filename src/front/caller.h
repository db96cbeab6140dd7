// Makes guests' voted calls to the outside.
#pragma once

#include <functional>
#include <memory>
#include <unordered_map>

#include "http/client.h"
#include "model/spec.h"
#include "runtime/lifetime.h"

namespace tercet::front {

class Caller {
 public:
  static constexpr Duration kLongestTimeout = 60s;
  static constexpr size_t kCallsPerGuest = 256;  // Under way at once. More fail.

  // `tls` is from Tls::for_client(), or null to trust the authorities that the system does.
  explicit Caller(net::EventLoop& loop, std::shared_ptr<net::Tls> tls = nullptr);

  // Gateway::Options::place_call. A call that is refused, fails or times out ends with status 0.
  void place(const GuestSpec& spec, uint64_t number, const Call& call,
             std::function<void(const Response&)> done);

 private:
  // Shorter than the 5 s after which many servers close a connection, perhaps just as it is reused.
  static constexpr Duration kIdle = 2s;

  http::Client& client_of(const std::string& tenant);

  net::EventLoop& loop_;
  const std::shared_ptr<net::Tls> tls_;
  std::unordered_map<GuestId, size_t> under_way_;
  // Tenants share no connection, or one could confuse a server into giving it another's response.
  std::unordered_map<std::string, http::Client> clients_;
  Lifetime lifetime_;
};

}  // namespace tercet::front
