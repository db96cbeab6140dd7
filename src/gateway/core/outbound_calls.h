// One guest's calls to the outside, in one epoch: which are still to be placed, and the results
// that wait to be sealed.
//
// A call is placed once in each epoch that finds it open, and never once its result is in the log.
// The seats offer only calls whose result their replicas have not been given. That leaves the
// results that are logged but not yet delivered, which are read from the adopted log.
//
// A guest chooses how much it fetches, so results are sealed no faster than its allowance of bytes.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "common/base/byte_allowance.h"
#include "common/exchange/large_body.h"
#include "common/runtime/lifetime.h"
#include "gateway/calls/number_set.h"
#include "gateway/core/options.h"

namespace tercet::gateway {

class OutboundCalls {
 public:
  // Encoded inputs, back to back.
  struct Results {
    Bytes inputs;
    size_t count = 0;
  };

  // `spec` and `options` must outlive it. `on_result` is called when a result begins to wait, and
  // says when that arrived. The other two are for CallHandler.
  OutboundCalls(const GuestSpec& spec, const GatewayOptions& options,
                std::function<RealTime()> on_result, std::function<bool()> is_current,
                const std::function<bool()>& is_confirmed = nullptr, Epoch epoch = {});
  ~OutboundCalls() { record_->end(kNever); }

  const std::shared_ptr<CallRecord>& record() const { return record_; }

  // A batch that an earlier epoch sealed.
  void note_logged(ByteView inputs);
  // Whether copies of this call are still to be voted on.
  bool awaits(uint64_t number) const { return !settled_.contains(number); }
  void note_voted(uint64_t number) { settled_.insert(number), ++voted_; }
  // When a voted call is due to leave. If an earlier epoch may have sent it, `inherited` is when
  // the guest made it, and `age` is for CallHandler.
  void place(uint64_t number, ByteView encoded_call, std::optional<VirtualTime> inherited = {},
             Duration age = {});
  // A placed call takes ten times the memory of a small one's bytes. So behind a long queue, calls
  // are kept as bytes until this finds room for them. Call it at each tick.
  void place_backlog(RealTime now, bool takes_results = true);
  // Whether any has been voted whose result is not sealed.
  bool has_open() const { return voted_ > sealed_; }
  // No stop waits for a feed's batch, so one that has been placed does not count.
  size_t count_open() const { return voted_ - sealed_ - (feed_call_ != 0 ? 1 : 0); }

  // In place of that: the guest is given this response, and nothing is sent.
  void answer(uint64_t number, const Response& response);

  bool has_results() const { return !results_.empty() || !large_.empty(); }
  size_t waiting_bytes() const { return record_->room().used(); }
  // Whether any arrived before this tick, and is within the allowance.
  bool has_results_for(RealTime tick) const;
  // The oldest of those, and no more than one batch should carry.
  Results take_results(RealTime tick);
  // Large results are sealed in pieces, as PendingRequests seals large requests. They have an
  // allowance of their own, so that small ones need not wait for them.
  bool has_large_for(RealTime tick) const;
  bool is_amid_large() const { return !large_.empty() && large_.front().cutter.has_begun(); }
  // With the last piece, `on_whole` is given the encoded result.
  Bytes cut_large(size_t most, RealTime tick, const std::function<void(ByteView)>& on_whole);
  // All that have been taken are in the log, up to this entry.
  void on_sealed(Index entry);
  void on_saved(Index commit_index);

 private:
  struct Waiting {
    uint64_t call;
    SharedBytes input;
  };
  struct LargeResult {
    RealTime turn;
    InputCutter cutter;
  };
  struct Unsaved {
    uint64_t call;
    Index entry = 0;  // Zero until it is sealed.
  };

  struct Unplaced {
    uint64_t number;
    Bytes encoded_call;
    Duration since;  // By `backlog_clock_`.
  };

  bool must_wait() const {
    return options_.has_many_calls_waiting && options_.has_many_calls_waiting(spec_.id);
  }
  CallHandler handler_for(uint64_t number, std::optional<VirtualTime> inherited,
                          const Call& call = {});
  void add_result(Waiting result, size_t wasted_reading);

  const GuestSpec& spec_;
  const GatewayOptions& options_;
  const std::function<RealTime()> on_result_;
  const std::function<bool()> is_current_;
  const std::function<bool()> is_confirmed_;

  // Voted in this epoch, or answered in the log. Calls are numbered in order, and every gap borders
  // on a call that is open, or was when the adopted log begins. A replica bounds those.
  NumberSet settled_;
  std::multimap<RealTime, Waiting> results_;  // By arrival. At most one for each open call.
  std::vector<LargeResult> large_;
  std::deque<Unsaved> unsaved_;
  std::deque<Unplaced> backlog_;  // A replica bounds it.
  Duration backlog_clock_{};
  RealTime last_tick_;
  uint64_t voted_ = 0;
  uint64_t sealed_ = 0;
  uint64_t feed_call_ = 0;  // From its placing until its result is sealed.
  ByteAllowance<RealTime> allowance_;
  ByteAllowance<RealTime> large_allowance_;
  const std::shared_ptr<CallRecord> record_;
  Lifetime lifetime_;
};

}  // namespace tercet::gateway
