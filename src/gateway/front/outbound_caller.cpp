#include "gateway/front/outbound_caller.h"

#include <algorithm>

#include "common/base/codec.h"
#include "common/base/hash.h"
#include "platform/http/headers.h"
#include "platform/http/server.h"
#include "platform/net/address.h"

namespace tercet::front {
namespace {

// A loop that has had no break for half a tick has no time to spare.
constexpr Duration kBusy = 4ms;
// About as many as a machine has ports for, to one origin.
constexpr size_t kMostConnections = 20'000;

// With its origin spelt as at deployment. Each spelling would get connections of its own, so a
// guest could use up the gateway's descriptors.
Result<std::string> allowed_url(const GuestSpec& spec, const Request& request) {
  const bool printable = std::ranges::all_of(
      request.target, [](char letter) { return letter > ' ' && letter <= '~'; });
  if (!printable || !http::is_token(request.method) || request.method == "CONNECT") {
    return fail("the call's method or URL is malformed");
  }
  const net::UrlParts url = net::split_url(request.target);
  const Result<net::Origin> origin = net::parse_origin(url.origin);
  TERCET_TRY(origin);
  for (const std::string& allowed : spec.allowed_calls) {
    const ByteView spelling = net::split_url(allowed).origin;
    const Result<net::Origin> each = net::parse_origin(spelling);
    if (each && *each == *origin) return std::string(spelling).append(url.target);
  }
  return fail("this guest was not deployed with leave to call {}", origin->server.address());
}

// A guest's own Host could reach another site behind an allowed address.
bool is_ours_to_say(const http::Header& header) { return header.is("host"); }

Bytes outbound_headers(const Call& call) {
  Bytes headers;
  http::append_end_to_end(headers, call.request.headers, is_ours_to_say);
  // A gateway that takes over repeats the call with the same key.
  if (!http::find_header(headers, "idempotency-key")) {
    http::append_header(headers, "Idempotency-Key",
                        fmt::format("\"tercet-{:016x}{:016x}\"", call.key.high, call.key.low));
  }
  return headers;
}

void report(const Result<Response>& response, const std::function<void(const Response&)>& done) {
  if (!response) return done({.body = response.error().message});
  Bytes headers;
  http::append_end_to_end(headers, response->headers);
  if (headers.size() > kMaxHeaders) return done({.body = "the response's headers are too long"});
  done({response->status, headers, response->body});
}

}  // namespace

OutboundCaller::OutboundCaller(net::EventLoop& loop, std::shared_ptr<net::Tls> tls)
    : loop_(loop),
      tls_(tls ? std::move(tls) : net::Tls::for_client({}).value_or(nullptr)),
      most_connections_(std::min(http::descriptors_for_calls(), kMostConnections)),
      // The rest is for unused connections, so that closing them all is rare.
      turns_(loop, most_connections_ / 4 * 3,
             [&loop] { return loop.poller().busy_for(loop.now()) < kBusy; }) {}

http::Client& OutboundCaller::client_of(const std::string& tenant) {
  // The core thread has no guests' clients, so their parties are free for tenants.
  const http::Client::Options options{.tls = tls_,
                                      .body = kMaxBody,
                                      .idle = kIdle,
                                      .party = net::party_of(GuestId{clients_.size()}),
                                      .connection_count = &connections_};
  return clients_.try_emplace(tenant, loop_, options).first->second;
}

void OutboundCaller::place(const GuestSpec& spec, uint64_t number, const Call& call,
                           gateway::CallHandler handler) {
  const Result<std::string> url = allowed_url(spec, call.request);
  if (!url) {
    return loop_.defer(lifetime_.guard([error = url.error(), done = std::move(handler.on_end)] {
      report(tl::unexpected(error), done);
    }));
  }

  const CallId id{spec.id, number, checksum(encode(call))};
  const auto [entry, is_new] = under_way_.try_emplace(id);
  entry->second.handler = std::move(handler);
  if (!is_new) return ask_for_room(entry->second);
  vigil_.emplace(loop_.poller());
  const Duration timeout = std::clamp<Duration>(call.timeout, 0ns, kLongestTimeout);
  const Bytes headers = outbound_headers(call);
  const Request request{call.request.method, *url, headers, call.request.body};
  if (turns_.take(spec.id)) return send(id, spec.tenant, request, timeout);
  const auto begin = [this, id, tenant = spec.tenant, kept = SharedBytes(encode(request)),
                      timeout](Duration waited) {
    send(id, tenant, decode<Request>(kept.view()).value(), timeout - waited);
  };
  const auto give_up = [this, id] {
    end(id, fail("the gateway had no room for the call in time"));
  };
  turns_.await(spec.id, {begin, give_up, timeout});
}

void OutboundCaller::send(const CallId& id, const std::string& tenant, const Request& request,
                          Duration timeout) {
  if (connections_ >= most_connections_) {
    for (auto& [name, client] : clients_) client.close_unused_connections();
  }
  client_of(tenant).send(
      request, timeout,
      [this, id](const Result<Response>& response) {
        turns_.end(id.guest);
        end(id, response);
      },
      [this, id](Task read_on) {
        UnderWay& large = under_way_.at(id);
        large.read_on = std::move(read_on);
        ask_for_room(large);
      });
}

void OutboundCaller::end(const CallId& id, const Result<Response>& response) {
  report(response, under_way_.extract(id).mapped().handler.on_end);
  if (under_way_.empty()) vigil_.reset();
}

void OutboundCaller::ask_for_room(const UnderWay& call) {
  if (!call.read_on) return;
  call.handler.on_large ? call.handler.on_large(call.read_on) : call.read_on();
}

}  // namespace tercet::front
