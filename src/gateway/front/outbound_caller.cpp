#include "gateway/front/outbound_caller.h"

#include <algorithm>

#include "common/base/codec.h"
#include "common/base/hash.h"
#include "platform/http/headers.h"
#include "platform/net/address.h"

namespace tercet::front {
namespace {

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
    : loop_(loop), tls_(tls ? std::move(tls) : net::Tls::for_client({}).value_or(nullptr)) {}

http::Client& OutboundCaller::client_of(const std::string& tenant) {
  const http::Client::Options options{.tls = tls_, .body = kMaxBody, .idle = kIdle};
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
  const Request& request = call.request;
  client_of(spec.tenant)
      .send(
          {request.method, *url, outbound_headers(call), request.body},
          std::clamp<Duration>(call.timeout, 0ns, kLongestTimeout),
          [this, id](const Result<Response>& response) {
            report(response, under_way_.extract(id).mapped().handler.on_end);
            if (under_way_.empty()) vigil_.reset();
          },
          [this, id](Task read_on) {
            UnderWay& large = under_way_.at(id);
            large.read_on = std::move(read_on);
            ask_for_room(large);
          });
}

void OutboundCaller::ask_for_room(const UnderWay& call) {
  if (!call.read_on) return;
  call.handler.on_large ? call.handler.on_large(call.read_on) : call.read_on();
}

}  // namespace tercet::front
