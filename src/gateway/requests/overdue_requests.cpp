#include "gateway/requests/overdue_requests.h"

#include "common/base/codec.h"
#include "common/base/hash.h"
#include "common/exchange/problems.h"
#include "common/model/caller_identity.h"

namespace tercet::gateway {

Bytes OverdueRequests::identify(const ClientInput& input, Await await) const {
  const Request& request = input.request;
  Bytes storage;
  const CallerIdentity caller =
      input.caller ? *input.caller : identify_caller(spec_, request.headers, {}, storage);
  const Bytes signatures = signatures_of(spec_, input.key, request.headers);
  return sha256(
      encode(await, input.key, caller, signatures, request.method, request.target, request.body));
}

void OverdueRequests::add(InputId id, ByteView encoded_input, Await await) {
  const auto input = std::get<ClientInput>(decode<Input>(encoded_input).value());
  if (input.key.empty()) return;
  const auto [place, is_new] = originals_.emplace(identify(input, await), id);
  if (is_new) in_order_.push_back(place);
}

void OverdueRequests::forget_before(InputId first) {
  for (; !in_order_.empty() && in_order_.front()->second < first; in_order_.pop_front()) {
    originals_.erase(in_order_.front());
  }
}

std::optional<InputId> OverdueRequests::find(const ClientInput& input, Await await) const {
  if (originals_.empty() || input.key.empty()) return std::nullopt;
  const auto found = originals_.find(identify(input, await));
  return found == originals_.end() ? std::nullopt : std::optional(found->second);
}

Respond join_retry(Respond original, Respond retry) {
  return [original = std::move(original), retry = std::move(retry)](const Answer& answer) {
    original(answer);
    Answer again = answer;
    again.reply.replayed |= !problem::is_refusal(answer.reply.response);
    retry(again);
  };
}

}  // namespace tercet::gateway
