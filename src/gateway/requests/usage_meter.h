// Counts one guest's answers for its tenant. Each is counted when it is released, and never when a
// host's copy comes or wins the vote: to watch these counts is then no better than to be the
// client.
#pragma once

#include <array>
#include <optional>

#include "common/model/usage.h"
#include "common/runtime/loop.h"
#include "gateway/requests/answer.h"

namespace tercet::gateway {

class UsageMeter {
 public:
  static constexpr int64_t kSeconds = 60;

  explicit UsageMeter(const Loop& loop) : loop_(loop), first_second_(second_of(loop.now())) {}

  void count(const Answer& answer, uint32_t clients = 1);
  // With a reply that leaves.
  void note_clock(uint64_t instructions, RealTime leave_at);
  void count_call(Duration held, RealTime leave_at);
  // Encoded CallResults, back to back, as they are sealed. The guest can tell that moment too.
  void count_results(ByteView inputs);

  Usage usage() const;

 private:
  struct Slot {
    int64_t second = -1;
    Usage::Second counts;
  };

  static int64_t second_of(RealTime time) { return time.time_since_epoch() / 1s; }
  Usage::Second& counts_at(RealTime time);
  static void count_hold(Duration held, uint32_t times, Usage::Holds& holds, Usage::Second& second);

  const Loop& loop_;
  const int64_t first_second_;
  std::optional<uint64_t> instructions_;
  std::vector<Usage::Answers> answers_;  // A guest has few statuses, and can have at most 400.
  uint64_t calls_ = 0;
  Usage::Holds held_replies_;
  Usage::Holds held_calls_;
  std::map<uint16_t, uint64_t> call_results_;
  std::array<Slot, kSeconds + 2> slots_;  // With this second, and the next.
};

}  // namespace tercet::gateway
