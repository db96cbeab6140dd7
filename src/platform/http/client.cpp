#include "platform/http/client.h"

#include <map>

#include "common/exchange/large_body.h"
#include "platform/http/client_connection.h"
#include "platform/http/connection_pool.h"
#include "platform/streams/tcp_stream.h"
#include "platform/streams/tls_stream.h"

namespace tercet::http {
namespace {

class StreamedDownload final : public Client::Download, private ClientConnection {
 public:
  StreamedDownload(std::unique_ptr<net::Stream> stream, const Request& request,
                   Client::DownloadHandler handler)
      : ClientConnection(std::move(stream), SIZE_MAX),
        handler_(std::make_shared<const Client::DownloadHandler>(std::move(handler))) {
    Bytes head;
    append_request_head(head, request);
    parser().expect_no_body(request.method == "HEAD");
    write(head, request.body);
  }

 private:
  void on_head() override {
    const auto handler = handler_;
    if (handler && handler->on_head) handler->on_head(parser().status(), parser().headers());
  }

  void on_part() override {
    const Bytes piece(parser().body());
    parser().drop_body();
    const auto handler = handler_;
    if (handler && !piece.empty()) handler->on_body(piece);
  }

  void on_response() override {
    const auto alive = lifetime().observe();
    on_part();
    if (!alive.expired()) end({});
  }

  void on_failure(ByteView reason) override { end(fail("{}", reason)); }

  void end(const Result<>& outcome) {
    if (const auto handler = std::exchange(handler_, nullptr)) handler->on_end(outcome);
  }

  // Shared, to outlive a call that destroys the download. Null after the end.
  std::shared_ptr<const Client::DownloadHandler> handler_;
};

}  // namespace

struct Client::Parts {
  Parts(net::EventLoop& loop, Options options)
      : loop(loop), options(std::move(options)), tidying(loop.make_timer([this] { tidy(); })) {}

  OriginPool::Dial dialler(ByteView origin_text, ByteView protocol = {}) {
    const Result<net::Origin> origin = net::parse_origin(origin_text);
    if (origin && origin->secure && !options.tls) {
      options.tls = net::Tls::for_client({}).value_or(nullptr);
    }
    OriginPool::Dial dial = [&loop = loop, origin, protocol, tls = options.tls,
                             priority = options.priority, own_dial = options.dial,
                             offload = options.offload_handshake] {
      if (!origin) return net::failed_stream(loop, origin.error());
      if (origin->secure && !tls) return net::failed_stream(loop, {"cannot set up TLS"});
      auto plain = own_dial ? own_dial(*origin) : net::dial(loop, origin->server, priority);
      if (!origin->secure) return plain;
      return net::secure_as_client(
          loop, std::move(plain), *tls, origin->server.host, protocol, {},
          offload ? std::bind_front(offload, *origin) : net::OffloadStep());
    };
    if (options.party) {
      dial = [dial, party = *options.party] {
        std::unique_ptr<net::Stream> stream = dial();
        stream->join(party);
        return stream;
      };
    }
    if (!options.faults) return dial;
    return [this, dial] { return options.faults->afflict(options.peer, dial); };
  }

  OriginPool& pool_for(ByteView origin) {
    if (const auto found = pools.find(origin); found != pools.end()) return *found->second;
    if (pools.empty()) tidying->set(loop.now() + options.idle / 2);
    std::unique_ptr<OriginPool>& pool = pools[std::string(origin)];
    if (options.protocol != nullptr) {
      pool = options.protocol->make_pool(loop, options, dialler(origin, options.protocol->name));
    } else {
      pool = std::make_unique<ConnectionPool>(loop, options, dialler(origin));
    }
    return *pool;
  }

  void tidy() {
    // An empty pool stays for what it has learnt of its server, but a guest may call any number.
    constexpr size_t kMostLearntPools = 4096;
    const RealTime now = loop.now();
    for (auto pool = pools.begin(); pool != pools.end();) {
      pool = pool->second->tidy(pools.size() > kMostLearntPools ? now + 24h : now)
                 ? pools.erase(pool)
                 : std::next(pool);
    }
    if (!pools.empty()) tidying->set(now + options.idle / 2);
  }

  net::EventLoop& loop;
  Options options;
  std::unique_ptr<Timer> tidying;
  std::map<std::string, std::unique_ptr<OriginPool>, std::less<>> pools;
};

Client::Client(net::EventLoop& loop, Options options)
    : parts_(std::make_unique<Parts>(loop, std::move(options))) {}

Client::~Client() = default;

std::pair<size_t, size_t> Client::next_room(size_t room) {
  constexpr size_t kFirstRoom = 128 << 10;
  const size_t wanted = room < kFirstRoom ? kFirstRoom : room < kMaxBody ? kMaxBody : kMaxLargeBody;
  return {wanted, wanted < kMaxLargeBody ? wanted + 2 * kMaxHeaders : SIZE_MAX};
}

void Client::send(const Request& request, Duration timeout, Done done, OnLarge on_large,
                  Reuse reuse, MoreTime more_time) {
  parts_->pool_for(net::split_url(request.target).origin)
      .send(request, timeout, std::move(done), std::move(on_large), reuse, std::move(more_time));
}

void Client::open_ahead(ByteView origin, size_t count) {
  parts_->pool_for(origin).open_ahead(count);
}

void Client::close_unused_connections() {
  for (auto& [origin, pool] : parts_->pools) pool->tidy(parts_->loop.now() + parts_->options.idle);
}

std::unique_ptr<Client::Download> Client::download(const Request& request,
                                                   DownloadHandler handler) {
  return std::make_unique<StreamedDownload>(
      parts_->dialler(net::split_url(request.target).origin)(), request, std::move(handler));
}

Result<OwnedResponse> fetch(const Request& request, Duration timeout,
                            std::shared_ptr<net::Tls> tls) {
  net::EventLoop loop;
  Client client(loop, {.tls = std::move(tls), .body = SIZE_MAX});
  Result<OwnedResponse> outcome;
  client.send(request, timeout, [&](const Result<Response>& response) {
    outcome = response.map([](const Response& whole) {
      return OwnedResponse{whole.status, Bytes(whole.headers), Bytes(whole.body)};
    });
    loop.stop();
  });
  loop.run();
  return outcome;
}

}  // namespace tercet::http
