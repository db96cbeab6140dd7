// Sends the webhooks that a guest's transactions have left in its outbox, as calls of that guest's,
// on its clock. The program has no part in it, so each SDK only encodes a write.
//
// Invariant: the store alone says what is still to be sent. Before an attempt leaves, its webhook
// is put off until after that attempt's timeout. So whatever loses the result (a crash that is
// undone, a halt, a restore) only causes another attempt, under the same key.
#pragma once

#include <vector>

#include "guest/process/process.h"
#include "guest/work/open_calls.h"

namespace tercet::replica {

class OutboxSender {
 public:
  static constexpr size_t kMostInFlight = 2048;

  struct InFlight {
    uint64_t call = 0;
    Bytes id;
    uint64_t origin = 0;  // A hash.
    uint32_t size = 0;

    TERCET_FIELDS(call, id, origin, size)
  };
  struct Attempt {
    Bytes url;
    Bytes headers;
    Bytes body;
  };

  OutboxSender() = default;
  explicit OutboxSender(std::vector<InFlight> restored);

  const std::vector<InFlight>& in_flight() const { return in_flight_; }
  bool has_call(uint64_t call) const {
    return std::ranges::binary_search(in_flight_, call, {}, &InFlight::call);
  }
  size_t count_through(uint64_t call) const;
  // Webhooks alone never make requests wait, nor take the last of the room for calls.
  bool has_room(const OpenCalls& calls, const OpenCalls::Limits& limits) const {
    return in_flight_.size() < most_in_flight(limits) && bytes_ < limits.many.bytes / 2 &&
           !calls.reaches(limits.nearly_full);
  }
  // After the store has refused a change.
  VirtualTime paused_until() const { return paused_until_; }

  // Deals with the first webhook that is due. An attempt must be sent as the call `number`.
  std::optional<Attempt> begin_attempt(guest::Process& process, uint64_t number,
                                       const OpenCalls::Limits& limits);
  // The webhook's id, or empty if that call is the program's.
  std::optional<Bytes> end_attempt(uint64_t call);
  // Returns a line for the guest's log, which may be empty.
  std::string record_result(guest::Process& process, ByteView id, const Response& response);

  TERCET_FIELDS(in_flight_, bytes_, paused_until_, next_complaint_at_)

 private:
  static size_t most_in_flight(const OpenCalls::Limits& limits) {
    return std::clamp<size_t>(limits.many.calls / 2, 1, kMostInFlight);
  }
  bool must_wait(const InFlight& next, const OpenCalls::Limits& limits) const;

  std::vector<InFlight> in_flight_;
  uint64_t bytes_ = 0;
  VirtualTime paused_until_;
  VirtualTime next_complaint_at_;
};

}  // namespace tercet::replica
