// A gateway's HTTP face: turns calls to /g/NAME/PATH, or to a guest's own host name, into inputs,
// and answers into responses.
#pragma once

#include <functional>
#include <string>
#include <variant>

#include "common/model/caller_namer.h"
#include "common/spec/spec.h"
#include "gateway/front/request_options.h"
#include "gateway/requests/answer.h"
#include "platform/http/server.h"

namespace tercet::front {

// Where the guests are. It is asked for every request, and answers from memory.
class Directory {
 public:
  // Its requests are taken here, whichever gateway owns it.
  struct Here {
    const GuestSpec* spec;
    ByteView ticket_key;  // See file_ticket.h. If it is empty, no ticket is taken.
  };
  struct Misdirected {};  // This gateway is dedicated to another tenant (421).
  struct Unknown {};      // There is no such guest (404).
  struct Unsure {};       // etcd has not been read yet (503).
  struct NoShard {        // It is for a service, and no shard can take it.
    uint16_t status;
    std::string why;
  };
  using Location = std::variant<Here, Misdirected, Unknown, Unsure, NoShard>;

  virtual ~Directory() = default;
  // For a service's name, it is any of its shards. What it points to need last only until the
  // request has been submitted.
  virtual Location locate(ByteView name) const = 0;
  // Of the guest that has the host name in these headers as its own.
  virtual Location locate_by_host(ByteView /*headers*/) const { return Unknown{}; }
  // If not, an Unknown guest may be one that a rebuild has yet to bring back or that this gateway
  // has yet to hear of, and gets 503.
  virtual bool are_all_listed() const { return true; }
  // If not, a guest's tokens or this gateway's tenant may have changed, so neither gives a final
  // refusal.
  virtual bool is_fresh() const { return true; }
  // Whether a load balancer should send clients here.
  virtual bool is_healthy() const { return true; }
};

// The client of one request. It can stand wherever a gateway::Respond is wanted.
struct Caller {
  http::Responder responder;
  Bytes prefixed_guest{};  // The NAME of /g/NAME, or empty if it came by a host name.

  void operator()(const gateway::Answer& answer) const;
};

class Front {
 public:
  // Gateway::submit, or whatever stands in for a gateway.
  using Submit = std::function<void(GuestId, const ClientInput&, gateway::Await, Caller, Arrival)>;

  // `hold` is for the front's own answers. If it is null, they leave at once.
  Front(const Directory& directory, Submit submit, net::Hold hold = nullptr, bool is_secure = false)
      : directory_(directory),
        submit_(std::move(submit)),
        hold_(std::move(hold)),
        is_secure_(is_secure) {}

  // An http::Server::Handler. Whatever is for no guest, and is not /health, gets 404.
  void handle(const Request& request, http::Responder responder);
  // The guest that handle() will submit a request with this head to, or null. The client's
  // connection counts as that guest's from now on.
  const GuestSpec* identify(const Request& head, const http::Responder& responder) const;

 private:
  struct Route;

  // Every answer that does not come from the gateway goes through here. `write` is called later.
  void answer(http::Responder responder, std::function<void(const http::Responder&)> write);
  void refuse(http::Responder responder, uint16_t status, ByteView detail, ByteView headers = {});
  Directory::Location locate_shard(const GuestSpec& called, ByteView name, ByteView headers) const;
  Route route_and_join(const Request& request, const RequestOptions& options,
                       const http::Responder& responder) const;
  void submit(const Route& route, const Request& request, const RequestOptions& options,
              http::Responder responder);
  void submit_file_order(const GuestSpec& spec, const Request& request,
                         const RequestOptions& options, http::Responder responder);

  const Directory& directory_;
  Submit submit_;
  net::Hold hold_;
  bool is_secure_;  // Its clients speak TLS.
  // Scratch space, to spare each request some allocations.
  Bytes key_;
  CallerNamer namer_;
  Bytes target_;
  Bytes headers_;
};

}  // namespace tercet::front
