#include "gateway/front/front.h"

#include <openssl/crypto.h>

#include <algorithm>

#include "common/base/format_rules.h"
#include "common/base/hash.h"
#include "common/base/overloaded.h"
#include "common/exchange/file_order.h"
#include "common/exchange/large_body.h"
#include "common/model/token_mark.h"
#include "gateway/front/client_origin.h"
#include "gateway/front/file_ticket.h"
#include "gateway/front/idempotency_key.h"
#include "gateway/front/key_shares.h"
#include "gateway/front/sibling_calls.h"
#include "platform/http/headers.h"

namespace tercet::front {
namespace {

using gateway::Verdict;

constexpr ByteView kPrefix = "/g/";
constexpr ByteView kHealth = "/health";
constexpr ByteView kRetrySoon = "Retry-After: 1\r\n";
constexpr ByteView kUnlisted =
    "No such guest is listed yet: this cluster is new, or its guests await a rebuild, or this "
    "gateway is out of touch with etcd";

// What a request's headers ask of the gateway.
struct RequestOptions {
  ByteView key;
  bool respond_async = false;
};

Result<RequestOptions> read_wishes(ByteView headers, Bytes& scratch) {
  RequestOptions wishes;
  while (const auto header = http::take_header(headers)) {
    if (header->is("prefer")) {
      wishes.respond_async |= http::lists_token(header->value, "respond-async");
    } else if (header->is("idempotency-key")) {
      if (!wishes.key.empty()) return fail("Send only one Idempotency-Key");
      const Result<ByteView> key = parse_idempotency_key(header->value, scratch);
      TERCET_TRY(key);
      wishes.key = *key;
    }
  }
  return wishes;
}

// For Arrival::token. Empty if the caller may not call the guest.
std::optional<uint64_t> check_token(const GuestSpec& spec, ByteView headers) {
  if (spec.caller_token_hash.empty()) return kNoToken;
  const std::optional<ByteView> token = http::bearer_token(headers);
  if (!token) return std::nullopt;
  const std::string hash = to_hex(sha256(*token));
  const bool is_known =
      std::ranges::any_of(present_and_coming_token_hashes(spec), [&](const std::string& known) {
        return hash.size() == known.size() &&
               CRYPTO_memcmp(hash.data(), known.data(), hash.size()) == 0;
      });
  return is_known ? std::optional(mark_of_token(hash)) : std::nullopt;
}

bool names_a_sibling(const http::Header& header) { return header.is(kCallerHeader); }

// The token was for the gateway. Passed on, it would be written to three hosts' logs.
bool is_callers_token(const http::Header& header) {
  return header.is("authorization") || names_a_sibling(header);
}

// A guest must not be able to speak for the gateway.
bool is_gateways_to_say(const http::Header& header) {
  return header.is("idempotent-replayed") || header.is("date") || header.is("tercet-gateway");
}

void send_reply(const http::Responder& responder, const gateway::Answer& answer) {
  const Reply& reply = answer.reply;
  const Response& response = reply.response;
  if (response.status < 200 || response.status > 599) {
    return responder.send_problem(502, "The guest replied with a status that HTTP does not allow");
  }
  thread_local Bytes headers;
  headers.clear();
  http::append_end_to_end(headers, response.headers, is_gateways_to_say);
  if (reply.replayed) headers.append("Idempotent-Replayed: true\r\n");
  if (!answer.gateway_url.empty())
    http::append_header(headers, "Tercet-Gateway", answer.gateway_url);
  responder.send({response.status, headers, response.body},
                 is_large(response.body.size()) ? answer.owner : nullptr);
}

void send_health(const http::Responder& responder, bool healthy) {
  if (healthy) return responder.send({200, "Content-Type: text/plain\r\n", "ready\n"});
  responder.send_problem(503, "The gateway is starting or stopping", kRetrySoon);
}

struct Route {
  Directory::Location location;
  const GuestSpec* guest = nullptr;  // If it is here, and the caller may call it.
  ByteView rest;                     // Of the target, after the guest's name.
  uint64_t token = 0;
  bool is_for_files = false;
  bool is_by_host = false;
};

// Only those who may call a guest can use up its share of the gateway.
Route route_and_join(const Directory& directory, const Request& request,
                     const http::Responder& responder) {
  Route route{.location = directory.locate_by_host(request.headers),
              .rest = request.target,
              .is_by_host = true};
  if (std::holds_alternative<Directory::Unknown>(route.location) &&
      request.target.starts_with(kPrefix)) {
    const ByteView path = request.target.substr(kPrefix.size());
    const ByteView name = path.substr(0, path.find_first_of("/?#"));
    route = {.location = directory.locate(name), .rest = path.substr(name.size())};
  }
  if (std::holds_alternative<Directory::Unknown>(route.location) &&
      request.target.starts_with(kFileOrdersPath)) {
    route = {.location = directory.locate(request.target.substr(kFileOrdersPath.size())),
             .is_for_files = true};
  }
  const auto* here = std::get_if<Directory::Here>(&route.location);
  if (here && route.is_for_files) [[unlikely]] {
    const WallTime now(std::chrono::system_clock::now().time_since_epoch());
    if (is_file_ticket(http::bearer_token(request.headers).value_or(""), here->ticket_key, now))
      route.guest = here->spec;
  } else if (const auto token = here ? check_token(*here->spec, request.headers) : std::nullopt) {
    route.guest = here->spec;
    route.token = *token;
  }
  responder.join(route.guest ? net::party_of(route.guest->id) : net::Party::kStrays);
  return route;
}

}  // namespace

void Caller::operator()(const gateway::Answer& answer) const {
  switch (answer.verdict) {
    case Verdict::kReplied:
      return send_reply(responder, answer);
    case Verdict::kSaved:
      return responder.send({202, "Preference-Applied: respond-async\r\n"});
    case Verdict::kRateLimited:
      return responder.send_problem(429, answer.reason, kRetrySoon);
    case Verdict::kUnavailable:
      return responder.send_problem(503, answer.reason, kRetrySoon);
    case Verdict::kUnknown:
      return responder.send_problem(504, answer.reason);
  }
}

const GuestSpec* Front::identify(const Request& head, const http::Responder& responder) const {
  return route_and_join(directory_, head, responder).guest;
}

void Front::handle(const Request& request, http::Responder responder) {
  auto [location, guest, rest, token, is_for_files, is_by_host] =
      route_and_join(directory_, request, responder);
  if (is_for_files && std::holds_alternative<Directory::Here>(location)) [[unlikely]] {
    if (guest) return submit_file_order(*guest, request, std::move(responder));
    return refuse(responder, 401, "A guest's files need a fresh ticket: use `tercet cp`",
                  "WWW-Authenticate: Bearer\r\n");
  }
  if (guest) {
    if (!rest.starts_with('/')) rest = target_.assign("/").append(rest);
    const ByteView headers = with_client_origin(
        request.headers, is_by_host ? ByteView(guest->host_name) : "", is_secure_, forwarded_);
    return submit(std::get<Directory::Here>(location),
                  {request.method, rest, headers, request.body}, token, std::move(responder));
  }
  if (request.target == kHealth && std::holds_alternative<Directory::Unknown>(location)) {
    return answer(responder, [healthy = directory_.is_healthy()](const http::Responder& client) {
      send_health(client, healthy);
    });
  }
  const bool for_guest = request.target.starts_with(kPrefix);
  std::visit(
      Overloaded{
          [&](const Directory::Here& here) {
            refuse(responder, 401,
                   here.spec->caller_token_hash == kClosedToCallers
                       ? "This guest is closed to all callers, until its tenant runs `tercet "
                         "caller-token`"
                       : "This guest needs its callers' bearer token",
                   "WWW-Authenticate: Bearer\r\n");
          },
          [&](Directory::Misdirected) {
            refuse(responder, 421,
                   "This gateway is dedicated to another tenant: call one of the shared gateways");
          },
          [&](Directory::Unknown) {
            if (!directory_.are_all_listed()) return refuse(responder, 503, kUnlisted, kRetrySoon);
            refuse(
                responder, 404,
                for_guest ? "There is no guest of that name" : "Guests are called at /g/NAME/PATH");
          },
          [&](Directory::Unsure) { refuse(responder, 503, "The gateway is starting", kRetrySoon); },
      },
      location);
}

void Front::answer(http::Responder responder, std::function<void(const http::Responder&)> write) {
  if (!hold_) return write(responder);
  const RealTime arrived = responder.arrival().time;
  hold_(arrived, std::bind_front(std::move(write), std::move(responder)));
}

void Front::refuse(http::Responder responder, uint16_t status, ByteView detail, ByteView headers) {
  answer(std::move(responder),
         [status, detail = Bytes(detail), headers = Bytes(headers)](const http::Responder& client) {
           client.send_problem(status, detail, headers);
         });
}

void Front::submit_file_order(const GuestSpec& spec, const Request& request,
                              http::Responder responder) {
  if (!format_rules::takes_file_orders(spec.format))
    return refuse(responder, 409, "This guest's files can be copied once it has been upgraded");
  const Result<RequestOptions> options = read_wishes(request.headers, key_);
  if (!options) return refuse(responder, 400, options.error().message);
  if (request.body.size() > kMaxBody) return refuse(responder, 413, "An order may have 1 MiB");
  if (!ticket_allows(http::bearer_token(request.headers).value_or(""), request.body))
    return refuse(responder, 403, "That ticket is for another path or operation");
  Arrival arrival = responder.arrival();
  arrival.token = kSiblingToken;
  submit_(spec.id,
          {.key = options->key,
           .request = {.body = request.body},
           .caller = CallerIdentity{},
           .is_file_order = true},
          gateway::Await::kReply, {std::move(responder)}, arrival);
}

void Front::submit(const Directory::Here& guest, const Request& request, uint64_t token,
                   http::Responder responder) {
  const GuestSpec& spec = *guest.spec;
  if (request.body.size() > max_body(spec.format)) {
    return refuse(responder, 413,
                  "The body is too long: this guest takes 1 MiB until it is upgraded");
  }
  const Result<RequestOptions> wishes = read_wishes(request.headers, key_);
  if (!wishes) return refuse(responder, 400, wishes.error().message);

  headers_.clear();
  http::append_end_to_end(headers_, request.headers,
                          spec.caller_token_hash.empty() ? names_a_sibling : is_callers_token);
  // Without a key the reply could never be fetched, so the preference is not applied.
  const bool early = wishes->respond_async && !wishes->key.empty();
  Arrival arrival = responder.arrival();
  arrival.token = token;
  ClientInput input{wishes->key, {request.method, request.target, headers_, request.body}};
  const Format format = std::max(spec.format, guest.format);
  const bool is_checked = !spec.caller_token_hash.empty() && !input.key.empty();
  const ByteView checked = is_checked ? http::bearer_token(request.headers).value_or("") : "";
  namer_.name(spec, format, checked, request.headers, input);
  if (input.caller && format_rules::has_spare_room_for_keys(format) &&
      stamp_of(input.key) == kNoStamp) {
    // One for the process, since a client's connections go to all its threads.
    static KeyShares shares;
    input.has_spare_room = shares.take(
        spec, responder.source(), RealTime(std::chrono::steady_clock::now().time_since_epoch()));
  }
  SharedBytes large_body;
  if (is_large(request.body.size())) [[unlikely]] {
    large_body = responder.take_body();
    input.request.body = large_body.view();
    input.body_owner = &large_body;
  }
  submit_(spec.id, input, early ? gateway::Await::kSaved : gateway::Await::kReply,
          {std::move(responder)}, arrival);
}

}  // namespace tercet::front
