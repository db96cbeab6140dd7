// A gateway's client threads, as its core thread sees them.
//
// Any connection can serve any guest, so no guest ever has to move between threads. It is the
// connections that are spread: one thread accepts at a time, and passes that duty on when it has
// enough. So a gateway with little to do uses one, and pays for no other's wake-ups.
#pragma once

#include <memory>
#include <vector>

#include "gateway/requests/answer.h"
#include "gateway/threads/client_thread.h"

namespace tercet::gateway {

class ClientThreads {
 public:
  // The members of Gateway and of Relay that have these names.
  struct Core {
    std::function<void(GuestId, const ClientInput&, Await, Respond, Arrival)> submit;
    std::function<void(GuestId)> count_shed;
    Task on_clients_read;
    std::function<void(const Withdrawal&)> withdraw;
  };
  struct Options {
    Address listen;
    std::shared_ptr<net::Tls> tls;
    unsigned threads = 0;  // 0 to suit the cores that the process may use.
    // A client that waits for each reply sends some 60 requests a second, so these take about a
    // third of a core. A fuller thread is still writing replies when it should read for the next
    // tick. See journal/what-the-archive-cost-a-reply.md.
    size_t connections_to_fill_a_thread = 384;
    Duration hop_allowance{};  // See Relay.
  };

  // `core` is called on `loop`, and must not answer after this has been destroyed.
  static Result<std::unique_ptr<ClientThreads>> start(net::EventLoop& loop,
                                                      const RouteTable& routes,
                                                      const Options& options, Core core);
  ~ClientThreads();

  Address address() const { return port_->address; }
  // For GatewayOptions::have_clients_been_read.
  bool have_been_read(RealTime tick);
  http::SharedPort& port() { return *port_; }
  front::UploadPacer& uploads() { return uploads_; }
  // Stops listening and reading, and calls `drained` once every request taken has been answered.
  void drain(Task drained);

  http::ServerCounters counters() const;
  // Those that have a connection.
  size_t threads_in_use() const;
  Duration longest_queue() const;

 private:
  struct Worker {
    std::unique_ptr<ClientThread> thread;
    std::vector<TicketedAnswer> answers;  // Since the last turn of the core's loop.
  };

  ClientThreads(net::EventLoop& loop, const Options& options, Core core);

  void take_requests(Worker& worker);
  void submit(uint32_t worker, const RequestParcel::Item& item, const ClientInput& input);
  void answer(Worker& worker, Ticket ticket, const Answer& answer);
  // On the thread that accepts.
  void share_out(ClientThread& accepting);

  net::EventLoop& loop_;
  const Core core_;
  const size_t connections_to_fill_;
  const bool follows_cores_;
  std::unique_ptr<http::SharedPort> port_;
  front::UploadPacer uploads_;
  std::vector<Worker> workers_;
  RequestParcel parcel_;
  size_t draining_ = 0;
};

}  // namespace tercet::gateway
