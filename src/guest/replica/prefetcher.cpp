#include "guest/replica/prefetcher.h"

#include <algorithm>
#include <utility>

#include "common/base/clock.h"

namespace tercet::replica {
namespace {

// In wakings. A guest's first requests are not typical, so the first surveys are closer together.
constexpr uint32_t kLongestInterval = 4096;
// A thread that has woken a replica as lately as this has probably not slept since.
constexpr Duration kStaysWarm = 400us;
// The processor sees for itself that the rest is read in order.
constexpr size_t kInputBytes = 1024;

struct Waking {
  const Program* program = nullptr;
  RealTime time;
};
thread_local Waking last_waking;

}  // namespace

void Prefetcher::prefetch_for_intake(ByteView inputs) {
  // First of all, since reading the clock waits for whatever has been asked for.
  const Waking last = std::exchange(last_waking, {program_, real_now()});
  is_code_warm_ = last.program == program_ && last_waking.time < last.time + kStaysWarm;

  intake_.prefetch_list();
  data_.prefetch_list();
  if (!is_code_warm_) code_.prefetch_list();
  for (size_t at = 0; at < std::min(inputs.size(), kInputBytes);
       at += memory::WorkingSet::kLineSize) {
    memory::prefetch(&inputs[at]);
  }
  intake_.prefetch();
}

void Prefetcher::prefetch_for_guest() {
  data_.prefetch();
  if (!is_code_warm_) code_.prefetch();
  --until_adoption_;
}

void Prefetcher::adopt(memory::GuestLines lines) {
  intake_ = std::move(lines.intake).build();
  data_ = std::move(lines.data).build();
  code_ = std::move(lines.code).build();
  interval_ = std::min(8 * interval_, kLongestInterval);
  until_adoption_ = interval_;
}

}  // namespace tercet::replica
