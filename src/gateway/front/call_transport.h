// Carries one sending of a guest's call to its server. The simulator has its own.
#pragma once

#include <memory>
#include <optional>

#include "common/runtime/running_clock.h"
#include "platform/http/client.h"
#include "platform/http/server.h"
#include "platform/partners/proxy_tunnel.h"

namespace tercet::front {

struct HttpTransportOptions {
  // From Tls::for_client(), or null to trust the authorities that the system does.
  std::shared_ptr<net::Tls> tls;
  std::optional<net::CallProxy> proxy;
  http::SharedPort* client_port = nullptr;  // If not null, calls may borrow its unused places.
};

class CallTransport {
 public:
  // Calls share connections only if all of this is the same.
  struct Path {
    ByteView tenant;
    bool is_public_only = false;
    ByteView client_certificate;  // These two are empty, or the values of GuestSecrets.
    ByteView authorities;
    bool is_http2 = false;

    TERCET_FIELDS(tenant, is_public_only, client_certificate, authorities, is_http2)
  };
  // As http::Client::send(). It must not outlive the transport.
  using Send =
      std::function<void(const Request&, Duration timeout, http::Client::Done,
                         http::Client::OnLarge, http::Client::Reuse, http::Client::MoreTime)>;

  explicit CallTransport(Loop& loop) : own_loop_(loop), clock_(loop) {}
  virtual ~CallTransport() = default;

  static std::unique_ptr<CallTransport> over_http(net::EventLoop& loop,
                                                  HttpTransportOptions options);

  virtual Send sender_for(const Path& path) = 0;
  // For work whose cost that tenant or its partner chooses. See net::FairPool.
  virtual void offload(ByteView /*tenant*/, ByteView /*partner*/, Task work, Task done) {
    own_loop_.offload(Lane::kBulk, std::move(work), std::move(done));
  }
  // These four are for CallTurns.
  virtual size_t places() const = 0;
  virtual bool has_time_to_spare() const = 0;
  virtual bool borrow_place() { return false; }
  virtual void return_place() {}

  // Every timeout of a call runs on this.
  RunningClock& clock() { return clock_; }

 private:
  Loop& own_loop_;
  RunningClock clock_;
};

}  // namespace tercet::front
