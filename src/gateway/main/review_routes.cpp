#include "gateway/main/review_routes.h"

#include "cluster/api/archive.h"
#include "common/base/codec.h"

namespace tercet::gateway {

void list_held_calls(const Gateway& gateway, GuestId guest, const node::Exchange& exchange) {
  // The list is printed on the loop, and a guest may have a thousand calls open.
  constexpr size_t kMostListed = 100;
  constexpr size_t kMostShown = 2 << 10;

  const ReviewStatus status = gateway.review_of(guest);
  api::HeldCallsView view{.awaits_review = status.hold != Hold::kNone,
                          .has_open_work = status.has_open_work,
                          .held = status.calls.size(),
                          .hold = api::kHolds.at(static_cast<size_t>(status.hold)),
                          .doubts_keys = status.doubts_keys,
                          .unsent = status.unsent};
  for (const auto& [number, output] : status.calls) {
    if (view.calls.size() == kMostListed) break;
    const Request request = decode<Call>(output.payload.view()).value_or(Call{}).request;
    const auto shown = [](ByteView text) { return Bytes(text.substr(0, kMostShown)); };
    view.calls.push_back({number, shown(request.method), shown(request.target),
                          shown(request.headers), shown(request.body), output.at == VirtualTime{}});
  }
  exchange.reply(view);
}

void decide_held_call(Gateway& gateway, GuestId guest, const node::Exchange& exchange) {
  const auto decision = exchange.parse_body<api::CallDecision>();
  if (!decision) return;
  std::optional<Response> response;
  if (decision->status) response = {.status = *decision->status, .body = decision->body};
  if (response && response->status != 0 && (response->status < 200 || response->status > 599))
    return exchange.refuse(400, "the status must be from 200 to 599, or 0 for an unknown outcome");
  if (!gateway.decide_call(guest, decision->number, {response, decision->is_first_sending}))
    return exchange.refuse(409, "no call of that number is held: see `tercet calls`");
  list_held_calls(gateway, guest, exchange);
}

}  // namespace tercet::gateway
