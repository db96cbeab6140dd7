#include "lab/load/waiting.h"

#include <algorithm>
#include <atomic>
#include <csignal>
#include <thread>

namespace tercet::load {
namespace {

std::atomic<bool> interrupted = false;

void on_signal(int number) {
  interrupted = true;
  std::signal(number, SIG_DFL);
}

}  // namespace

void catch_interruption() {
  std::signal(SIGINT, on_signal);
  std::signal(SIGTERM, on_signal);
}

Result<> wait_until(RealTime time) {
  while (!interrupted) {
    if (now() >= time) return {};
    std::this_thread::sleep_until(std::min<RealTime>(time, now() + 100ms));
  }
  return fail("interrupted");
}

}  // namespace tercet::load
