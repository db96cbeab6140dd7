// Bounds the memory that the results of one guest's calls take on a gateway.
//
// A guest chooses how much it fetches: 256 calls of a few bytes each can bring in 256 MiB. So large
// responses are read only while there is room for them. The rest wait in their servers' sockets.
// A small one is always read, but while the room is full its call keeps its place in CallTurns.
//
// A server may stall amid a response, and must not keep the others' from being read. So a response
// gets room in steps, each only once it has filled the last, and no origin gets all of any step.
// If many origins stall, they must give way: see front/response_pace.h.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/exchange/large_body.h"
#include "common/runtime/loop.h"

namespace tercet::gateway {

class ResponseRoom {
 public:
  // The room is a second of the guest's allowance.
  void allow(uint32_t bandwidth_mib) { limit_ = size_t{std::max(bandwidth_mib, kLeastMib)} << 20; }

  size_t used() const { return used_; }
  // How much of its response a call may have had read.
  size_t room_of(uint64_t call) const;

  // Calls `read_on` once the response may grow to `bytes`.
  void await(uint64_t call, const std::string& origin, size_t bytes, Task read_on);
  // Whether it waits though its origin has no place, since other origins have taken all.
  bool is_crowded_out(uint64_t call) const;
  // Whether any response is, though there would be room if others gave their places up.
  bool is_crowded() const;
  // Whether it has a place that such a response waits for.
  bool is_in_the_way(uint64_t call) const;
  // Its response is given up after so many bytes.
  void note_abandoned(uint64_t call, size_t bytes);
  // The call has ended, and its result takes so many bytes until release().
  void occupy(uint64_t call, size_t bytes);
  // Does nothing if the call's result takes no room.
  void release(uint64_t call);
  std::vector<uint64_t> occupants() const;

  // How long the guest has taken no results in all, so that no room could be made.
  Duration time_stuck() const { return time_stuck_; }
  void add_time_stuck(Duration time) { time_stuck_ += time; }

  bool is_full() const { return used_ >= limit_; }
  // Requires is_full(). `task` is called once that is over, or by stop_waiting().
  void when_not_full(Task task) { when_not_full_.push_back(std::move(task)); }
  void stop_waiting();

 private:
  static constexpr uint32_t kLeastMib = 8;

  // One origin's responses in one step.
  struct Share {
    size_t reading = 0;
    std::map<uint64_t, Task> waiting;
  };
  struct Step {
    size_t bytes;
    size_t reading = 0;
    std::map<std::string, Share> shares;
  };
  struct Unfinished {
    std::string origin;
    Step* held = nullptr;
    Step* awaited = nullptr;
    std::optional<size_t> abandoned_at;
  };

  void leave(uint64_t call, Unfinished& response);
  bool is_crowded(const Step& step) const;
  size_t places_in(const Step& step) const;
  bool admit_one(Step& step);
  void admit();

  size_t limit_ = size_t{kLeastMib} << 20;
  size_t used_ = 0;
  Duration time_stuck_{};
  std::map<uint64_t, size_t> results_;
  std::map<uint64_t, Unfinished> unfinished_;
  std::array<Step, 3> steps_{{{128 << 10}, {kMaxBody}, {kMaxLargeBody}}};
  std::vector<Task> when_not_full_;
};

}  // namespace tercet::gateway
