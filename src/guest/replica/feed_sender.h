// Posts the store's commits to the URL of `--feed`, as calls of the guest's, on its clock. The
// program has no part in it. docs/feed.md has the batches' format.
//
// Invariants:
// - One batch is under way at a time, and is repeated until the receiver takes it.
// - A commit leaves only once no crash can undo it.
// - Nothing waits for the feed. It uses only bandwidth that replies have left, and a backlog that
//   passes its bound is dropped, for a new copy of the present keys.
#pragma once

#include <absl/functional/function_ref.h>

#include "guest/replica/fill_reporter.h"

namespace tercet::replica {

class FeedSender {
 public:
  // All must outlive it.
  FeedSender(EngineState::Plain& plain, memory::PagedMemory& memory, Supervisor& supervisor,
             Emitter& emitter, FillReporter& fill)
      : state_(plain.agenda.value.feed.value),
        call_(plain.agenda.value.feed_call.value),
        calls_(plain.calls),
        allowance_(plain.allowance),
        backlog_(memory, state_.backlog),
        supervisor_(supervisor),
        emitter_(emitter),
        fill_(fill) {}

  // Starts, moves or ends the feed, if the guest's settings ask for that.
  void follow_settings(VirtualTime now);
  void report(VirtualTime time);  // Its status, if that has changed.
  void on_commit(const files::Transaction& committed) {
    if (!state_.url.empty()) [[unlikely]]
      keep(committed);
  }

  // Requires, for these three: the process is not running.
  VirtualTime next_step() const { return state_.url.empty() ? kNever : next_step_if_on(); }
  void step(VirtualTime time, absl::FunctionRef<void(const Call&)> open_call);
  void take_result(const Response& response, VirtualTime now);

 private:
  using Stage = FeedState::Stage;
  using Cause = FeedState::Cause;

  guest::Process& process() const { return supervisor_.process(); }
  VirtualTime next_step_if_on() const;
  VirtualTime next_attempt() const;
  VirtualTime behind_since() const;
  FeedStatus::State state_at(VirtualTime time) const;
  void keep(const files::Transaction& committed);
  void begin_again(Cause cause, VirtualTime now);
  void make_batch(VirtualTime time);
  std::optional<FeedBacklog::Batch> cut_backlog(VirtualTime time);
  Bytes headers_of_attempt() const;

  FeedState& state_;
  uint64_t& call_;
  const OpenCalls& calls_;
  const ByteAllowance<VirtualTime>& allowance_;
  FeedBacklog backlog_;
  Supervisor& supervisor_;
  Emitter& emitter_;
  FillReporter& fill_;
};

}  // namespace tercet::replica
