// Gives every request exactly one reply: the guest's own, the one that its key remembers, or an
// error if the guest has crashed on it or lost it. It owns the requests that are still unanswered.
#pragma once

#include "guest/replica/fill_reporter.h"
#include "guest/replica/key_judge.h"

namespace tercet::replica {

class Replier {
 public:
  // Takes the open, kept and withheld requests out of `core`. The rest must outlive it.
  Replier(EngineState& core, EngineState::Plain& plain, Supervisor& supervisor, KeyJudge& keys,
          Emitter& emitter, FillReporter& fill);

  OpenRequests& requests() { return requests_; }
  const OpenRequests& requests() const { return requests_; }
  KeptRequests& kept() { return kept_; }
  const KeptRequests& kept() const { return kept_; }
  WithheldReplies& withheld() { return withheld_; }
  const WithheldReplies& withheld() const { return withheld_; }

  // False if the request is not open.
  bool answer(uint64_t request, const Response& response, VirtualTime at);
  // True if the reply has to wait, until the request in hand can no longer crash.
  bool withhold(uint64_t request, const Response& response);
  void release_withheld(VirtualTime now);

  // Replies that the guest does not give itself. They go before all else, one to a step.
  bool has_answers_due() const;
  void give_due_answer(VirtualTime now);

  // False if the key is new, so that the request is the guest's to answer.
  bool settle_by_key(InputId id, const Key& key, ByteView encoded, bool is_judged, VirtualTime now);
  void settle_tried(InputId id, const Key& key, ByteView encoded, VirtualTime now);
  // True if this request repeats one that a halted guest never received. It must still run, however
  // old its key has grown, and though it predates a restore.
  bool repeats_an_untried(const Key& key, ByteView encoded) const;
  // Answers those of a halted guest's kept requests.
  void dismiss(InputId first, InputId last, VirtualTime now);

 private:
  guest::Process& process() const { return supervisor_.process(); }
  bool withholds_replies() const;
  bool has_withheld_due() const;
  std::optional<Key> kept_as(Key key, ByteView encoded) const;

  EngineState::Plain& plain_;
  Supervisor& supervisor_;
  KeyJudge& keys_;
  Emitter& emitter_;
  FillReporter& fill_;
  KeptRequests kept_;
  OpenRequests requests_;
  WithheldReplies withheld_;
};

}  // namespace tercet::replica
