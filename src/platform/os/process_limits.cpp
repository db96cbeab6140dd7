#include "platform/os/process_limits.h"

#include <fcntl.h>
#include <pthread.h>
#include <sys/prctl.h>
#include <sys/resource.h>

#include <algorithm>
#include <csignal>
#include <cstdlib>
#include <fstream>

#include "common/base/files.h"
#include "platform/os/descriptor.h"

namespace tercet::net {
namespace {

using Resource = decltype(RLIMIT_AS);

rlim_t limit_of(Resource resource) {
  rlimit limit{};
  getrlimit(resource, &limit);
  return limit.rlim_cur;
}

// To `wanted`, or to the hard limit if that is lower.
bool set_limit(Resource resource, rlim_t wanted) {
  rlimit limit;
  if (getrlimit(resource, &limit) != 0) return false;
  limit.rlim_cur = std::min(wanted, limit.rlim_max);
  return setrlimit(resource, &limit) == 0;
}

// A sanitizer has reserved terabytes before main() begins.
Result<size_t> address_space_in_use() {
  return read_file("/proc/self/statm").map([](const Bytes& pages) -> size_t {
    return std::strtoull(pages.c_str(), nullptr, 10) * sysconf(_SC_PAGESIZE);
  });
}

}  // namespace

void raise_stack_limits() {
  if (limit_of(RLIMIT_STACK) < kThreadStack) set_limit(RLIMIT_STACK, kThreadStack);
  pthread_attr_t attributes;
  if (pthread_getattr_default_np(&attributes) != 0) return;
  pthread_attr_setstacksize(&attributes, kThreadStack);
  pthread_setattr_default_np(&attributes);
  pthread_attr_destroy(&attributes);
}

void raise_open_file_limit() { set_limit(RLIMIT_NOFILE, RLIM_INFINITY); }

void reserve_descriptors(size_t count) {
  raise_open_file_limit();
  const Descriptor any(::open("/", O_PATH | O_CLOEXEC));
  const int last = static_cast<int>(std::min<rlim_t>(count, limit_of(RLIMIT_NOFILE))) - 1;
  const Descriptor highest(::fcntl(any.get(), F_DUPFD_CLOEXEC, last));
}

Result<> confine_this_process(const ProcessLimits& limits) {
  std::ofstream("/proc/self/oom_score_adj") << 1000;
  const Result<size_t> in_use = address_space_in_use();
  TERCET_TRY(in_use);
  // The limit on cores alone would not do: the kernel ignores it if they are piped to a program.
  const bool confined =
      prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && prctl(PR_SET_DUMPABLE, 0) == 0 &&
      set_limit(RLIMIT_CORE, 0) && set_limit(RLIMIT_AS, *in_use + limits.memory) &&
      set_limit(RLIMIT_STACK, limits.stack) && set_limit(RLIMIT_CPU, limits.cpu_time.count());
  if (!confined) return fail("cannot limit the process: {}", error_text());
  return {};
}

void allow_more_memory(size_t bytes) { set_limit(RLIMIT_AS, limit_of(RLIMIT_AS) + bytes); }

}  // namespace tercet::net
