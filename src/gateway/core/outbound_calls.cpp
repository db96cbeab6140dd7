#include "gateway/core/outbound_calls.h"

#include <algorithm>

#include "common/base/codec.h"
#include "common/exchange/cut_response.h"
#include "common/exchange/siblings.h"
#include "common/exchange/unsent_call.h"

namespace tercet::gateway {
namespace {

constexpr size_t kMaxResultsPerBatch = 256;
constexpr size_t kMaxResultBytesPerBatch = 1 << 20;

// As the guest spelt it.
std::string origin_in(ByteView url) {
  return std::string(url.substr(0, url.find_first_of("/?#", ByteView("https://").size())));
}

}  // namespace

OutboundCalls::OutboundCalls(const GuestSpec& spec, const GatewayOptions& options,
                             std::function<RealTime()> on_result, std::function<bool()> is_current,
                             const std::function<bool()>& is_confirmed, Epoch epoch)
    : spec_(spec),
      options_(options),
      on_result_(std::move(on_result)),
      is_current_(std::move(is_current)),
      is_confirmed_(is_confirmed ? is_confirmed : is_current_),
      record_(std::make_shared<CallRecord>(epoch)) {}

void OutboundCalls::note_logged(ByteView inputs) {
  for (const uint64_t number : calls_answered_in(inputs)) settled_.insert(number);
}

// A result that comes after the epoch's end goes into its record alone.
CallHandler OutboundCalls::handler_for(uint64_t number, std::optional<VirtualTime> inherited,
                                       const Call& call) {
  const auto alive = lifetime_.observe();
  const bool is_dated =
      call.is_webhook && call.request.headers.find(kFirstSentHeader) != ByteView::npos;
  const auto on_end = [this, alive, record = record_, number, is_webhook = call.is_webhook,
                       is_dated, limit = max_body(spec_.format)](const Response& whole) {
    Response response = whole.body.size() <= limit
                            ? whole
                            : cut_response(whole.status, "bad response: The body is too long");
    if (is_dated) response = in_doubt(response);  // An earlier attempt may have been sent.
    // Nobody reads so much of it, and pieces do not say whose result they are.
    if (is_webhook) response.body = response.body.substr(0, kMaxBody / 2);
    const SharedBytes input(encode(Input(CallResult{number, response, is_webhook})));
    if (!alive.expired())
      add_result({number, input}, response.status == 0 ? record->room().room_of(number) : 0);
    record->on_result(number, input);
  };
  return {on_end,
          [record = record_, number, origin = origin_in(call.request.target)](size_t bytes,
                                                                              Task read_on) {
            record->room().await(number, origin, bytes, std::move(read_on));
          },
          inherited,
          [this, alive] { return !alive.expired() && is_current_(); },
          [this, alive] { return !alive.expired() && is_confirmed_(); },
          record_};
}

void OutboundCalls::place(uint64_t number, ByteView encoded_call,
                          std::optional<VirtualTime> inherited, Duration age) {
  record_->room().allow(spec_.bandwidth_mib);
  const auto call = decode<Call>(encoded_call);
  if (call && call->is_of_feed) feed_call_ = number;
  CallHandler handler = handler_for(number, inherited, call.value_or(Call{}));
  handler.age = age;
  if (!call) return handler.on_end({.body = "the call is malformed"});
  if (!options_.place_call) return handler.on_end({.body = "this gateway makes no outbound calls"});
  if (!inherited && (!backlog_.empty() || must_wait()))
    return backlog_.push_back({number, Bytes(encoded_call), backlog_clock_});
  options_.place_call(spec_, number, *call, std::move(handler));
}

void OutboundCalls::place_backlog(RealTime now, bool takes_results) {
  // A freeze of this gateway, or a recovery, uses up no call's timeout.
  const Duration step =
      std::min<Duration>(now - std::exchange(last_tick_, now), 100ms + spec_.timing.tick);
  if (!takes_results) record_->room().add_time_stuck(step);
  if (backlog_.empty() || !is_current_()) return;
  backlog_clock_ += step;
  for (size_t left = kMaxResultsPerBatch; left > 0 && !backlog_.empty();
       --left, backlog_.pop_front()) {
    const Unplaced& next = backlog_.front();
    const Call call = decode<Call>(next.encoded_call).value();
    if (call.timeout <= backlog_clock_ - next.since) {
      handler_for(next.number, std::nullopt, call)
          .on_end(unsent_call("the gateway had no room for the call in time"));
      continue;
    }
    if (must_wait()) return;
    CallHandler handler = handler_for(next.number, std::nullopt, call);
    handler.time_used = backlog_clock_ - next.since;
    options_.place_call(spec_, next.number, call, std::move(handler));
  }
}

void OutboundCalls::answer(uint64_t number, const Response& response) {
  handler_for(number, std::nullopt).on_end(response);
}

void OutboundCalls::add_result(Waiting result, size_t wasted_reading) {
  const RealTime arrived = on_result_();
  if (is_large(result.input.size())) {
    const RealTime turn =
        large_allowance_.take_on_credit(result.input.size(), spec_.bandwidth_mib, arrived);
    return large_.push_back({turn, InputCutter(result.call, std::move(result.input))});
  }
  results_.emplace(arrived, std::move(result));
  // Otherwise a guest could have the gateway read without limit, from a server whose responses are
  // all too long or too late.
  if (wasted_reading > 0) allowance_.take(wasted_reading, spec_.bandwidth_mib, arrived);
}

bool OutboundCalls::has_results_for(RealTime tick) const {
  if (results_.empty()) return false;
  const auto& [arrived, result] = *results_.begin();
  return arrived < tick &&
         allowance_.turn_of(result.input.size(), spec_.bandwidth_mib, tick) <= tick;
}

OutboundCalls::Results OutboundCalls::take_results(RealTime tick) {
  Results taken;
  if (results_.empty()) return taken;
  while (has_results_for(tick) && taken.count < kMaxResultsPerBatch &&
         taken.inputs.size() < kMaxResultBytesPerBatch) {
    const auto result = results_.extract(results_.begin());
    allowance_.take(result.mapped().input.size(), spec_.bandwidth_mib, tick);
    taken.inputs += result.mapped().input.view();
    unsaved_.push_back({result.mapped().call});
    if (result.mapped().call == feed_call_) feed_call_ = 0;
    ++taken.count;
    record_->room().release(result.mapped().call);
  }
  sealed_ += taken.count;
  return taken;
}

bool OutboundCalls::has_large_for(RealTime tick) const {
  return !large_.empty() && large_.front().turn < tick;
}

Bytes OutboundCalls::cut_large(size_t most, RealTime tick,
                               const std::function<void(ByteView)>& on_whole) {
  TERCET_CHECK(has_large_for(tick));
  InputCutter& cutter = large_.front().cutter;
  Bytes piece = cutter.cut(most);
  if (!cutter.has_ended()) return piece;
  on_whole(cutter.encoded_result().view());
  unsaved_.push_back({cutter.call()});
  ++sealed_;
  const uint64_t call = cutter.call();
  large_.erase(large_.begin());
  record_->room().release(call);
  return piece;
}

void OutboundCalls::on_sealed(Index entry) {
  for (auto each = unsaved_.rbegin(); each != unsaved_.rend() && each->entry == 0; ++each) {
    each->entry = entry;
    record_->on_sealed(each->call);
  }
}

void OutboundCalls::on_saved(Index commit_index) {
  for (; !unsaved_.empty() && unsaved_.front().entry <= commit_index; unsaved_.pop_front()) {
    TERCET_CHECK(unsaved_.front().entry != 0);
    record_->forget(unsaved_.front().call);
  }
}

}  // namespace tercet::gateway
