// Format 3's source of a guest's random bytes, and of the keys that Tercet gives its calls. It is
// kept so that logs of that format replay as they ran. Format 4 has RandomStream.
//
// A backup holds work that is not finished: requests that wait, and the event in hand. The original
// goes on to do that work, and a restored guest does it again. Say an order waits, and its handler
// draws a key and charges a card with it. Unless both guests draw the same key, the card is charged
// twice. But one stream that the restored guest simply carried on would give its first new order
// the key of some order that the original took after the backup, and that card would never be
// charged.
//
// So each event that a guest is given begins a stream of its own:
//
//   a request's seed = H(the guest's secret, how many requests came before it)
//   a call's seed    = H(the seed in use, how many calls were made under it, method, URL and body)
//   a result's seed  = H(its call's seed, status and body)
//
// A backup holds the seeds of the unfinished work, and never the secret. That work gets the same
// bytes and keys again, in whatever order it is done, until the guest makes another call or hears
// another answer than the original did. All other work has seeds that the original never had.
//
// A call that was open in the backup ends as unknown, which the original never heard. If the guest
// then repeats it under its own key, the repeat gets the seed of that call, and so the chain is the
// original's again.
//
// No event begins the work of a timer: see TimerWork.
//
// A guest may handle an event on behalf of another request, as when one waits for a lock. So no new
// request reaches it while it uses inherited seeds: see holds_requests_back() and
// stop_inheriting().
#pragma once

#include <optional>
#include <utility>
#include <vector>

#include "common/base/format.h"
#include "common/base/hash.h"
#include "common/base/time.h"
#include "guest/process/outside.h"
#include "guest/work/format3_seed.h"
#include "guest/work/format3_timer_work.h"
#include "guest/work/open_requests.h"

namespace tercet::replica {

class Format3Streams {
 public:
  // Inherited work has this long, from the guest's first input after the restore, or from when its
  // last request is taken. A large guest is given no input for many seconds, while its hosts write
  // their first snapshots.
  static constexpr Duration kInheritanceLimit = 5s;
  // It has this long while one of its calls or requests is open. New
  // requests wait for its calls, so there must be an end even for a guest that polls a partner for
  // ever.
  static constexpr Duration kLongestInheritance = 2min;

  struct Stream {
    // Empty for a request's own seed, until that is needed. Most requests never need it.
    std::optional<Seed> seed;
    uint64_t request = 0;
    uint64_t draws = 0;
    uint64_t calls = 0;

    TERCET_FIELDS(seed, request, draws, calls)
  };
  struct OpenCall {
    uint64_t number = 0;
    Seed seed;

    TERCET_FIELDS(number, seed)
  };
  // What tells the repeat of a call from another call: a hash of the method, the URL, the body and
  // the guest's own Idempotency-Key. Empty if it has no such key. A like call may then be another
  // deed, such as the next order of the same amount, which the partner must not take for a repeat.
  using Likeness = std::optional<uint64_t>;
  // A call that was open in the backup, and has not been repeated.
  struct Interrupted {
    OpenCall call;
    Likeness likeness;
    bool has_ended = false;  // The guest has heard that its outcome is unknown.

    TERCET_FIELDS(call, likeness, has_ended)
  };
  // Of a guest that was restored.
  struct InheritedSeeds {
    VirtualTime ends_at;
    bool is_in_hand = false;      // `current` has an inherited seed,
    std::vector<uint64_t> calls;  // and so have these.
    std::vector<Interrupted> interrupted;

    TERCET_FIELDS(ends_at, is_in_hand, calls, interrupted)
  };
  struct State {
    Stream current;
    std::vector<OpenCall> calls;  // In the order of their numbers.
    uint64_t requests = 0;        // How many have left the inbox, repeats included.
    // The seeds of the waiting requests that came with a backup, the next one last.
    std::vector<Seed> inherited;
    // Empty unless `current` or `calls` may have inherited seeds.
    std::optional<VirtualTime> inherits_until;
    bool awaits_first_input = false;  // It has been restored, and has heard nothing since.
    std::optional<InheritedSeeds> heritage;
    TimerWork timers;

    TERCET_FIELDS(current, calls, requests, inherited, inherits_until, awaits_first_input, heritage,
                  timers)
  };
  // What a backup holds.
  struct Exported {
    Seed seed;
    uint64_t draws = 0;
    uint64_t calls = 0;
    std::vector<OpenCall> open_calls;
    std::vector<Seed> waiting;  // One for each waiting request, in their order.

    std::vector<uint64_t> call_numbers() const;
    TERCET_FIELDS(seed, draws, calls, open_calls, waiting)
  };

  // `requests` must outlive it.
  Format3Streams(ByteView guest_seed, State state, const OpenRequests& requests);
  const State& state() const { return state_; }
  // Whether work that came with a backup is still to get the seeds that it had there.
  bool has_inherited_work() const { return state_.inherits_until || !state_.inherited.empty(); }

  // Call it for each request that leaves the inbox, and begin() if the guest is to see that one.
  Stream next_request();
  void begin(const Stream& request, VirtualTime now);
  // `content` is a hash of the status and the body. `is_of_restore` says that the restore made it
  // up.
  void begin_result(uint64_t call, uint64_t content, bool is_of_restore, VirtualTime now);
  // For work that no event has begun, such as a timer's. It only matters after a restore.
  void begin_new_work();

  TimerWork& timers() { return state_.timers; }
  const TimerWork& timers() const { return state_.timers; }
  // Call it before each draw. If so, rehearse with stand_in() if that is allowed, and then call
  // take_lead().
  bool needs_rehearsal(VirtualTime now);
  Secret stand_in(uint64_t attempt) { return timers().stand_in(secret_, attempt); }
  void take_lead(TimerWork::Lead lead);

  guest::Draw draw(VirtualTime now);
  // Returns the call's key. `content` is a hash of the method, the URL and the body.
  // `likeness` is needed only while needs_likeness().
  Digest open_call(uint64_t number, uint64_t content, const Likeness& likeness, VirtualTime now);
  bool needs_likeness() const {
    return (state_.heritage && !state_.heritage->interrupted.empty()) || timers().is_in_hand() ||
           timers().has_forecast();
  }
  // For calls whose results the guest will not be given.
  void drop_calls(uint64_t first, uint64_t last);

  // Whether the next request is a new one, and must wait for inherited work to hear its results.
  bool holds_requests_back() const {
    return state_.inherits_until && state_.inherited.empty() && !state_.calls.empty();
  }
  // Whether the next request is a new one, and must wait for the timers that are overdue.
  bool timers_come_first() const { return timers().comes_first() && state_.inherited.empty(); }
  // When expire() is due.
  VirtualTime inherits_until() const {
    return is_put_off_ ? VirtualTime::max() : state_.inherits_until.value_or(VirtualTime::max());
  }
  // While this is set it never is. It is no part of the state.
  void put_off_expiry(bool is_put_off) { is_put_off_ = is_put_off; }
  void expire(VirtualTime now);
  // Call it for each input that the guest comes to, other than those of its backup.
  void note_new_input(VirtualTime now) {
    if (std::exchange(state_.awaits_first_input, false) && state_.inherits_until) inherit_from(now);
  }
  // Time that the guest was not given does not count.
  void extend_inheritance(Duration skipped);
  // Replaces the seeds of all work that has begun. Waiting requests keep theirs.
  void stop_inheriting();

  // Without `waiting`, which takes one seed_of(next_request()) for each.
  Exported export_begun_work(VirtualTime now);
  Seed seed_of(const Stream& stream) const;
  // From now on it notes what a forecast needs.
  // A late one stays out of the backup, so it may be longer. It has the calls just as they are.
  void begin_forecast(bool is_late = false) {
    forecast_ = forecast_.value_or(TimerWork::Forecast{});
    is_late_ = is_late;
  }
  bool is_forecast_full() const {
    return forecast_.value().size() >= TimerWork::kMaxSteps * (is_late_ ? 64 : 1);
  }
  const TimerWork::Forecast& forecast() const { return forecast_.value(); }
  std::optional<TimerWork> export_timers(std::optional<TimerWork::Forecast> forecast) const {
    return timers().exported(secret_, std::move(forecast));
  }
  static State import_state(Exported exported, std::vector<Interrupted> interrupted,
                            std::optional<TimerWork> timers);

 private:
  InheritedSeeds* heritage() { return state_.heritage ? &*state_.heritage : nullptr; }
  void inherit_from(VirtualTime now);
  std::optional<Seed> take_interrupted(const Likeness& likeness);
  const Seed& current_seed(VirtualTime now);
  uint64_t place() const;
  void note_step(bool is_call, std::optional<uint64_t> content = {});
  Seed renewed(const Seed& seed) const;

  Seed secret_;
  State state_;
  bool is_put_off_ = false;
  const OpenRequests& requests_;
  std::optional<TimerWork::Forecast> forecast_;
  bool is_late_ = false;
};

}  // namespace tercet::replica
