#include "host/main/heap.h"

#include <malloc.h>

namespace tercet::host {
namespace {

constexpr Duration kPeriod = 5s;
constexpr std::clock_t kQuietCpu = CLOCKS_PER_SEC / 20;  // In one period.
// Left to itself, glibc raises both thresholds after the first snapshot, and then every thread's
// arena keeps the megabytes that it once needed.
constexpr int kLargeBlock = 512 << 10;

}  // namespace

HeapTrimmer::HeapTrimmer(Loop& loop)
    : loop_(loop), timer_(loop.make_timer([this] { trim_if_quiet(); })) {
  // Work moves from thread to thread. With an arena each, every one of them would in time keep
  // the most that any has needed, and the host would grow for hours.
  mallopt(M_ARENA_MAX, 1);
  mallopt(M_MMAP_THRESHOLD, kLargeBlock);
  mallopt(M_TRIM_THRESHOLD, kLargeBlock);
  timer_->set(loop.now() + kPeriod);
}

// A busy host would only take the memory again, and cannot spare the pause.
void HeapTrimmer::trim_if_quiet() {
  if (std::clock() - cpu_used_ < kQuietCpu) malloc_trim(0);
  cpu_used_ = std::clock();
  timer_->set(loop_.now() + kPeriod);
}

}  // namespace tercet::host
