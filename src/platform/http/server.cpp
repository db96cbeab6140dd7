#include "platform/http/server.h"

#include <sys/resource.h>

#include <algorithm>
#include <vector>

#include "platform/http/http2_connection.h"
#include "platform/http/server_connection.h"
#include "platform/net/acceptor.h"
#include "platform/net/sliced_stream.h"

namespace tercet::http {
namespace {

using Connections = std::list<std::shared_ptr<Connection>>;

constexpr int kMaxUnsentInKernel = 128 << 10;
constexpr Duration kDrainPoll = 5ms;

// Clients must leave descriptors for the node's links and files.
Limits within_descriptor_limit(Limits limits) {
  if (rlimit files; getrlimit(RLIMIT_NOFILE, &files) == 0) {
    limits.connections = std::min<size_t>(limits.connections, files.rlim_cur / 2);
  }
  return limits;
}

class TcpServer final : public Server, private ConnectionOwner {
 public:
  TcpServer(net::EventLoop& loop, const Limits& limits, Server::Pace pace, Handler handler)
      : loop_(loop),
        limits_(within_descriptor_limit(limits)),
        pace_(std::move(pace)),
        handler_(std::move(handler)),
        sweep_(loop.make_timer([this] { sweep(); })) {}

  ~TcpServer() override {
    while (!connections_.empty()) close(connections_.front());
  }

  Result<> open(const Address& address, std::shared_ptr<net::Tls> tls) {
    auto acceptor = net::Acceptor::open(loop_, address,
                                        {.tls = std::move(tls), .most_unsent = kMaxUnsentInKernel},
                                        [this](auto stream) { accept(std::move(stream)); });
    TERCET_TRY(acceptor);
    acceptor_ = std::move(*acceptor);
    address_ = acceptor_->address();
    return {};
  }

  Address address() const override { return address_; }

  ServerCounters counters() const override {
    ServerCounters counters = counters_;
    counters.connections = connections_.size();
    return counters;
  }

  void drain(Task drained) override {
    acceptor_.reset();
    drained_ = std::move(drained);
    for (const auto& connection : connections_) connection->wind_down();
    schedule_sweep();
  }

 private:
  void accept(std::unique_ptr<net::Stream> stream) {
    ++counters_.accepted;
    if (connections_.size() >= limits_.connections) evict_idlest();
    if (connections_.empty()) schedule_sweep();
    ConnectionOwner& owner = *this;
    stream = std::make_unique<net::SlicedStream>(loop_, std::move(stream));
    connections_.push_back(std::make_shared<ServerConnection>(
        loop_, owner, limits_, counters_.accepted, std::move(stream)));
    connections_.back()->place = std::prev(connections_.end());
  }

  void switch_to_http2(Connection& from, std::unique_ptr<net::Stream> stream,
                       ByteView heard) override {
    ConnectionOwner& owner = *this;
    const auto successor = std::make_shared<Http2Connection>(
        loop_, owner, limits_, from.arrival().connection, std::move(stream));
    successor->place = connections_.insert(from.place, successor);
    from.close();
    successor->on_bytes(heard);
  }

  void handle(const Request& request, Responder responder) override {
    ++counters_.requests;
    handler_(request, std::move(responder));
  }

  std::optional<RealTime> pace(const Request& head, size_t bytes,
                               const Responder& responder) override {
    return pace_ ? pace_(head, bytes, responder) : RealTime::min();
  }

  void note_buffered(size_t before, size_t now) override {
    counters_.buffered_bytes += now - before;
    if (counters_.buffered_bytes > limits_.buffered_bytes) evict_hoarders();
  }

  void note_malformed() override { ++counters_.malformed; }

  void forget(Connection& connection) override {
    counters_.buffered_bytes -= connection.buffered();
    connections_.erase(connection.place);
  }

  // Those that wait for us go last. It makes some room to spare, so that the search is rare.
  void evict_idlest() {
    std::vector<std::shared_ptr<Connection>> all(connections_.begin(), connections_.end());
    const auto spared = all.begin() + 1 + all.size() / 64;
    std::ranges::nth_element(all, spared - 1, {}, [](const auto& each) {
      return std::pair(each->awaits_answers(), each->waiting_since());
    });
    counters_.evicted += spared - all.begin();
    std::for_each(all.begin(), spared, close);
  }

  // Those that have held the most for the longest go first. It makes some room to spare, so that
  // the search is rare.
  void evict_hoarders() {
    const RealTime now = loop_.now();
    std::vector<std::shared_ptr<Connection>> holders;
    for (const auto& connection : connections_) {
      if (connection->buffered() > 0) holders.push_back(connection);
    }
    std::ranges::sort(holders, std::greater{}, [now](const auto& holder) {
      return holder->buffered() * to_seconds(now - holder->buffering_since());
    });
    for (const auto& holder : holders) {
      if (counters_.buffered_bytes <= limits_.buffered_bytes / 8 * 7) break;
      ++counters_.evicted;
      close(holder);
    }
  }

  // One timer for all, so that a request sets none.
  void sweep() {
    const RealTime now = loop_.now();
    for (auto next = connections_.begin(); next != connections_.end();) {
      const auto& connection = *next++;
      if (!connection->is_overdue(now)) continue;
      ++counters_.timed_out;
      close(connection);
    }
    if (drained_ && std::ranges::all_of(connections_, &Connection::is_finished)) {
      loop_.defer(std::exchange(drained_, nullptr));
    }
    if (!connections_.empty()) schedule_sweep();
  }

  void schedule_sweep() {
    const Duration period = std::min({limits_.idle, limits_.request, limits_.reply}) / 8;
    sweep_->set(loop_.now() + (drained_ ? kDrainPoll : period));
  }

  // By value, to outlive its place in the list.
  static void close(std::shared_ptr<Connection> connection) { connection->close(); }

  net::EventLoop& loop_;
  const Limits limits_;
  const Pace pace_;
  Handler handler_;
  std::unique_ptr<Timer> sweep_;
  std::unique_ptr<net::Acceptor> acceptor_;
  Address address_;
  Connections connections_;
  ServerCounters counters_;
  Task drained_;
};

}  // namespace

Result<std::unique_ptr<Server>> Server::listen(net::EventLoop& loop, const Address& address,
                                               Options options, Handler handler) {
  auto server = std::make_unique<TcpServer>(loop, options.limits, std::move(options.pace),
                                            std::move(handler));
  TERCET_TRY(server->open(address, std::move(options.tls)));
  return server;
}

}  // namespace tercet::http
