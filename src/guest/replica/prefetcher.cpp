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

thread_local RealTime last_waking;
thread_local const Program* warm_program = nullptr;

}  // namespace

TERCET_REQUEST_PATH void Prefetcher::prefetch_for_engine() {
  data_.prefetch();
  const RealTime now = real_now();
  if (now < std::exchange(last_waking, now) + kStaysWarm) return;
  warm_program = nullptr;
  memory::prefetch_request_path();
}

TERCET_REQUEST_PATH void Prefetcher::prefetch_for_guest() {
  if (std::exchange(warm_program, program_) != program_) code_.prefetch();
  --until_adoption_;
}

void Prefetcher::adopt(memory::GuestLines lines) {
  code_ = std::move(lines.code).build();
  data_ = std::move(lines.data).build();
  interval_ = std::min(8 * interval_, kLongestInterval);
  until_adoption_ = interval_;
}

}  // namespace tercet::replica
