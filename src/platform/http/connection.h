// One client of a Server, whichever version of HTTP it speaks.
#pragma once

#include <list>
#include <memory>
#include <optional>

#include "platform/http/server.h"
#include "platform/streams/stream.h"

namespace tercet::http {

class Connection {
 public:
  // With this much unsent, a client's next request waits until it has read its replies.
  static constexpr size_t kMaxUnsent = 256 << 10;
  // How long a client that has been told everything has to close its end.
  static constexpr Duration kLinger = 2s;
  // Once a connection winds down, how long a last request has to begin, and to end.
  static constexpr Duration kLastRequestBegins = 1s;
  static constexpr Duration kLastRequestEnds = 5s;

  virtual ~Connection() = default;

  // For the Responder of the request with this number.
  virtual void respond(uint64_t number, const Response& response, const SharedBytes* owner) = 0;
  virtual Bytes take_body(uint64_t number) = 0;
  virtual void join(net::Party party) = 0;
  virtual Arrival arrival() const = 0;
  virtual bool has_ended(uint64_t number) const = 0;
  virtual void prefetch_for_answer() const {}

  // Takes no new request, and closes once those that it has are answered. A request that has begun
  // is answered too, or its client is told that it was not taken.
  virtual void wind_down() = 0;
  virtual void close() = 0;
  // To be called now and then. True if the client has let a deadline pass.
  virtual bool is_overdue(RealTime now) = 0;

  virtual bool awaits_answers() const = 0;
  // It winds down, but a request is still arriving.
  virtual bool awaits_last_request() const { return false; }
  // It takes no more requests, and the kernel has every reply.
  virtual bool is_finished() const = 0;
  // When it last began a request, or was left with none.
  virtual RealTime waiting_since() const = 0;
  virtual size_t buffered() const = 0;
  // Since when it has held buffers without a break.
  virtual RealTime buffering_since() const = 0;

  std::list<std::shared_ptr<Connection>>::iterator place;  // The owner's to use.
  net::ClientSource source = net::ClientSource::kUnknown;
  std::string client_ip;
};

// What a connection needs of its server.
class ConnectionOwner {
 public:
  virtual void handle(const Request& request, Responder responder) = 0;
  // See Server::Screen.
  virtual std::optional<Server::Rejection> screen(const Request&, size_t) { return std::nullopt; }
  // See Server::Pace.
  virtual std::optional<Server::Turn> pace(const Request& head, size_t bytes,
                                           const Responder& responder) = 0;

  // The client began with HTTP/2's preface. `from` is to be closed, and another to take its stream.
  virtual void switch_to_http2(Connection& from, std::unique_ptr<net::Stream> stream,
                               ByteView heard) = 0;

  // See net::Hold. It may call `write` before it returns.
  virtual void hold(RealTime, Task write) { write(); }

  // May close any connection.
  virtual void note_buffered(size_t before, size_t now) = 0;
  virtual void note_malformed() = 0;
  virtual void forget(Connection& connection) = 0;

 protected:
  ~ConnectionOwner() = default;
};

}  // namespace tercet::http
