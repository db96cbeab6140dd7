#include "platform/os/process_limits.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <csignal>

#include "common/base/time.h"

namespace tercet::net {
namespace {

void confine() {
  std::signal(SIGSEGV, SIG_DFL);  // A sanitizer would report a death that is meant.
  if (!confine_this_process({.memory = 64 << 20, .stack = 1 << 20, .cpu_time = 1s})) _exit(9);
}

bool can_map(size_t bytes) {
  return mmap(nullptr, bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) != MAP_FAILED;
}

// The address sanitizer would keep the frames on its heap.
[[gnu::noinline, gnu::no_sanitize_address]] void use_stack(size_t kibibytes) {
  volatile char frame[1024] = {};
  if (kibibytes > 0) use_stack(kibibytes - 1);
  frame[0] = frame[1];
}

TEST(ConfinedProcessDeathTest, GetsMoreMemoryOnlyWhenAllowed) {
  const auto try_to_map = [] {
    confine();
    if (!can_map(32 << 20) || can_map(128 << 20)) _exit(1);
    allow_more_memory(128 << 20);
    _exit(can_map(128 << 20) ? 0 : 2);
  };
  EXPECT_EXIT(try_to_map(), testing::ExitedWithCode(0), "");
}

TEST(ConfinedProcessDeathTest, DiesOfADeepStack) {
  EXPECT_EXIT((confine(), use_stack(256), _exit(0)), testing::ExitedWithCode(0), "");
  EXPECT_EXIT((confine(), use_stack(2048), _exit(0)), testing::KilledBySignal(SIGSEGV), "");
}

TEST(ConfinedProcessDeathTest, DiesOfAnEndlessLoop) {
  const auto spin = [] {
    confine();
    while (true) use_stack(1);
  };
  EXPECT_EXIT(spin(), testing::KilledBySignal(SIGXCPU), "");
}

}  // namespace
}  // namespace tercet::net
