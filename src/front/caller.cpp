#include "front/caller.h"

#include <algorithm>

#include "http/headers.h"
#include "net/address.h"

namespace tercet::front {
namespace {

Result<> check_allowed(const GuestSpec& spec, const Request& request) {
  const bool printable = std::ranges::all_of(
      request.target, [](char letter) { return letter > ' ' && letter <= '~'; });
  if (!printable || !http::is_token(request.method) || request.method == "CONNECT") {
    return fail("the call's method or URL is malformed");
  }
  const Result<net::Origin> origin = net::parse_origin(net::split_url(request.target).origin);
  TERCET_TRY(origin);
  const bool listed = std::ranges::any_of(spec.allowed_calls, [&](const std::string& allowed) {
    const Result<net::Origin> each = net::parse_origin(net::split_url(allowed).origin);
    return each && *each == *origin;
  });
  if (!listed)
    return fail("this guest was not deployed with leave to call {}", origin->server.address());
  return {};
}

// A guest's own Host could reach another site behind an allowed address.
bool is_host(const http::Header& header) { return header.is("host"); }

Bytes outbound_headers(GuestId guest, uint64_t number, ByteView given) {
  Bytes headers;
  http::append_end_to_end(headers, given, is_host);
  // A gateway that takes over repeats the call with the same key. A guest's own key is as stable,
  // and can also tie its retries together.
  if (!http::find_header(headers, "idempotency-key")) {
    http::append_header(headers, "Idempotency-Key",
                        fmt::format("\"tercet-{:016x}-{}\"", guest.value, number));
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

Caller::Caller(net::EventLoop& loop, std::shared_ptr<net::Tls> tls)
    : loop_(loop), client_(loop, {.tls = std::move(tls), .body = kMaxBody, .idle = kIdle}) {}

void Caller::place(const GuestSpec& spec, uint64_t number, const Call& call,
                   std::function<void(const Response&)> done) {
  Result<> allowed = check_allowed(spec, call.request);
  if (allowed && under_way_[spec.id] >= kCallsPerGuest) {
    allowed = fail("this guest already has {} calls under way", kCallsPerGuest);
  }
  if (!allowed) {
    return loop_.defer(lifetime_.guard([error = allowed.error(), done = std::move(done)] {
      report(tl::unexpected(error), done);
    }));
  }

  ++under_way_[spec.id];
  const Request& request = call.request;
  client_.send({request.method, request.target, outbound_headers(spec.id, number, request.headers),
                request.body},
               std::clamp<Duration>(call.timeout, 0ns, kLongestTimeout),
               [this, guest = spec.id, done = std::move(done)](const Result<Response>& response) {
                 if (--under_way_[guest] == 0) under_way_.erase(guest);
                 report(response, done);
               });
}

}  // namespace tercet::front
