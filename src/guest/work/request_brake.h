// Has requests wait while their guest is near a limit, so that a backlog fails none of them.
//
// The problem: 2,000 orders gather in a pause, for a guest that may have 1,024 calls open. It would
// take them all before the first result, and have no room for their calls. With the brake it takes
// 256. The rest are set aside, results pass them, and each result makes room for another.
//
// The brake must not starve a guest whose calls have nothing to do with its requests, nor make all
// of a guest wait for one partner that hangs. So near the limit on calls, a request waits only
// - while the first call that the last request led to is open, and
// - only until many of the calls have been out for long, unless it is part of a long pause's
// backlog
//   and earlier requests await their replies.
//
// By then more requests may be waiting than there is room for. So when the calls are nearly full,
// the rest wait on, for as long as the oldest calls are still being answered.
//
// Invariant: a pause puts the end of a running wait off by no more than its own length. If each
// began the wait anew, outputs that are late every few seconds would keep requests out for good.
//
// At the limit on open requests it waits for as long as anything else can wake the guest.
#pragma once

#include <algorithm>

#include "common/model/held_span.h"
#include "guest/work/open_calls.h"

namespace tercet::replica {

class RequestBrake {
 public:
  // Longer than the top rung keeps a call at the gateway.
  static constexpr Duration kPatience = 3s;
  // A partner hangs if its oldest calls get no answer for this long. It is longer than a new
  // gateway waits to hear of them from a former one.
  static constexpr Duration kHungAfter = 10s;
  static constexpr Duration kLongPause = 1s;
  static constexpr VirtualTime kNoWait = VirtualTime::min();
  // Before that, every pause is long, and begins the waits anew.
  static constexpr format_rules::Rule counts_pauses{Format::kSixth};

  struct Situation {
    const OpenCalls& calls;
    OpenCalls::Limits limits;
    size_t open_requests;
    bool has_timer;
    VirtualTime oldest_input;
    VirtualTime paused_until;  // See HeldClock.
  };

  // If not, until() is kNoWait.
  static bool is_near_a_limit(const OpenCalls& calls, const OpenCalls::Limits& limits,
                              size_t open_requests) {
    return calls.reaches(limits.many) || open_requests >= limits.requests;
  }

  void on_request() { is_on_request_ = true, call_of_request_ = 0; }
  void on_result() { is_on_request_ = false; }
  void on_call(uint64_t number) {
    if (is_on_request_ && call_of_request_ == 0) call_of_request_ = number;
  }
  // Before the call is closed. A timeout or another failure is no answer.
  void on_answer(const OpenCalls& calls, OpenCalls::Limit many, uint64_t number, VirtualTime time) {
    if (calls.reaches(many) && number <= typical_old(calls, many).id && calls.is_open(number))
      answered_at_ = time;
  }
  // Parked inputs are delivered at this time.
  void on_recall(VirtualTime time) { recalled_at_ = time; }
  // A pause, or a further piece of the one that was to end at `paused_until`. Where a pause is cut
  // must not show. It does not, since no wait ends within a pause, whether that is long or not.
  void on_pause(const HeldSpan& span, VirtualTime paused_until, const OpenCalls& calls,
                OpenCalls::Limit many) {
    Pauses pauses = pauses_until(paused_until);
    if (span.from > paused_until) {
      const VirtualTime called_at = calls.reaches(many) ? typical_old(calls, many).at : span.from;
      const auto running_or_new = [&](VirtualTime since, Duration length) {
        return since + length > span.from ? std::min(since, span.from) : span.from;
      };
      pauses.began = span.from;
      pauses.patient_from = running_or_new(std::max(pauses.patient_from, called_at), kPatience);
      pauses.silent_from =
          running_or_new(std::max({pauses.silent_from, called_at, answered_at_}), kHungAfter);
    }
    const Duration added = std::max(0ns, span.until - std::max(span.from, paused_until));
    pauses.patient_from += added;
    pauses.silent_from += added;
    if (span.until - pauses.began >= kLongPause) pauses.long_one_ended = span.until;
    pauses_ = {pauses};
  }

  // When the next request may be taken, if nothing else happens first.
  VirtualTime until(const Situation& now) const {
    const auto& calls = now.calls.outputs();
    if (now.open_requests >= now.limits.requests && (now.has_timer || !calls.empty()))
      return kNever;
    if (!now.calls.reaches(now.limits.many) || !now.calls.is_open(call_of_request_)) return kNoWait;
    const Pauses pauses = pauses_until(now.paused_until);
    if (now.open_requests > 0 && now.oldest_input <= std::max(pauses.long_one_ended, recalled_at_))
      return kNever;
    VirtualTime usual = typical_old(now.calls, now.limits.many).at + kPatience;
    // Calls that no request awaits must not stop a guest after each pause while it has room.
    if (now.open_requests > 0 || now.calls.reaches(now.limits.waits_after_pauses))
      usual = std::max(usual, pauses.patient_from + kPatience);
    if (now.open_requests == 0 || !now.calls.reaches(now.limits.nearly_full)) return usual;
    return std::max(usual, std::max(answered_at_, pauses.silent_from) + kHungAfter);
  }

  TERCET_FIELDS(is_on_request_, call_of_request_, recalled_at_, answered_at_, pauses_)

 private:
  struct Pauses {
    VirtualTime began;  // The last one.
    VirtualTime long_one_ended;
    // When kPatience and kHungAfter began, plus the length of the pauses since.
    VirtualTime patient_from;
    VirtualTime silent_from;

    TERCET_FIELDS(began, long_one_ended, patient_from, silent_from)
  };

  Pauses pauses_until(VirtualTime end) const {
    return pauses_.value.value_or(
        Pauses{.long_one_ended = end, .patient_from = end, .silent_from = end});
  }
  // The median of the oldest calls, so that a few that hang do not count. One must be open.
  static const Output& typical_old(const OpenCalls& calls, OpenCalls::Limit many) {
    return calls.outputs()[std::min(calls.outputs().size(), many.calls) / 2];
  }

  bool is_on_request_ = false;  // The guest's last event was a request.
  uint64_t call_of_request_ = 0;
  VirtualTime recalled_at_;
  VirtualTime answered_at_;  // Of one of the oldest calls, while many were open.
  Since<Format::kSixth, std::optional<Pauses>> pauses_;
};

}  // namespace tercet::replica
