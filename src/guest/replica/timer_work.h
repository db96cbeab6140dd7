// The random bytes and the keys of what a guest does when a timer fires.
//
// A guest plans a renewal, and is backed up. The original takes more requests, and then its timer
// draws a key and charges the renewal. The restored guest does so too, and never had those
// requests. So the key must not depend on them. But one of them may have put another order in the
// renewal's place, and then the keys must differ, or the renewal would never be charged.
//
// A timer has no name that a host could see. So its work is named by the call that it makes:
//
//   a deed's seed = H(the timers' secret, the call, how many like calls timers have made)
//
// A backup holds that secret and the counts. The restored guest uses them for the timers that are
// overdue, and has its own from its first new work on.
//
// Tercet's key for a timer's call comes from the deed's seed, and so do those of the calls that
// follow from its result. Bytes are drawn before the call is made, so a Rehearsal finds the call
// first. They come from the deed's seed only if that call carries them. Otherwise it might be the
// same for every order, like a request for a token, and they stay with the last event's stream.
//
// A restored guest has other clocks. Its call may differ by the time in its body, and it may find a
// timer due without waiting for it. So a backup also has a forecast of what the original does if no
// more input comes, and a restored guest follows that where its streams are at the same place.
#pragma once

#include <optional>
#include <vector>

#include "common/base/time.h"
#include "guest/process/outside.h"
#include "guest/replica/seed.h"

namespace tercet::replica {

class TimerWork {
 public:
  static constexpr size_t kMaxSteps = 256;

  // What a rehearsal has found: a hash of the call, and how many draws come before it.
  struct Lead {
    uint64_t content = 0;
    uint64_t draws = 0;

    TERCET_FIELDS(content, draws)
  };
  // Of a forecast: a call, or the first draw on the way to one.
  struct Step {
    uint64_t place = 0;  // A hash of where the event's stream is.
    bool is_call = false;
    bool is_of_timer = false;
    std::optional<Lead> lead;

    TERCET_FIELDS(place, is_call, is_of_timer, lead)
  };
  using Forecast = std::vector<Step>;

  // Whether a timer began what the guest is doing.
  bool is_in_hand() const { return is_in_hand_; }
  bool has_timed_out() const { return has_timed_out_; }
  // The guest has begun to wait until then.
  void note_deadline(VirtualTime deadline) { due_ = deadline; }
  // Without `has_waited` it may only have yielded. With `has_requests` it may have paused in one.
  void note_timeout(VirtualTime now, bool has_waited, bool has_requests);
  void note_output() { has_output_ = true; }
  // The guest is given an input, or has lost its memory.
  void end();
  void begin_result(uint64_t call, uint64_t content);

  // Whether it is settled where the draws before the next call come from.
  bool has_lead() const { return draws_.has_value(); }
  // Rehearsals that find nothing may take only so much of a guest's time.
  bool may_rehearse(VirtualTime now) const;
  void note_waste(Duration time, VirtualTime now);
  // `own` is the guest's secret, here and below.
  guest::Secret stand_in(const Seed& own, uint64_t attempt);
  void take_lead(const Seed& own, const std::optional<Lead>& lead);
  // Empty if the event's stream is to be used.
  std::optional<guest::Draw> draw();

  struct Opened {
    std::optional<Seed> of_key;
    std::optional<Seed> of_result;
  };
  // `likeness` is empty unless the call has a key of the guest's own. What is empty in the answer
  // follows from the event's stream.
  Opened open_call(const Seed& own, uint64_t number, uint64_t content,
                   std::optional<uint64_t> likeness, uint32_t place);
  // For the repeat of a call that a restore has interrupted, whose seed that was.
  Opened open_repeat(const Seed& seed) {
    draws_.reset();
    return {seed, seed};
  }
  void drop_calls(uint64_t first, uint64_t last);

  // Restored guests.
  bool is_inherited() const { return source_ == Source::kBackup; }
  // Whether a timeout that is due comes before a new request, which would end the inheritance.
  bool comes_first() const { return is_inherited() && head_start_ > 0; }
  bool has_forecast() const { return !forecast_.empty(); }
  // Takes the step at that place out of the forecast, and goes by it.
  std::optional<Step> follow(uint64_t place, bool is_call);
  void begin_new_work();
  void forget_calls() { calls_.clear(); }

  // Empty if a guest that is restored from it must go by the events' streams, as this one does.
  std::optional<TimerWork> exported(const Seed& own, std::optional<Forecast> forecast) const;
  // For one that came from outside.
  bool is_within_limits() const;
  static TimerWork imported(std::optional<TimerWork> exported);

  TERCET_FIELDS(source_, secret_, counts_, due_, is_in_hand_, has_timed_out_, has_output_, draws_,
                of_keys_, calls_, wasted_until_, forecast_, head_start_)

 private:
  // Of the secret. An earlier release's backup has none, and its timers used the events' streams.
  enum class Source : uint8_t { kOwn, kBackup, kNone };
  struct Count {
    uint64_t content = 0;
    uint32_t calls = 0;

    TERCET_FIELDS(content, calls)
  };
  struct Draws {
    std::optional<Seed> deed;
    uint64_t expected = 0;
    uint64_t made = 0;

    TERCET_FIELDS(deed, expected, made)
  };
  struct KeyedCall {
    uint64_t number = 0;
    Seed of_keys;

    TERCET_FIELDS(number, of_keys)
  };

  const Seed& secret(const Seed& own);
  Seed next_deed(const Seed& own, uint64_t content);

  Source source_ = Source::kOwn;
  std::optional<Seed> secret_;  // Empty until it is needed.
  std::vector<Count> counts_;   // In the order of their contents.
  std::optional<VirtualTime> due_;
  // These four are of the time since the last input.
  bool is_in_hand_ = false;
  bool has_timed_out_ = false;
  bool has_output_ = false;
  std::optional<Draws> draws_;
  std::optional<Seed> of_keys_;  // If that input was the result of one of `calls_`.
  std::vector<KeyedCall> calls_;
  VirtualTime wasted_until_;
  Forecast forecast_;
  uint32_t head_start_ = 0;  // In timeouts.
};

}  // namespace tercet::replica
