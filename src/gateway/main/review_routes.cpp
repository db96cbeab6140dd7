#include "gateway/main/review_routes.h"

#include <absl/strings/numbers.h>

#include <set>

#include "cluster/api/archive.h"
#include "common/base/codec.h"
#include "gateway/main/hidden_secrets.h"

namespace tercet::gateway {

void list_held_calls(const Gateway& gateway, GuestId guest, const node::Exchange& exchange) {
  // The list is printed on the loop, and a guest may have 50,000 calls open.
  constexpr size_t kMostListed = 100;
  constexpr size_t kMostShown = 2 << 10;

  constexpr ByteView kAfter = "?after=";
  uint64_t after = 0;
  if (!exchange.query.empty() && !(exchange.query.starts_with(kAfter) &&
                                   absl::SimpleAtoi(exchange.query.substr(kAfter.size()), &after)))
    return exchange.refuse(400, "the only parameter is after=NUMBER");

  const ReviewStatus status = gateway.review_of(guest);
  api::HeldCallsView view{
      .awaits_review = status.hold != Hold::kNone,
      .has_open_work = status.has_open_work,
      .held = status.calls.size(),
      .hold = api::kHolds.at(static_cast<size_t>(status.hold)),
      .doubts_keys = status.doubts_keys,
      .unsent = exchange.query.empty() ? status.unsent : std::vector<uint64_t>(),
      .may_be_amid_a_job = status.may_be_amid_a_job};
  if (status.doubt_left) view.doubt_left_s = to_seconds(*status.doubt_left);
  const HiddenSecrets secrets(*gateway.spec_of(guest));
  for (const auto& [number, output] : status.calls) {
    if (view.calls.size() == kMostListed) break;
    if (!exchange.query.empty() && number <= after) continue;
    const Request request = decode<Call>(output.payload.view()).value_or(Call{}).request;
    const auto shown = [&](ByteView text) { return secrets.in_text(text, kMostShown); };
    view.calls.push_back({number, shown(request.method), shown(request.target),
                          secrets.in_headers(request.headers, kMostShown), shown(request.body),
                          output.at == VirtualTime{}});
  }
  exchange.reply(view);
}

void decide_held_call(Gateway& gateway, GuestId guest, const node::Exchange& exchange) {
  const auto decisions = exchange.parse_body<api::CallDecisions>();
  if (!decisions) return;
  ReviewStatus status = gateway.review_of(guest);
  for (const api::CallDecision& call : decisions->calls) {
    if (const uint16_t code = call.status.value_or(0); code != 0 && (code < 200 || code > 599))
      return exchange.refuse(400,
                             "the status must be from 200 to 599, or 0 for an unknown outcome");
    if (status.calls.erase(call.number) == 0) {
      return exchange.refuse(
          409, fmt::format(
                   "{}: no call of that number is held, or it is given twice: see `tercet calls`",
                   call.number));
    }
  }
  const std::set<uint64_t> first(decisions->first_sendings.begin(),
                                 decisions->first_sendings.end());
  for (const api::CallDecision& call : decisions->calls) {
    std::optional<Response> response;
    if (call.status) response = {.status = *call.status, .body = call.body};
    TERCET_CHECK(gateway.decide_call(guest, call.number, {response, first.contains(call.number)}));
  }
  list_held_calls(gateway, guest, exchange);
}

}  // namespace tercet::gateway
