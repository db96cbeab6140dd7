#include "platform/sandbox/system_calls.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sched.h>
#include <seccomp.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <initializer_list>
#include <memory>

#include "platform/os/descriptor.h"

namespace tercet::sandbox {
namespace {

// A name that the processor does not have is skipped.
constexpr const char* kForComputing =
    "brk munmap mremap madvise mincore futex getrandom read readv write writev close pread64 "
    "pwrite64 "
    "clock_gettime clock_getres clock_nanosleep gettimeofday nanosleep sched_yield "
    "getpid gettid sysinfo rt_sigaction rt_sigprocmask rt_sigreturn sigaltstack restart_syscall "
    "exit exit_group";

constexpr const char* kForThreads =
    "rseq set_robust_list set_tid_address sched_getaffinity getcpu getpriority setpriority "
    "getrusage getppid getuid geteuid getgid getegid uname "
    "epoll_create1 epoll_ctl epoll_wait epoll_pwait poll ppoll eventfd2 pipe2 "
    "timerfd_create timerfd_settime";

constexpr const char* kForFiles =
    "openat access faccessat faccessat2 fstat newfstatat statx fstatfs statfs readlink readlinkat "
    "getcwd getdents64 lseek preadv pwritev flock ftruncate fallocate "
    "fadvise64 fsync fdatasync sync_file_range mkdir mkdirat rename renameat renameat2 "
    "unlink unlinkat rmdir";

constexpr const char* kForSockets =
    "accept4 bind connect listen shutdown getsockname getpeername getsockopt setsockopt "
    "recvfrom recvmsg sendto sendmsg sendmmsg";

// A node starts again by executing itself. What it executes stays under the filter.
constexpr const char* kForRestarting =
    "execve arch_prctl capget capset seccomp "
    "landlock_create_ruleset landlock_add_rule landlock_restrict_self";

constexpr uint64_t kNewNamespaces = CLONE_NEWNS | CLONE_NEWCGROUP | CLONE_NEWUTS | CLONE_NEWIPC |
                                    CLONE_NEWUSER | CLONE_NEWPID | CLONE_NEWNET;

// Of an argument, the bits under `mask` must be `value`.
scmp_arg_cmp argument(unsigned number, uint64_t value, uint64_t mask = UINT32_MAX) {
  return {number, SCMP_CMP_MASKED_EQ, mask, value};
}

class Filter {
 public:
  void allow(const char* names, std::initializer_list<scmp_arg_cmp> conditions = {}) {
    for (const absl::string_view name : absl::StrSplit(names, ' ')) {
      const int call = seccomp_syscall_resolve_name(std::string(name).c_str());
      if (call < 0) continue;
      note(seccomp_rule_add_array(context_.get(), SCMP_ACT_ALLOW, call, conditions.size(),
                                  conditions.begin()));
    }
  }

  Result<> load() {
    note(seccomp_attr_set(context_.get(), SCMP_FLTATR_CTL_TSYNC, 1));
    // Or an older kernel turns off speculative stores, and replicas fall behind their clocks.
    note(seccomp_attr_set(context_.get(), SCMP_FLTATR_CTL_SSB, 1));
    if (error_ == 0) note(seccomp_load(context_.get()));
    if (error_ != 0) return fail("cannot install a seccomp filter: {}", net::error_text(error_));
    return {};
  }

 private:
  void note(int outcome) { error_ = error_ != 0 ? error_ : -outcome; }

  std::unique_ptr<void, decltype(&seccomp_release)> context_{seccomp_init(SCMP_ACT_ERRNO(ENOSYS)),
                                                             seccomp_release};
  int error_ = 0;
};

void allow_computing(Filter& filter) {
  filter.allow(kForComputing);
  filter.allow("mmap mprotect", {argument(2, 0, PROT_EXEC)});
  filter.allow("prlimit64", {argument(0, 0)});
  filter.allow("kill tgkill", {argument(0, getpid())});
}

void allow_serving(Filter& filter) {
  for (const char* names : {kForThreads, kForFiles, kForSockets, kForRestarting}) {
    filter.allow(names);
  }
  // Code comes only from files.
  filter.allow("mmap", {argument(2, 0, PROT_WRITE), argument(3, 0, MAP_ANONYMOUS)});
  filter.allow("clone", {argument(0, CLONE_THREAD, CLONE_THREAD | kNewNamespaces)});
  filter.allow("sched_setaffinity", {argument(0, 0)});  // Only of the calling thread.
  filter.allow("ioctl", {argument(1, FIONREAD)});
  for (const int command : {F_GETFD, F_SETFD, F_GETFL, F_SETFL, F_DUPFD_CLOEXEC}) {
    filter.allow("fcntl", {argument(1, command)});
  }
  for (const int family : {AF_INET, AF_INET6}) {
    for (const int type : {SOCK_STREAM, SOCK_DGRAM}) {
      filter.allow("socket", {argument(0, family), argument(1, type, 0xf), argument(2, 0)});
    }
  }
  for (const int option : {PR_SET_NAME, PR_SET_TIMERSLACK, PR_SET_PDEATHSIG, PR_SET_NO_NEW_PRIVS}) {
    filter.allow("prctl", {argument(0, option)});
  }
}

}  // namespace

Result<> restrict_system_calls(Needs needs) {
  Filter filter;
  allow_computing(filter);
  if (needs >= Needs::kServing) allow_serving(filter);
  if (needs >= Needs::kServingWithChildren) {
    filter.allow("clone", {argument(0, 0, kNewNamespaces)});
    filter.allow("wait4");
  }
  if (needs >= Needs::kServingWithCompiler) {
    filter.allow("memfd_create dup2 dup3 close_range alarm");
    filter.allow("fcntl", {argument(1, F_ADD_SEALS)});
    filter.allow("prctl", {argument(0, PR_SET_DUMPABLE), argument(1, 0)});
  }
  return filter.load();
}

}  // namespace tercet::sandbox
