#include "gateway/front/call_transport.h"

#include <absl/container/flat_hash_map.h>

#include "common/base/codec.h"
#include "common/exchange/large_body.h"
#include "platform/http/http2_pool.h"
#include "platform/loop/fair_pool.h"
#include "platform/loop/poller.h"
#include "platform/partners/public_address.h"
#include "platform/partners/tls_bundle.h"

namespace tercet::front {
namespace {

class HttpTransport final : public CallTransport {
 public:
  HttpTransport(net::EventLoop& loop, HttpTransportOptions options)
      : CallTransport(loop),
        loop_(loop),
        options_(std::move(options)),
        public_resolver_(std::bind_front(&net::Resolver::look_up, &loop.resolver())),
        tidying_(loop.make_timer([this] { tidy(); })) {
    if (!options_.tls) options_.tls = net::Tls::for_client({}).value_or(nullptr);
  }

  Send sender_for(const Path& path) override {
    if (clients_.empty()) tidying_->set(loop_.now() + kIdle);
    encoded_path_.clear();
    encode_to(encoded_path_, path);
    PathClient& found = clients_[encoded_path_];
    if (!found.client) found.client = std::make_shared<http::Client>(loop_, options_for(path));
    found.last_used = loop_.now();
    return std::bind_front(&HttpTransport::send, this, found.client);
  }

  void offload(ByteView tenant, ByteView partner, Task work, Task done) override {
    pool_.submit(std::string(tenant), std::string(partner), std::move(work), std::move(done));
  }

  // The rest is for unused connections, so that closing them all is rare.
  size_t places() const override { return own_connections_ / 4 * 3; }
  bool has_time_to_spare() const override {
    return loop_.poller().pressed_for(loop_.now()) < kBusy;
  }

  // Only where the limit on open files is too low for clients and calls both to have all of theirs.
  bool borrow_place() override {
    if (!options_.client_port || own_connections_ + borrowed_connections_ >= kMostConnections ||
        options_.client_port->connections + kKeptForClients >= clients_connections_)
      return false;
    ++borrowed_places_;
    count_borrowed();
    return true;
  }
  void return_place() override { --borrowed_places_; }

 private:
  struct PathClient {
    std::shared_ptr<http::Client> client;  // Each call that may yet be sent shares it.
    RealTime last_used;
  };

  // A loop that has been pressed for half a tick has no time to spare. One tenant's responses do
  // not press it, or they would ration every other's calls.
  static constexpr Duration kBusy = 4ms;
  // One guest gets under half, and so fewer than a machine has ports for to one origin.
  static constexpr size_t kMostConnections = 40'000;
  // To one origin. Further calls take the next connection that is free, or that opens.
  static constexpr size_t kMostHandshakes = 256;
  static constexpr size_t kKeptForClients = 3000;
  // Shorter than the 5 s after which many servers close a connection, perhaps just as it is reused.
  static constexpr Duration kIdle = 2s;
  static constexpr Duration kUnusedClientLife = 10min;

  void send(const std::shared_ptr<http::Client>& client, const Request& request, Duration timeout,
            http::Client::Done done, http::Client::OnLarge on_large, http::Client::Reuse reuse,
            http::Client::MoreTime more_time) {
    if (connections_ >= own_connections_ + borrowed_connections_) {
      for (auto& [path, each] : clients_) each.client->close_unused_connections();
    }
    if (under_way_++ == 0) vigil_.emplace(loop_.poller());
    const auto on_end = [this, done = std::move(done)](const Result<Response>& response) {
      done(response);
      if (--under_way_ == 0) vigil_.reset();
    };
    client->send(request, timeout, on_end, std::move(on_large), reuse, std::move(more_time));
  }

  http::Client::Options options_for(const Path& path) {
    const std::string tenant(path.tenant);
    // The core thread has no guests' clients, so their parties are free for tenants.
    const net::Party party =
        parties_.try_emplace(tenant, net::party_of(GuestId{parties_.size()})).first->second;
    const Result<std::shared_ptr<net::Tls>> tls = tls_for(path);
    net::Resolve resolve;
    if (path.is_public_only)
      resolve = std::bind_front(&net::PublicResolver::resolve, &public_resolver_, tenant);
    return {.tls = tls.value_or(options_.tls),
            .connections = kMostConnections,
            .handshakes = kMostHandshakes,
            .body = kMaxLargeBody,
            .idle = kIdle,
            .is_lenient = true,
            .clock = &clock(),
            .protocol = path.is_http2 ? &http::kHttp2 : nullptr,
            .party = party,
            .connection_count = &connections_,
            .dial =
                [this, tls, resolve](const net::Origin& origin) {
                  return tls ? dial(origin, resolve) : net::failed_stream(loop_, tls.error());
                },
            .offload_handshake =
                [this, tenant](const net::Origin& origin, Task work, Task done) {
                  pool_.submit(tenant, origin.text(), std::move(work), std::move(done));
                }};
  }

  Result<std::shared_ptr<net::Tls>> tls_for(const Path& path) const {
    if (path.client_certificate.empty() && path.authorities.empty()) return options_.tls;
    const auto bundle_in = [](ByteView value) {
      return value.empty() ? net::TlsBundle{} : decode<net::TlsBundle>(value);
    };
    const auto client = bundle_in(path.client_certificate), trusted = bundle_in(path.authorities);
    if (!client || !trusted) return fail("the guest's certificates are damaged");
    return net::tls_for_partner(*client, *trusted, options_.tls.get());
  }

  std::unique_ptr<net::Stream> dial(const net::Origin& origin, const net::Resolve& resolve) {
    if (options_.proxy && options_.proxy->is_for(origin))
      return net::dial_through(loop_, *options_.proxy, origin.server, resolve);
    return resolve ? net::dial(loop_, origin.server, resolve) : net::dial(loop_, origin.server);
  }

  // The port counts them as if they were clients, and so takes fewer of those.
  void count_borrowed() {
    if (!options_.client_port) return;
    const size_t now = std::max(borrowed_places_ + borrowed_places_ / 16,
                                connections_ - std::min(connections_, own_connections_));
    options_.client_port->connections += now - std::exchange(borrowed_connections_, now);
  }

  void tidy() {
    const RealTime now = loop_.now();
    absl::erase_if(clients_, [now](const auto& each) {
      return each.second.client.use_count() == 1 && now - each.second.last_used > kUnusedClientLife;
    });
    count_borrowed();
    if (!clients_.empty()) tidying_->set(now + kIdle);
  }

  net::EventLoop& loop_;
  HttpTransportOptions options_;
  net::FairPool pool_{loop_};
  net::PublicResolver public_resolver_;
  const size_t own_connections_ = std::min(http::descriptors_for_calls(), kMostConnections);
  const size_t clients_connections_ = http::descriptors_for_clients();
  size_t borrowed_places_ = 0;
  size_t borrowed_connections_ = 0;
  size_t connections_ = 0;  // The clients count them, so it must outlive those.
  size_t under_way_ = 0;
  std::optional<net::Poller::StayAwake> vigil_;  // While any is.
  absl::flat_hash_map<std::string, net::Party> parties_;
  // By encoded Path. Tenants share no connection, or one could confuse a server into giving it
  // another's response.
  absl::flat_hash_map<Bytes, PathClient> clients_;
  Bytes encoded_path_;
  const std::unique_ptr<Timer> tidying_;
};

}  // namespace

std::unique_ptr<CallTransport> CallTransport::over_http(net::EventLoop& loop,
                                                        HttpTransportOptions options) {
  return std::make_unique<HttpTransport>(loop, std::move(options));
}

}  // namespace tercet::front
