#include "gateway/front/call_transport.h"

#include <unordered_map>

#include "platform/http/server.h"
#include "platform/loop/poller.h"

namespace tercet::front {
namespace {

class HttpTransport final : public CallTransport {
 public:
  HttpTransport(net::EventLoop& loop, std::shared_ptr<net::Tls> tls)
      : CallTransport(loop),
        loop_(loop),
        tls_(tls ? std::move(tls) : net::Tls::for_client({}).value_or(nullptr)) {}

  void send(const std::string& tenant, const Request& request, Duration timeout,
            http::Client::Done done, http::Client::OnLarge on_large,
            http::Client::Reuse reuse) override {
    if (connections_ >= most_connections_) {
      for (auto& [name, client] : clients_) client.close_unused_connections();
    }
    if (under_way_++ == 0) vigil_.emplace(loop_.poller());
    const auto on_end = [this, done = std::move(done)](const Result<Response>& response) {
      done(response);
      if (--under_way_ == 0) vigil_.reset();
    };
    client_of(tenant).send(request, timeout, on_end, std::move(on_large), reuse);
  }

  // The rest is for unused connections, so that closing them all is rare.
  size_t places() const override { return most_connections_ / 4 * 3; }
  bool has_time_to_spare() const override {
    return loop_.poller().pressed_for(loop_.now()) < kBusy;
  }

 private:
  // A loop that has been pressed for half a tick has no time to spare. One tenant's responses do
  // not press it, or they would ration every other's calls.
  static constexpr Duration kBusy = 4ms;
  // About as many as a machine has ports for, to one origin.
  static constexpr size_t kMostConnections = 20'000;
  // Shorter than the 5 s after which many servers close a connection, perhaps just as it is reused.
  static constexpr Duration kIdle = 2s;

  http::Client& client_of(const std::string& tenant) {
    // The core thread has no guests' clients, so their parties are free for tenants.
    const http::Client::Options options{.tls = tls_,
                                        .body = kMaxBody,
                                        .idle = kIdle,
                                        .is_lenient = true,
                                        .clock = &clock(),
                                        .party = net::party_of(GuestId{clients_.size()}),
                                        .connection_count = &connections_};
    return clients_.try_emplace(tenant, loop_, options).first->second;
  }

  net::EventLoop& loop_;
  const std::shared_ptr<net::Tls> tls_;
  const size_t most_connections_ = std::min(http::descriptors_for_calls(), kMostConnections);
  size_t connections_ = 0;  // The clients count them, so it must outlive those.
  size_t under_way_ = 0;
  std::optional<net::Poller::StayAwake> vigil_;  // While any is.
  // Tenants share no connection, or one could confuse a server into giving it another's response.
  std::unordered_map<std::string, http::Client> clients_;
};

}  // namespace

std::unique_ptr<CallTransport> CallTransport::over_http(net::EventLoop& loop,
                                                        std::shared_ptr<net::Tls> tls) {
  return std::make_unique<HttpTransport>(loop, std::move(tls));
}

}  // namespace tercet::front
