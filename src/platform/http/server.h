// A server of HTTP/1.1 and HTTP/2 whose handler may answer later. In HTTP/1.1 replies leave in the
// order of the requests. No client can take more than its share of it: see Limits.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>

#include "common/base/ids.h"
#include "common/base/result.h"
#include "common/exchange/exchange.h"
#include "platform/loop/event_loop.h"
#include "platform/loop/hold.h"
#include "platform/loop/priority.h"
#include "platform/os/descriptor.h"
#include "platform/streams/handshake_queue.h"
#include "platform/streams/source.h"
#include "platform/tls/tls.h"

namespace tercet::http {

class Connection;

// The way back to one client. Copy it freely, on the loop. Only the first answer counts, and it is
// dropped if the client or the server has gone. An answer must come, or the connection stays.
class Responder {
 public:
  Responder(Connection& connection, std::weak_ptr<Connection> alive, uint64_t number)
      : connection_(&connection), alive_(std::move(alive)), number_(number) {}

  // The server adds Date, Content-Length and Connection, and leaves out the body where HTTP says
  // so. `response.headers` must be well formed: see append_end_to_end().
  // If the body lies in `owner`, it is written from there, and is not copied.
  void send(const Response& response, const SharedBytes* owner = nullptr) const;
  // As application/problem+json (RFC 9457).
  void send_problem(uint16_t status, ByteView detail, ByteView headers = {}) const;
  // From the handler: whose share of a busy loop this client's next requests are read in.
  void join(net::Party party) const;
  // The connection takes no new request, and closes once those that it has are answered.
  void wind_down() const;
  // From the handler. A request that had to wait for room or for its turn arrives when it has them.
  Arrival arrival() const;
  net::ClientSource source() const;
  // From the handler. See net::ip_of().
  ByteView client_ip() const;
  // From the handler, once: the request's body, to keep. The request's own view of it then ends.
  SharedBytes take_body() const;
  // The client has closed its side of the connection, or has cancelled this request.
  bool has_ended() const;
  // A hint that send() will follow. Asked for many clients in a row, the fetches overlap.
  void prefetch() const;

 private:
  // Only for calls that cannot end the connection. It takes no reference, and so no atomic step.
  Connection* peek() const { return alive_.expired() ? nullptr : connection_; }

  Connection* connection_;
  std::weak_ptr<Connection> alive_;
  uint64_t number_;
};

struct Limits {
  size_t body = kMaxBody;
  size_t head = kMaxHeaders;  // The target and the headers together.
  size_t pipeline = 128;      // Unanswered requests on one connection. Then it is not read.
  // Beyond either of these, the connections that have done least lately are closed.
  size_t connections = 20'000;
  size_t buffered_bytes = 256 << 20;

  Duration idle = 120s;    // Between requests.
  Duration request = 30s;  // From a request's first byte to its last.
  Duration reply = 30s;    // For a client that has stopped taking its replies.
};

// How many connections this process may open itself, beside one port's usual number of clients and
// the node's own links and files.
size_t descriptors_for_calls();
// That usual number.
size_t descriptors_for_clients();

struct ServerCounters {
  uint64_t connections = 0;  // Now.
  uint64_t buffered_bytes = 0;
  uint64_t last_requests = 0;  // Those that are still arriving while the server drains.
  uint64_t accepted = 0;       // Since the start.
  uint64_t requests = 0;
  uint64_t malformed = 0;
  uint64_t evicted = 0;
  uint64_t timed_out = 0;

  void operator+=(const ServerCounters& more);
};

// One port for servers on several threads. The limits on connections and bytes are for them all.
struct SharedPort {
  static Result<std::unique_ptr<SharedPort>> open(const Address& address);

  net::Descriptor socket;  // Each server takes a copy. The port is open until the last is closed.
  Address address;         // With the real port.
  std::atomic<size_t> servers = 0;
  std::atomic<uint64_t> accepted = 0;
  std::atomic<size_t> connections = 0;
  std::atomic<size_t> buffered_bytes = 0;
  const std::shared_ptr<net::HandshakeCounters> handshakes =
      std::make_shared<net::HandshakeCounters>();
};

// Destroying it closes every connection. That is not allowed inside its handler.
class Server {
 public:
  // The request's views last only for the call. Its body is whole, however it was sent.
  using Handler = std::function<void(const Request&, Responder)>;

  struct Turn {
    explicit(false) Turn(RealTime time, Task wasted = nullptr)
        : at(time), on_wasted(std::move(wasted)) {}

    RealTime at;
    Task on_wasted;  // Optional. The request has waited, and its client has left with no answer.
  };
  // Asked before more of a large request is read: when `bytes` more of it may be, or empty to
  // refuse it with 429. `head` has no body, and the responder is only there to be joined.
  using Pace =
      std::function<std::optional<Turn>(const Request& head, size_t bytes, const Responder&)>;
  // A request is large beyond this, with its head.
  static constexpr size_t kUnpacedBytes = 4 << 10;

  struct Rejection {
    uint16_t status;
    ByteView reason;  // These two must outlast the server.
    ByteView headers;
  };
  // Asked before `pace`, with the size that the request is known to have. If it gives a rejection,
  // that is the answer, and no more of the request is kept.
  using Screen = std::function<std::optional<Rejection>(const Request& head, size_t size)>;

  struct Options {
    Limits limits;
    std::shared_ptr<net::Tls> tls;  // From Tls::for_server(), or null for plain HTTP.
    Pace pace;                      // If null, nothing waits.
    // For what the server says by itself, such as a 400, and for TLS handshakes. If null, those
    // leave at once.
    net::Hold hold;
    net::Hold hold_flights;
    Task on_accepted;  // If not null, it is called after each new connection.
    Screen screen;     // If null, only the limits refuse a request for its size.
  };

  static Result<std::unique_ptr<Server>> listen(net::EventLoop& loop, const Address& address,
                                                Options options, Handler handler);
  // `port` must outlive it. It does not accept until it is told to.
  static std::unique_ptr<Server> share(net::EventLoop& loop, SharedPort& port, Options options,
                                       Handler handler);
  virtual ~Server() = default;

  // With the real port, if port 0 was asked for.
  virtual Address address() const = 0;
  // Any thread may call this one.
  virtual ServerCounters counters() const = 0;
  // See net::Acceptor.
  virtual void set_accepting(bool accepting) = 0;
  // Stops listening, and calls `drained` once every request that has begun has been answered.
  virtual void drain(Task drained) = 0;
};

}  // namespace tercet::http
