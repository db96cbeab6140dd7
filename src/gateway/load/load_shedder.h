// Which requests a thread takes when it is out of CPU, and when it tells the others.
//
// Each guest's requests wait in a line of their own, and the lines get equal shares. So only a
// guest that asks for more than its share has a queue. Once that queue stands, a request that has
// waited over 64 ms in it is refused. No host has a say in this, and nor has another guest's queue.
//
// A refusal costs two thirds of a reply, since most of both is the kernel's read and write. Sent at
// once, it would free its connection for the next request, and a gateway at twice its capacity
// would do little but refuse. So refusals must be earned, at one for three requests taken. One that
// has not been earned waits, and its connection rests meanwhile.
//
// Say that a thread serves 25,000 requests a second. About 2,100 connections keep its line 64 ms
// long. With 2,300, refusals take 90 ms, and with 7,000 they take 0.8 s, which is the most. A
// guest with yet more connections is given no new ones.
//
// Refusals are as prompt as that allows, because a client that times out closes its connection and
// dials again. See journal/a-jam-at-the-listening-socket.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>
#include <optional>
#include <utility>

#include "common/base/ids.h"
#include "common/base/token_bucket.h"
#include "common/runtime/loop.h"

namespace tercet::gateway {

class LoadShedder {
 public:
  static constexpr Duration kLongestWait = 64ms;
  // Of a refusal that is never earned. Many clients give up after a second.
  static constexpr Duration kLongestRest = 800ms;
  static constexpr ByteView kReason = "The gateway is overloaded";

  enum class Choice { kTake, kRefuse, kRefuseAndClose };
  struct Request {
    Duration wait{};  // That of the first in its guest's line.
    bool opens_connection = false;
    Duration abandoned_after{};  // Its age, if its client has closed the connection.
  };

  explicit LoadShedder(Loop& loop);

  // Whether the guest's queue stands, and a request that has waited so long is to leave it.
  bool is_overdue(GuestId guest, Duration wait, RealTime now);
  // Ask once for each request.
  Choice choose(GuestId guest, const Request& request, RealTime now);
  // After kRefuse. It calls `refuse` when the refusal may leave, which may be at once.
  void refuse_in_turn(GuestId guest, Task refuse, RealTime now);

 private:
  struct Rest {
    RealTime until;
    Task refuse;
  };
  // Of a guest whose requests have lately had to wait.
  struct Backlog {
    explicit Backlog(int64_t advance) : earned(advance) {}

    void observe(Duration wait, RealTime now);

    // The wait has been long ever since then, and this is how long it was.
    std::optional<std::pair<RealTime, Duration>> first_seen;
    RealTime stands_until = RealTime::min();
    RealTime forget_at;
    int64_t earned;           // Requests taken, less the price of refusals.
    TokenBucket spared{200};  // To refuse so few a second would save next to nothing.
    std::deque<Rest> resting;
  };

  // Null if the guest has not lately had to wait.
  Backlog* observe(GuestId guest, Duration wait, RealTime now);
  static Choice take(Backlog* backlog);
  void review();

  Loop& loop_;
  absl::flat_hash_map<GuestId, Backlog, std::hash<GuestId>> backlogs_;
  RealTime queued_at_;
  const std::unique_ptr<Timer> timer_;
};

}  // namespace tercet::gateway
