#include "gateway/front/outbound_caller.h"

#include <algorithm>
#include <charconv>

#include "common/base/codec.h"
#include "common/base/hash.h"
#include "platform/http/headers.h"
#include "platform/http/server.h"
#include "platform/net/address.h"

namespace tercet::front {
namespace {

// A loop that has been pressed for half a tick has no time to spare. One tenant's responses do not
// press it, or they would ration every other's calls.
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

// The server is still at work on the first sending, or has not looked at this one. Passed to the
// guest, that would be taken for a refusal of a payment that goes through.
// A replay is the stored outcome, whatever its status.
bool tells_only_of_this_sending(const Response& response) {
  if (http::find_header(response.headers, "idempotent-replayed") == "true") return false;
  const uint16_t status = response.status;
  return status == 408 || status == 409 || status == 425 || status == 429 || status == 503;
}

// Zero unless it is given in seconds.
Duration retry_after(const Response& response) {
  const ByteView text = http::find_header(response.headers, "retry-after").value_or("");
  uint32_t seconds = 0;
  std::from_chars(text.begin(), text.end(), seconds);
  return std::chrono::seconds(seconds);
}

// The guest did not repeat the call, and must not get another response because its gateway did.
bool tells_of_a_repeat(const http::Header& header) { return header.is("idempotent-replayed"); }

void report(const Result<Response>& response, const std::function<void(const Response&)>& done,
            bool is_repeat = false) {
  if (!response) return done({.body = response.error().message});
  Bytes headers;
  http::append_end_to_end(headers, response->headers, is_repeat ? tells_of_a_repeat : nullptr);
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
             [&loop] { return loop.poller().pressed_for(loop.now()) < kBusy; }) {}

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
  const bool may_have_been_sent = handler.may_have_been_sent;
  Result<std::string> url = allowed_url(spec, call.request);
  if (!url && may_have_been_sent && spec.revision > 0) {
    url = fail("the outcome is unknown: the call may have been sent before an upgrade, but now {}",
               url.error().message);
  }
  if (!url) {
    return loop_.defer(lifetime_.guard([error = url.error(), done = std::move(handler.on_end)] {
      report(tl::unexpected(error), done);
    }));
  }

  const CallId id{spec.id, number, checksum(encode(call))};
  const auto [entry, is_new] = under_way_.try_emplace(id);
  entry->second.handler = std::move(handler);
  const Duration timeout = std::clamp<Duration>(call.timeout, 0ns, kLongestTimeout);
  if (std::optional<Kept>& kept = entry->second.kept) {
    kept->is_repeat |= may_have_been_sent;
    kept->deadline = loop_.now() + timeout;
  }
  if (!is_new) return ask_for_room(entry->second);
  vigil_.emplace(loop_.poller());
  const Bytes headers = outbound_headers(call);
  const Request request{call.request.method, *url, headers, call.request.body};
  if (!may_have_been_sent && turns_.take(spec.id)) return send(id, spec.tenant, request, timeout);
  entry->second.kept =
      Kept{spec.tenant, encode(request), loop_.now() + timeout, may_have_been_sent};
  send_in_turn(id);
}

void OutboundCaller::send_in_turn(const CallId& id) {
  const Kept& kept = under_way_.at(id).kept.value();
  const auto begin = [this, id, &kept] {
    if (const auto& is_current = under_way_.at(id).handler.is_current;
        is_current && !is_current()) {
      turns_.end(id.guest);
      return put_off(id, {"the guest's gateway lost touch with its hosts for too long"});
    }
    send(id, kept.tenant, decode<Request>(kept.request).value(), kept.deadline - loop_.now());
  };
  if (turns_.take(id.guest)) return begin();
  const auto give_up = [this, id] {
    end(id, fail("the gateway had no room for the call in time"));
  };
  turns_.await(id.guest, {begin, give_up, kept.deadline - loop_.now()});
}

void OutboundCaller::take_response(const CallId& id, const Result<Response>& response) {
  turns_.end(id.guest);
  UnderWay& call = under_way_.at(id);
  if (!call.kept || !call.kept->is_repeat || !response || !tells_only_of_this_sending(*response))
    return end(id, response);
  call.read_on = nullptr;
  call.kept->pause = std::max(call.kept->pause, retry_after(*response));
  put_off(id, {fmt::format("the outcome is unknown: the call was sent again after a change of "
                           "gateway, and its server kept answering that with {}",
                           response->status)});
}

void OutboundCaller::put_off(const CallId& id, Error if_too_late) {
  Kept& kept = under_way_.at(id).kept.value();
  const RealTime again = loop_.now() + kept.pause;
  const bool is_too_late = again >= kept.deadline;
  kept.pause = std::min(2 * kept.pause, kLongestPause);
  kept.failure = is_too_late ? std::optional(std::move(if_too_late)) : std::nullopt;
  if (!kept.timer) {
    kept.timer = loop_.make_timer([this, id, &kept] {
      kept.failure ? end(id, tl::unexpected(*kept.failure)) : send_in_turn(id);
    });
  }
  kept.timer->set(is_too_late ? loop_.now() : again);
}

void OutboundCaller::send(const CallId& id, const std::string& tenant, const Request& request,
                          Duration timeout) {
  if (connections_ >= most_connections_) {
    for (auto& [name, client] : clients_) client.close_unused_connections();
  }
  client_of(tenant).send(request, timeout,
                         std::bind_front(&OutboundCaller::take_response, this, id),
                         [this, id](Task read_on) {
                           UnderWay& large = under_way_.at(id);
                           large.read_on = std::move(read_on);
                           ask_for_room(large);
                         });
}

void OutboundCaller::end(const CallId& id, const Result<Response>& response) {
  const UnderWay call = std::move(under_way_.extract(id).mapped());
  report(response, call.handler.on_end, call.kept && call.kept->is_repeat);
  if (under_way_.empty()) vigil_.reset();
}

void OutboundCaller::ask_for_room(const UnderWay& call) {
  if (!call.read_on) return;
  call.handler.on_large ? call.handler.on_large(call.read_on) : call.read_on();
}

}  // namespace tercet::front
