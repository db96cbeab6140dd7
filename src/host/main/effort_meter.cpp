#include "host/main/effort_meter.h"

#include <ctime>
#include <filesystem>
#include <fstream>

namespace tercet::host {
namespace {

// There is a file to read for each thread, which would be much of what an idle host does.
constexpr Duration kWorthALook = 5ms;

Duration time_run() {
  timespec used{};
  ::clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &used);
  return std::chrono::seconds(used.tv_sec) + Duration(used.tv_nsec);
}

Duration time_waited() {
  Duration total{};
  std::error_code error;
  for (std::filesystem::directory_iterator thread("/proc/self/task", error), end; thread != end;
       thread.increment(error)) {
    int64_t ran = 0, waited = 0;
    std::ifstream(thread->path() / "schedstat") >> ran >> waited;
    total += Duration(waited);
  }
  return total;
}

}  // namespace

cluster::Effort EffortMeter::read() {
  if (const Duration ran = time_run(); ran - ran_ >= kWorthALook) {
    ran_ = ran;
    waited_ = std::max(waited_, time_waited());  // A thread that ends takes its share with it.
  }
  return {.busy = (ran_ + waited_) / cores_, .waited = waited_};
}

}  // namespace tercet::host
