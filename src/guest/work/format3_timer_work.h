// In format 3, the random bytes and the keys of what a guest does when a timer fires.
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
// Each call that follows from the result of a timer's call is a deed of its own. The first may be
// alike for every order, like a request for a token. And a restored guest may go straight on from
// one order's result to the next order, for which the original had to wait.
//
// Tercet's key for such a call comes from the deed's seed. Bytes are drawn before the call is made,
// so a Rehearsal finds the call first. A draw comes from the deed's seed only if that call carries
// it. Otherwise it may be for a later call, and it stays with the last event's stream.
//
// A restored guest has other clocks. Its call may differ by the time in its body, and it may find a
// timer due without waiting for it. So a backup also has a forecast of what the original does if no
// more input comes, and a restored guest consults that where its streams are at the same place.
#pragma once

#include <optional>
#include <vector>

#include "common/base/time.h"
#include "guest/process/outside.h"
#include "guest/work/format3_seed.h"

namespace tercet::replica {

class TimerWork {
 public:
  static constexpr size_t kMaxSteps = 256;

  // What rehearsals have found of so many draws: a hash of the call, if that carries them.
  struct Lead {
    std::optional<uint64_t> content;
    uint64_t draws = 1;
  };
  // Of a forecast: a call, or a draw.
  struct Step {
    uint64_t place = 0;  // A hash of where the event's stream is.
    bool is_call = false;
    bool is_of_timer = false;
    std::optional<uint64_t> content;  // Of a draw's Lead.
    bool is_dated = false;            // The guest was not seen to make that call when it ran late.

    TERCET_FIELDS(place, is_call, is_of_timer, content, is_dated)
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
  void begin_result(uint64_t call);

  // Whether it is settled where the next draw comes from.
  bool has_lead() const { return draws_.has_value(); }
  // Rehearsals that find nothing may take only so much of a guest's time. That is counted for each
  // `site`, a hash of where the guest draws and how much, or a tick's jitter would use up the
  // rehearsals of a charge's key.
  bool may_rehearse(uint64_t site, VirtualTime now) const;
  void note_waste(uint64_t site, Duration time, VirtualTime now);
  // `own` is the guest's secret, here and below.
  Secret stand_in(const Seed& own, uint64_t attempt);
  void take_lead(const Seed& own, const Lead& lead);
  // Empty if the event's stream is to be used.
  std::optional<guest::Draw> draw();

  // The seed of Tercet's key for the call, unless that follows from the event's stream.
  std::optional<Seed> open_call(const Seed& own, uint64_t number, uint64_t content, bool needs_key);
  void drop_calls(uint64_t first, uint64_t last);

  // Restored guests.
  bool is_inherited() const { return source_ == Source::kBackup; }
  // Whether a timeout that is due comes before a new request, which would end the inheritance.
  bool comes_first() const { return is_inherited() && head_start_ > 0; }
  bool has_forecast() const { return !forecast_.empty(); }
  // The work is a timer's if the forecast says so of that place.
  void follow(uint64_t place, bool is_call);
  // What the original's call is known by, if a rehearsal at that place has found `content`.
  uint64_t as_foreseen(uint64_t place, uint64_t content) const;
  // It does nothing while a timer's call is open, since the calls that follow need the same secret.
  void begin_new_work();
  void forget_calls() { calls_.clear(); }

  // Empty if a guest that is restored from it must go by the events' streams, as this one does.
  std::optional<TimerWork> exported(const Seed& own, std::optional<Forecast> forecast) const;
  // For one that came from outside.
  bool is_within_limits() const;
  static TimerWork imported(std::optional<TimerWork> exported);

  TERCET_FIELDS(source_, secret_, counts_, due_, is_in_hand_, has_timed_out_, has_output_, draws_,
                calls_, wasteful_, forecast_, head_start_)

 private:
  // Of the secret. An earlier release's backup has none, and its timers used the events' streams.
  enum class Source : uint8_t { kOwn, kBackup, kNone };
  struct Count {
    uint64_t content = 0;
    uint32_t calls = 0;

    TERCET_FIELDS(content, calls)
  };
  struct Site {
    uint64_t hash = 0;
    VirtualTime wasted_until;

    TERCET_FIELDS(hash, wasted_until)
  };
  struct Draws {
    std::optional<Seed> deed;
    uint64_t left = 0;

    TERCET_FIELDS(deed, left)
  };

  size_t index_of_site(uint64_t site) const;
  const Step* find_step(uint64_t place, bool is_call) const;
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
  std::vector<uint64_t> calls_;  // The open ones that timers' work has made.
  std::vector<Site> wasteful_;
  Forecast forecast_;
  uint32_t head_start_ = 0;  // In timeouts.
};

}  // namespace tercet::replica
