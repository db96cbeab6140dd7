#include "gateway/core/load_shedder.h"

#include <algorithm>

namespace tercet::gateway {
namespace {

// A queue is worth having: the longer it is, the more requests share each read, write and frame.
// So it is held only to what clients will bear, and to more if there are many connections.
constexpr Duration kWaitPerConnection = 130us;
constexpr Duration kShortestTarget = 300ms;
constexpr Duration kLongestTarget = 600ms;
// A refusal is not free, and a flood could leave time for nothing else. So one run in four is taken
// all the same. It is a run so that requests that were read together are answered together.
constexpr uint64_t kRun = 128;
constexpr uint64_t kRunsForOneTaken = 4;

}  // namespace

bool LoadShedder::admits(Queue queue, RealTime now) {
  overload_.observe(queue.wait, now);
  const Duration target =
      std::clamp<Duration>(queue.connections * kWaitPerConnection, kShortestTarget, kLongestTarget);
  if (queue.wait <= target || !overload_.is_strict(now) || spared_.take(now)) return true;
  return ++late_ / kRun % kRunsForOneTaken == kRunsForOneTaken - 1;
}

}  // namespace tercet::gateway
