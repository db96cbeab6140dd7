// Turns away the requests of a queue that its guest cannot work off in time.
//
// The problem: 2,000 requests of 60 ms come in half a second, to a guest whose usual ones are
// cheap. A gateway learns a request's price only once it has run, so it admits nearly all. That is
// two minutes of work, for clients who get 504 after 10 s, and nobody else is served meanwhile.
//
// So the replica answers 504 in the guest's stead, once a request has waited for half of its reply
// timeout. It does so only for a queue that *stands*: the guest has been computing for seconds, on
// several requests that had all waited long. A few slow requests ahead of many cheap ones make no
// such queue, and nor does a pause, an upgrade or a partner, since the guest then mostly waits.
//
// All of this goes by the guest's own clock, so it tells nothing of any host.
#pragma once

#include <algorithm>
#include <optional>

#include "common/base/fields.h"
#include "common/base/time.h"
#include "common/spec/call_settings.h"

namespace tercet::replica {

class QueueShedder {
 public:
  // The guest has computed for so long.
  void on_run(Duration length) {
    if (queue_) queue_->computed += length;
  }
  // Call it for each request that the guest is about to be given. True if that one is too late.
  bool on_turn(Duration waited, const CallSettings& settings, VirtualTime now) {
    if (waited <= kLongWait) [[likely]] {
      queue_.reset();
      return false;
    }
    const Queue before = queue_.value_or(Queue{.last_turn = now});
    const Duration idle = now - before.last_turn - before.computed;
    const Duration stood = before.stood + std::min(before.computed, kMostForOneTurn) - idle;
    queue_ = {.last_turn = now, .stood = std::clamp(stood, 0ns, 2 * kStandsAfter)};
    return stood >= kStandsAfter &&
           waited > settings.reply_timeout.value_or(CallSettings::kUsualReplyTimeout) / 2;
  }

  TERCET_FIELDS(queue_)

 private:
  static constexpr Duration kLongWait = 2s;
  static constexpr Duration kStandsAfter = 2s;
  static constexpr Duration kMostForOneTurn = kStandsAfter / 4;

  // Of requests that have each had a long wait.
  struct Queue {
    VirtualTime last_turn;
    Duration computed{};  // Since then.
    Duration stood{};     // The guest's computing on the queue, less its waiting.

    TERCET_FIELDS(last_turn, computed, stood)
  };

  std::optional<Queue> queue_;
};

}  // namespace tercet::replica
