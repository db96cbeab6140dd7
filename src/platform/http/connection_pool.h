// A Client's connections to one origin, and the requests that wait for them.
#pragma once

#include <functional>
#include <list>
#include <memory>

#include "common/runtime/lifetime.h"
#include "platform/http/call_timer.h"
#include "platform/http/client.h"
#include "platform/streams/stream.h"

namespace tercet::http {

// Destroying it is allowed inside its callbacks.
class OriginPool {
 public:
  using Dial = std::function<std::unique_ptr<net::Stream>()>;

  virtual ~OriginPool() = default;
  virtual void send(const Request& request, Duration timeout, Client::Done done,
                    Client::OnLarge on_large, Client::Reuse reuse, Client::MoreTime more_time) = 0;
  virtual void open_ahead(size_t /*count*/) {}
  // Closes the connections that have been unused for too long. True if nothing is left.
  virtual bool tidy(RealTime now) = 0;
};

// What a Client speaks in place of HTTP/1.1.
struct ClientProtocol {
  const char* name;  // As TLS negotiates it.
  std::unique_ptr<OriginPool> (*make_pool)(Loop&, const Client::Options&, OriginPool::Dial);
};

// For HTTP/1.1.
class ConnectionPool final : public OriginPool {
 public:
  ConnectionPool(Loop& loop, const Client::Options& options, Dial dial);
  ~ConnectionPool() override;

  void send(const Request& request, Duration timeout, Client::Done done, Client::OnLarge on_large,
            Client::Reuse reuse, Client::MoreTime more_time) override;
  void open_ahead(size_t count) override { to_open_ = count; }
  bool tidy(RealTime now) override;

 private:
  class Connection;
  struct Call;
  using Connections = std::list<Connection>;
  using Calls = std::list<Call>;

  // Null if all are full and no more may be opened now.
  Connection* find_connection(Client::Reuse reuse);
  Connection* find_idle(Client::Reuse reuse);
  void learn_idle_limit(Duration closed_after);
  void serve_waiting();
  void start_timeout(Calls::iterator call);
  Result<Response> failure_of(const Call& call, ByteView why, bool may_have_left) const;
  void time_out(Calls::iterator call);
  void time_out_waiting();

  Loop& loop_;
  const Client::Options& options_;
  Dial dial_;
  const std::unique_ptr<Timer> settle_timer_;  // Until a cautious request may take an idle one.
  size_t handshakes_ = 0;  // Under way. Connections count themselves, so it must outlive them.
  Connections idle_;       // The latest used is last.
  Connections busy_;       // With room for more requests.
  Connections full_;
  Calls waiting_;
  size_t to_open_ = 0;  // Before any that is free is used again.
  RealTime last_response_;
  // For how long the server keeps an unused connection, if it has lately said or shown that.
  Duration servers_idle_ = Duration::max();
  RealTime servers_idle_expires_;
  // If waiting is excused, those who wait share this timer. With one each, putting them all off
  // again and again could take all of the loop's time.
  CallTimer waiting_timer_;
  Duration shortest_timeout_ = Duration::max();
  Lifetime lifetime_;
};

}  // namespace tercet::http
