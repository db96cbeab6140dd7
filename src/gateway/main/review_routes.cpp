#include "gateway/main/review_routes.h"

#include <absl/strings/numbers.h>

#include <set>

#include "cluster/api/archive.h"
#include "common/base/codec.h"
#include "gateway/main/hidden_secrets.h"

namespace tercet::gateway {
namespace {

// Its tenant chooses the secrets and the texts, and so what this costs. Call it off the loop.
Bytes print_held_calls(api::HeldCallsView view, const GuestSpec& spec,
                       const std::vector<Output>& calls) {
  constexpr size_t kMostShown = 2 << 10;
  const HiddenSecrets secrets(spec);
  const auto shown = [&](ByteView text) { return secrets.in_text(text, kMostShown); };
  for (const Output& output : calls) {
    const Request request = decode<Call>(output.payload.view()).value_or(Call{}).request;
    view.calls.push_back({output.id, shown(request.method), shown(request.target),
                          secrets.in_headers(request.headers, kMostShown), shown(request.body),
                          output.at == VirtualTime{}});
  }
  return json::print(view);
}

void send_held_calls(const Gateway& gateway, TenantReports& reports, GuestId guest,
                     const node::Exchange& exchange) {
  // A guest may have 50,000 calls open.
  constexpr size_t kMostListed = 100;

  constexpr ByteView kAfter = "?after=";
  uint64_t after = 0;
  if (!exchange.query.empty() && !(exchange.query.starts_with(kAfter) &&
                                   absl::SimpleAtoi(exchange.query.substr(kAfter.size()), &after)))
    return exchange.refuse(400, "the only parameter is after=NUMBER");
  const GuestSpec& spec = *gateway.spec_of(guest);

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
  std::vector<Output> calls;
  for (auto next = exchange.query.empty() ? status.calls.begin() : status.calls.upper_bound(after);
       next != status.calls.end() && calls.size() < kMostListed; ++next) {
    calls.push_back(next->second);
  }
  reports.send(spec.tenant, exchange,
               std::bind_front(print_held_calls, std::move(view),
                               GuestSpec{.secrets = spec.secrets}, std::move(calls)));
}

}  // namespace

void list_held_calls(const Gateway& gateway, TenantReports& reports, GuestId guest,
                     const node::Exchange& exchange) {
  if (reports.has_room(gateway.spec_of(guest)->tenant, exchange))
    send_held_calls(gateway, reports, guest, exchange);
}

void decide_held_call(Gateway& gateway, TenantReports& reports, GuestId guest,
                      const node::Exchange& exchange) {
  const auto decisions = exchange.parse_body<api::CallDecisions>();
  if (!decisions || !reports.has_room(gateway.spec_of(guest)->tenant, exchange)) return;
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
  send_held_calls(gateway, reports, guest, exchange);
}

}  // namespace tercet::gateway
