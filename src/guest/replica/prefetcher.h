// Fetches what a replica is about to use when it is woken, and says when to learn that afresh.
//
// None of this is replicated state: it decides how long the replica takes, never what it does.
#pragma once

#include <cstdint>

#include "common/base/bytes.h"
#include "guest/memory/working_set.h"

namespace tercet::replica {

class Program;

class Prefetcher {
 public:
  explicit Prefetcher(const Program* program) : program_(program) {}

  // Both at each waking, in this order.
  void prefetch_for_intake(ByteView inputs);
  void prefetch_for_guest();

  // A survey watches the guest at some wakings, and its result is adopted at the next.
  bool is_survey_due() const { return until_adoption_ <= kWatches; }
  bool is_survey_complete() const { return until_adoption_ == 0; }
  void adopt(memory::GuestLines lines);

 private:
  static constexpr uint32_t kWatches = 8;

  const Program* program_;
  memory::WorkingSet intake_;
  memory::WorkingSet data_;
  memory::WorkingSet code_;
  bool is_code_warm_ = false;
  uint32_t interval_ = 4 * kWatches;
  uint32_t until_adoption_ = kWatches + 1;
};

}  // namespace tercet::replica
