// The requests that a program has left to its host, by replying with `Tercet-Await: KEY`.
//
// The problem: a stored call is booked by whichever program runs when its result comes, and that
// one may never have seen the request. The client still wants one ordinary reply.
//
// So the request stays open, but is no longer the program's, and outlives it. Once the store has
// that key, the reply is its value. If that takes too long, it is the program's own, as a 202.
//
// A commit only says that the key is worth a look. The look is a step of its own, taken when the
// commit can no longer be undone, so no client hears of a booking that does not stand.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "common/exchange/exchange.h"
#include "guest/work/open_calls.h"

namespace tercet::replica {

class AwaitingRequests {
 public:
  struct Waiter {
    // Takes the headers of await_headers.h out of a program's reply.
    static Waiter from_reply(uint64_t request, const Response& reply);
    Response accepted() const { return {202, headers, body}; }
    // Each is a value from the store. It drops the headers that were true only of `body`.
    Response answered(ByteView value, ByteView status);
    size_t size() const { return key.size() + status_key.size() + headers.size() + body.size(); }

    uint64_t request = 0;
    Bytes key;
    Bytes status_key;
    Bytes headers;
    Bytes body;
    VirtualTime until;
    bool must_look = true;

    TERCET_FIELDS(request, key, status_key, headers, body, until, must_look)
  };
  using State = std::vector<Waiter>;  // In the order of their requests.

  // It ends before the gateway's own patience, after which the client would get 504.
  static Duration patience_of(const GuestSpec& spec);
  static bool is_valid(const State& state);

  explicit AwaitingRequests(State state);
  State state() const;

  bool has_room_for(const Waiter& waiter, OpenCalls::Limit limit) const {
    return waiters_.size() < limit.calls && bytes_ + waiter.size() <= limit.bytes;
  }
  void add(Waiter waiter);
  void on_put(ByteView key);
  // As in an outage, when no call could have been answered.
  void on_skip(Duration skipped);

  // When take_next() is due, or kNever.
  VirtualTime next_look() const { return by_turn_.empty() ? kNever : by_turn_.begin()->first; }
  // Give it back with add(), if it is to wait on.
  Waiter take_next();

 private:
  static std::pair<VirtualTime, uint64_t> turn_of(const Waiter& waiter) {
    return {waiter.must_look ? VirtualTime{} : waiter.until, waiter.request};
  }

  std::map<uint64_t, Waiter> waiters_;
  std::set<std::pair<VirtualTime, uint64_t>> by_turn_;
  std::set<std::pair<ByteView, uint64_t>> by_key_;  // The views are into `waiters_`.
  size_t bytes_ = 0;
};

}  // namespace tercet::replica
