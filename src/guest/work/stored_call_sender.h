// Sends the calls that a guest's transactions have stored, and turns each result into a timer.
//
// The problem: the duty to book a plain call lives only in the program's memory. One crash at 300
// payments a second, with a bank that takes 0.3 s, leaves about a hundred cards charged and not
// booked.
//
// A stored call is always in exactly one of four states, and only moves forward:
// 1. waiting in the agenda, with room for its result;
// 2. sent, which the agenda says before the call leaves;
// 3. ended: its result is here, and not yet in the store;
// 4. a timer with that result, which the program's booking removes in the same commit.
//
// State 3 exists because a result can come while the store must not change: the guest is halted, a
// request may yet crash and be undone, or an upgrade is on trial. This object is never undone, and
// its owner takes its steps only where no undoing can reach back past it. So no call is sent twice,
// and no result is lost.
#pragma once

#include <deque>

#include "guest/process/process.h"
#include "guest/work/open_calls.h"

namespace tercet::replica {

class StoredCallSender {
 public:
  struct Sent {
    uint64_t call = 0;
    Bytes id;  // In the agenda.
    uint32_t room = 0;

    TERCET_FIELDS(call, id, room)
  };
  struct Ended {
    Sent sent;
    Bytes result;  // An encoded Response.

    TERCET_FIELDS(sent, result)
  };

  StoredCallSender() = default;
  // From a backup. Requires: are_valid().
  StoredCallSender(std::deque<Sent> sent, std::deque<Ended> ended);
  static bool are_valid(const std::deque<Sent>& sent, const std::deque<Ended>& ended);
  const std::deque<Sent>& sent() const { return sent_; }
  const std::deque<Ended>& ended() const { return ended_; }

  bool has_call(uint64_t call) const { return find(call) != sent_.end(); }
  size_t count_through(uint64_t call) const {
    return std::ranges::upper_bound(sent_, call, {}, &Sent::call) - sent_.begin();
  }
  // False if that is no stored call.
  bool take_result(uint64_t call, const Response& result);

  // When each of the two steps below is next due, or kNever.
  VirtualTime next_result() const { return ended_.empty() ? kNever : paused_until_; }
  VirtualTime next_call(const guest::Process& process, const OpenCalls& calls,
                        const OpenCalls::Limits& limits) const;
  // Makes the oldest result a timer. A call from before `restored_at`, by the calendar, may also
  // have been sent by the guest that this one was restored from.
  void store_result(guest::Process& process, uint64_t restored_at);
  // Deals with the first call that is due. Returns an encoded Call, to be sent as `number`.
  std::optional<Bytes> begin_call(guest::Process& process, uint64_t number);
  // Whether the store has refused the last step, which is tried again each second.
  bool is_stuck() const { return paused_until_ != VirtualTime{}; }

  TERCET_FIELDS(sent_, ended_, room_, paused_until_)

 private:
  std::deque<Sent>::const_iterator find(uint64_t call) const;
  bool note_change(const guest::Process& process, bool has_changed);

  std::deque<Sent> sent_;  // In ascending order.
  std::deque<Ended> ended_;
  uint64_t room_ = 0;  // Of both, which bounds what their results take.
  VirtualTime paused_until_;
};

}  // namespace tercet::replica
