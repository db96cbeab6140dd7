// An HTTP client that keeps a pool of connections to each origin. It follows no redirect and
// repeats no request.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "common/base/result.h"
#include "common/exchange/exchange.h"
#include "common/runtime/running_clock.h"
#include "platform/faults/faults.h"
#include "platform/loop/event_loop.h"
#include "platform/loop/priority.h"
#include "platform/os/address.h"
#include "platform/streams/stream.h"
#include "platform/tls/tls.h"

namespace tercet::http {

struct ClientProtocol;

// Destroying it drops whatever is under way, with no callback. That is allowed inside a callback.
// No callback is made from inside the call that asked for it.
class Client {
 public:
  struct Options {
    // From Tls::for_client(). If null, https trusts the authorities that the system does.
    std::shared_ptr<net::Tls> tls;
    size_t connections = 1024;  // To each origin. They are opened as needed.
    // How many of those may be in a TCP or TLS handshake at once, for HTTP/1.1. TLS's costs as
    // much as a hundred requests. If every request that finds all connections busy begins one, the
    // handshakes outlast their requests, whose repeats begin more, and nothing is ever answered.
    // And thousands of TCP's overflow a server's listen queue, which then resets or ignores them.
    size_t handshakes = SIZE_MAX;
    // Requests under way on one connection. More than one is used only once all connections are
    // busy, and then a slow reply holds up those behind it.
    size_t pipeline = 1;
    size_t waiting = 100'000;  // Requests waiting for a connection to an origin. More fail.
    // Whether a timeout measures only the server's silence, and not the client's own queue. A
    // request then waits for a connection for as long as others are being answered, and has its
    // whole timeout when it is sent. Otherwise, once the wait is as long as the timeout, every
    // request expires, and a server that is doing its best looks dead. Nor does a request time out
    // while the client is behind in reading.
    bool excuses_waiting = false;
    size_t body = 64 << 20;  // A longer response fails.
    Duration idle = 30s;     // An unused connection is closed after this long.
    // For servers that are not ours: responses are taken as tidy_head() describes, and one that
    // fails after its head is given as a cut_response(). A request that has never left ends as an
    // unsent_call().
    bool is_lenient = false;
    RunningClock* clock = nullptr;  // If not null, timeouts run on this.
    // For send() alone. If null, it speaks HTTP/1.1.
    const ClientProtocol* protocol = nullptr;

    net::Faults* faults = nullptr;
    std::string peer;  // What `faults` knows the servers as.
    net::Priority priority = net::Priority::kOrdinary;
    std::optional<net::Party> party;  // Of its sockets, in place of the priority's.
    // If not null, it counts the connections for send(). Clients may share it.
    size_t* connection_count = nullptr;
    // If not null, it makes each connection, below any TLS.
    std::function<std::unique_ptr<net::Stream>(const net::Origin&)> dial;
    // If not null, it runs the steps of TLS handshakes, which then cannot hold up a node's links.
    std::function<void(const net::Origin&, Task work, Task done)> offload_handshake;
  };

  // The response's views last only for the call. After an error the outcome is unknown.
  using Done = std::function<void(const Result<Response>&)>;

  // A response has more than kLargeResponse bytes, and is not yet whole. No more of it is read
  // until `read_on` is called, which must not be after its request has ended. The timeout runs
  // meanwhile. It is called again if the response passes `bytes`, which is 128 KiB, then kMaxBody,
  // and then kMaxLargeBody.
  using OnLarge = std::function<void(size_t bytes, Task read_on)>;
  static constexpr size_t kLargeResponse = 16 << 10;

  // What OnLarge asks for once a response has passed `room`, and the room that it has after that.
  static std::pair<size_t, size_t> next_room(size_t room);

  // Asked when a response that has begun is about to time out, and once it proves large: how much
  // longer it may take, before this is asked again. So many `bytes` of it have come.
  using MoreTime = std::function<Duration(size_t bytes)>;

  // The error if a connection that had served before ended with no byte of the response. Most
  // likely the server closed it just as the request left, but it may also have acted.
  static constexpr ByteView kClosedOnReuse =
      "the server closed a kept connection without answering";

  enum class Reuse {
    kAnyConnection,
    // For a request that must not be repeated. It gets no connection that may be about to close.
    kCautious,
  };

  // Destroying a download ends it, also from inside its own callbacks.
  class Download {
   public:
    virtual ~Download() = default;
  };
  struct DownloadHandler {
    std::function<void(uint16_t status, ByteView headers)> on_head;
    std::function<void(ByteView piece)> on_body;
    std::function<void(const Result<>&)> on_end;
  };

  explicit Client(net::EventLoop& loop) : Client(loop, Options{}) {}
  Client(net::EventLoop& loop, Options options);
  ~Client();

  // Copies `request`, whose target is a whole URL, and adds Content-Length to it, and Host unless
  // that is its first header. Calls `done` exactly once, within `timeout` unless the options excuse
  // waiting. HTTP/2 ignores `reuse`, and takes `on_large` only if it is lenient.
  void send(const Request& request, Duration timeout, Done done, OnLarge on_large = {},
            Reuse reuse = Reuse::kAnyConnection, MoreTime more_time = {});

  // The next `count` requests to this origin each open a connection, even if another is free.
  // HTTP/2 ignores it.
  void open_ahead(ByteView origin, size_t count);

  void close_unused_connections();

  // For a response that comes piece by piece, on a connection of its own and with no timeout.
  std::unique_ptr<Download> download(const Request& request, DownloadHandler handler);

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

struct OwnedResponse {
  uint16_t status = 0;
  Bytes headers;
  Bytes body;
};

// For commands and tests: one request on a loop of its own. Blocks.
Result<OwnedResponse> fetch(const Request& request, Duration timeout,
                            std::shared_ptr<net::Tls> tls = nullptr);

}  // namespace tercet::http
