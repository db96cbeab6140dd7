#include "gateway/core/outbound_calls.h"

#include <algorithm>

#include "common/base/codec.h"

namespace tercet::gateway {
namespace {

constexpr size_t kMaxResultsPerBatch = 256;
constexpr size_t kMaxResultBytesPerBatch = 1 << 20;
// The room for large responses is a second of the allowance, but no less than this, so that a few
// slow servers cannot take all of it.
constexpr uint32_t kLeastRoomMib = 8;

}  // namespace

OutboundCalls::OutboundCalls(const GuestSpec& spec, const GatewayOptions& options,
                             std::function<RealTime()> on_result, std::function<bool()> is_current,
                             const std::function<bool()>& is_confirmed)
    : spec_(spec),
      options_(options),
      on_result_(std::move(on_result)),
      is_current_(std::move(is_current)),
      is_confirmed_(is_confirmed ? is_confirmed : is_current_) {}

void OutboundCalls::note_logged(ByteView inputs) {
  for (const uint64_t number : calls_answered_in(inputs)) settled_.insert(number);
}

void OutboundCalls::place(uint64_t number, ByteView encoded_call,
                          std::optional<VirtualTime> inherited, Epoch epoch) {
  const auto call = decode<Call>(encoded_call);
  if (!call) return add_result(number, {.body = "the call is malformed"});
  if (!options_.place_call) {
    return add_result(number, {.body = "this gateway makes no outbound calls"});
  }
  CallHandler handler{
      lifetime_.guard(std::bind_front(&OutboundCalls::add_result, this, number)),
      lifetime_.guard(std::bind_front(&OutboundCalls::await_room, this, number)),
      inherited.has_value(),
      [this, alive = lifetime_.observe()] { return !alive.expired() && is_current_(); },
      [this, alive = lifetime_.observe()] { return !alive.expired() && is_confirmed_(); },
      epoch,
      [alive = lifetime_.observe()] { return alive.expired(); }};
  if (!inherited || spec_.former_calls.value.empty())
    return options_.place_call(spec_, number, *call, std::move(handler));
  GuestSpec as_it_was = spec_;
  for (const FormerOrigin& former : spec_.former_calls.value) {
    if (*inherited < former.until) as_it_was.allowed_calls.push_back(former.origin);
  }
  options_.place_call(as_it_was, number, *call, std::move(handler));
}

void OutboundCalls::await_room(uint64_t number, Task read_on) {
  being_read_.erase(number);  // If the call has been sent again.
  awaiting_room_[number] = std::move(read_on);
  read_on_while_there_is_room();
}

void OutboundCalls::read_on_while_there_is_room() {
  const size_t room = size_t{std::max(spec_.bandwidth_mib, kLeastRoomMib)} << 20;
  while (!awaiting_room_.empty() && waiting_bytes_ + being_read_.size() * kMaxBody < room) {
    const auto oldest = awaiting_room_.extract(awaiting_room_.begin());
    being_read_.insert(oldest.key());
    oldest.mapped()();
  }
}

void OutboundCalls::add_result(uint64_t number, const Response& response) {
  const RealTime arrived = on_result_();
  const auto result = results_.emplace(arrived, encode(Input(CallResult{number, response})));
  waiting_bytes_ += result->second.size();
  // Otherwise a guest could have the gateway read without limit, from a server whose responses are
  // all too long or too late.
  if (response.status == 0 && being_read_.contains(number)) {
    allowance_.take(kMaxBody, spec_.bandwidth_mib, arrived);
  }
  awaiting_room_.erase(number);
  being_read_.erase(number);
  read_on_while_there_is_room();
}

bool OutboundCalls::has_results_for(RealTime tick) const {
  if (results_.empty()) return false;
  const auto& [arrived, result] = *results_.begin();
  return arrived < tick && allowance_.turn_of(result.size(), spec_.bandwidth_mib, tick) <= tick;
}

OutboundCalls::Results OutboundCalls::take_results(RealTime tick) {
  Results taken;
  while (has_results_for(tick) && taken.count < kMaxResultsPerBatch &&
         taken.inputs.size() < kMaxResultBytesPerBatch) {
    const auto result = results_.extract(results_.begin());
    allowance_.take(result.mapped().size(), spec_.bandwidth_mib, tick);
    taken.inputs += result.mapped();
    ++taken.count;
  }
  waiting_bytes_ -= taken.inputs.size();
  read_on_while_there_is_room();
  return taken;
}

}  // namespace tercet::gateway
