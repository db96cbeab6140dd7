#include "platform/faults/cpu_denial.h"

#include <linux/futex.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <vector>

#include "common/base/clock.h"
#include "platform/os/core_pin.h"

namespace tercet::net {
namespace {

constexpr size_t kHelperStack = 256 << 10;

}  // namespace

// The helper shares our memory, so starting it takes microseconds where fork() would copy the page
// tables of every guest. It also shares its parent thread's errno, so that thread does nothing
// else.
CpuDenial::CpuDenial(Plan plan)
    : plan_(plan), victim_(getpid()), parent_([this] {
        unpin_this_thread();
        sigset_t all;
        sigfillset(&all);
        pthread_sigmask(SIG_SETMASK, &all, nullptr);
        std::vector<char> stack(kHelperStack);
        const int helper =
            clone(run_helper, stack.data() + stack.size(), CLONE_VM | CLONE_FILES, this);
        if (helper > 0) waitpid(helper, nullptr, __WCLONE);
      }) {}

CpuDenial::~CpuDenial() {
  cancelled_ = 1;
  syscall(SYS_futex, &cancelled_, FUTEX_WAKE_PRIVATE, 1);
  parent_.join();
}

int CpuDenial::run_helper(void* self) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  prctl(PR_SET_TIMERSLACK, 1000);
  static_cast<const CpuDenial*>(self)->alternate();
  return 0;
}

void CpuDenial::alternate() const {
  while (!cancelled_ && real_now() < plan_.until && getppid() == victim_) {
    kill(victim_, SIGSTOP);
    sleep_until(std::min(real_now() + plan_.stopped, plan_.until));
    kill(victim_, SIGCONT);
    sleep_until(std::min(real_now() + plan_.running, plan_.until));
  }
}

void CpuDenial::sleep_until(RealTime when) const {
  const timespec deadline = to_timespec(when);
  while (!cancelled_ && real_now() < when) {
    syscall(SYS_futex, &cancelled_, FUTEX_WAIT_BITSET_PRIVATE, 0, &deadline, nullptr,
            FUTEX_BITSET_MATCH_ANY);
  }
}

}  // namespace tercet::net
