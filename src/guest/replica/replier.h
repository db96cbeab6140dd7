// Gives every request exactly one reply: the guest's own, the one that its key remembers, or an
// error if the guest has crashed on it or lost it. It owns the requests that are still unanswered.
#pragma once

#include "guest/replica/fill_reporter.h"
#include "guest/replica/key_judge.h"

namespace tercet::replica {

class Replier {
 public:
  // Takes the unanswered requests out of `core`. The rest must outlive it.
  Replier(EngineState& core, EngineState::Plain& plain, Supervisor& supervisor, KeyJudge& keys,
          Emitter& emitter, FillReporter& fill);

  OpenRequests& requests() { return requests_; }
  const OpenRequests& requests() const { return requests_; }
  KeptRequests& kept() { return kept_; }
  const KeptRequests& kept() const { return kept_; }
  WithheldReplies& withheld() { return withheld_; }
  const WithheldReplies& withheld() const { return withheld_; }

  AwaitingRequests& awaiting() { return awaiting_; }
  const AwaitingRequests& awaiting() const { return awaiting_; }

  // False if the request is not open. A reply with Tercet-Await leaves it awaiting.
  bool answer(uint64_t request, const Response& response, VirtualTime at);
  // True if the reply has to wait, until the request in hand can no longer crash.
  bool withhold(uint64_t request, const Response& response);
  void release_withheld(VirtualTime now);

  // Requires: awaiting().next_look() has come, and no commit so far can still be undone.
  void look_for_awaited(VirtualTime now);

  // Replies that the guest does not give itself. They go before all else, one to a step.
  bool has_answers_due() const {
    return !plain_.owed.repeats.empty() || plain_.crashed != 0 || plain_.has_orphans ||
           plain_.last_left_request.value != 0 || (!withheld_.empty() && has_withheld_due()) ||
           (requests_.size() > OpenCalls::kLeastRequestLimit && has_too_many_requests());
  }
  void give_due_answer(VirtualTime now);

  // False if the key is new, so that the request is the guest's to answer.
  bool settle_by_key(InputId id, const Key& key, const ClientInput& input, bool is_judged,
                     VirtualTime now);
  void settle_tried(InputId id, const Key& key, ByteView encoded, VirtualTime now);
  // True if this request repeats one that a halted guest never received. It must still run, however
  // old its key has grown, and though it predates a restore.
  bool repeats_an_untried(const Key& key, ByteView encoded) const;
  // Answers those of a halted guest's kept requests.
  void dismiss(InputId first, InputId last, VirtualTime now);

 private:
  guest::Process& process() const { return supervisor_.process(); }
  void send(const OpenRequests::Open& closed, const Response& response, VirtualTime at);
  bool let_await(uint64_t request, const Response& response, VirtualTime at);
  bool withholds_replies() const;
  bool has_withheld_due() const;
  bool has_too_many_requests() const;
  std::optional<Key> kept_as(Key key, ByteView encoded) const;

  EngineState::Plain& plain_;
  Supervisor& supervisor_;
  KeyJudge& keys_;
  Emitter& emitter_;
  FillReporter& fill_;
  KeptRequests kept_;
  OpenRequests requests_;
  WithheldReplies withheld_;
  AwaitingRequests awaiting_;
};

}  // namespace tercet::replica
