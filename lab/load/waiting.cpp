#include "lab/load/waiting.h"

#include <algorithm>
#include <atomic>
#include <csignal>
#include <thread>

#include "common/base/clock.h"

namespace tercet::load {
namespace {

std::atomic<bool> interrupted = false;
std::atomic<bool> winding_up = false;

void on_signal(int number) {
  interrupted = true;
  // A second Ctrl-C insists. A second SIGTERM does not: `timeout` always sends two.
  if (number == SIGINT) std::signal(number, SIG_DFL);
}

}  // namespace

void catch_signals() {
  std::signal(SIGINT, on_signal);
  std::signal(SIGTERM, on_signal);
  std::signal(SIGUSR1, [](int) { winding_up = true; });
}

bool asked_to_wind_up() { return winding_up; }

Result<> wait_until(RealTime time) {
  while (!interrupted) {
    if (real_now() >= time) return {};
    std::this_thread::sleep_for(std::min<Duration>(time - real_now(), 100ms));
  }
  return fail("interrupted");
}

}  // namespace tercet::load
