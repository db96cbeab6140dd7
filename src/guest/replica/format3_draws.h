// All that an Engine needs of format 3's random bytes and keys of calls: the streams, and the
// rehearsals that choose among them. A guest of format 4 has none.
#pragma once

#include "guest/keys/key.h"
#include "guest/lifecycle/supervisor.h"
#include "guest/work/format3_streams.h"

namespace tercet::replica {

// By this a restored guest knows the repeat of a call that was open. Empty if the call has no key.
Format3Streams::Likeness likeness_of(const Request& call, const KeyHasher& hasher);

class Format3Draws : public Format3Streams {
 public:
  // All references must outlive it.
  Format3Draws(State state, const OpenRequests& requests, Supervisor& supervisor,
               const KeyHasher& hasher)
      : Format3Streams(supervisor.spec().seed, std::move(state), requests),
        supervisor_(supervisor),
        hasher_(hasher) {}

  // Whether a restore could repeat a timer's call, so that TimerWork must be told of timers.
  bool keys_timers() const { return !supervisor_.spec().allowed_calls.empty(); }
  bool lets_request_in(bool is_halted) const;

  void on_waiting();
  void on_timeout(VirtualTime now, bool has_waited, bool has_requests);
  void on_result(const CallResult& result, bool is_of_restore, VirtualTime now);
  // The program is replaced, or has lost its memory.
  void on_new_program();
  Digest key_of_call(uint64_t number, const Request& call, VirtualTime now);

  // If not, a rehearsal has begun.
  bool is_ready_to_draw(size_t bytes);
  bool is_rehearsing() const { return rehearsal_ != nullptr; }
  void rehearse(uint64_t budget);

 private:
  void begin_rehearsal(std::optional<uint64_t> varied);
  void conclude_rehearsal(Rehearsal::Outcome outcome);
  guest::Process& process() const { return supervisor_.process(); }

  Supervisor& supervisor_;
  const KeyHasher& hasher_;
  // These take no virtual time, and so are empty at every snapshot.
  std::unique_ptr<Rehearsal> rehearsal_;
  uint64_t rehearsed_site_ = 0;
  std::vector<Rehearsal::Outcome> rehearsed_;  // For the same draw, before that one.
};

}  // namespace tercet::replica
