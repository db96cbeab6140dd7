// Carries one sending of a guest's call to its server. The simulator has its own.
#pragma once

#include <memory>

#include "common/runtime/running_clock.h"
#include "platform/http/client.h"

namespace tercet::front {

class CallTransport {
 public:
  explicit CallTransport(Loop& loop) : clock_(loop) {}
  virtual ~CallTransport() = default;

  // `tls` is from Tls::for_client(), or null to trust the authorities that the system does.
  static std::unique_ptr<CallTransport> over_http(net::EventLoop& loop,
                                                  std::shared_ptr<net::Tls> tls);

  // As http::Client::send().
  virtual void send(const std::string& tenant, const Request& request, Duration timeout,
                    http::Client::Done done, http::Client::OnLarge on_large,
                    http::Client::Reuse reuse) = 0;
  // These two are for CallTurns.
  virtual size_t places() const = 0;
  virtual bool has_time_to_spare() const = 0;

  // Every timeout of a call runs on this.
  RunningClock& clock() { return clock_; }

 private:
  RunningClock clock_;
};

}  // namespace tercet::front
