#include "gateway/core/outbound_calls.h"

#include "common/base/codec.h"

namespace tercet::gateway {
namespace {

constexpr size_t kMaxResultsPerBatch = 256;
constexpr size_t kMaxResultBytesPerBatch = 1 << 20;

}  // namespace

OutboundCalls::OutboundCalls(const GuestSpec& spec, const GatewayOptions& options,
                             std::function<RealTime()> on_result)
    : spec_(spec), options_(options), on_result_(std::move(on_result)) {}

void OutboundCalls::note_logged(ByteView inputs) {
  for (const uint64_t number : calls_answered_in(inputs)) settled_.insert(number);
}

void OutboundCalls::place(uint64_t number, ByteView encoded_call) {
  const auto call = decode<Call>(encoded_call);
  if (!call) return add_result(number, {.body = "the call is malformed"});
  if (!options_.place_call) {
    return add_result(number, {.body = "this gateway makes no outbound calls"});
  }
  options_.place_call(spec_, number, *call,
                      lifetime_.guard(std::bind_front(&OutboundCalls::add_result, this, number)));
}

void OutboundCalls::add_result(uint64_t number, const Response& response) {
  const RealTime arrived = on_result_();
  const auto result = results_.emplace(arrived, encode(Input(CallResult{number, response})));
  waiting_bytes_ += result->second.size();
}

OutboundCalls::Results OutboundCalls::take_results(RealTime tick) {
  Results taken;
  while (!results_.empty() && results_.begin()->first < tick && taken.count < kMaxResultsPerBatch &&
         taken.inputs.size() < kMaxResultBytesPerBatch) {
    taken.inputs += results_.extract(results_.begin()).mapped();
    ++taken.count;
  }
  waiting_bytes_ -= taken.inputs.size();
  return taken;
}

}  // namespace tercet::gateway
