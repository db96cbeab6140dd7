// The child reads a CheckRequest on stdin. On stdout it writes kConfined before it looks at the
// module, and a CheckResult after.
#include "controller/main/module_check.h"

#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <new>

#include "common/base/codec.h"
#include "common/base/files.h"
#include "common/base/sanitizer.h"
#include "guest/replica/replica.h"
#include "platform/net/child_process.h"
#include "platform/net/process_limits.h"
#include "platform/sandbox/system_calls.h"

namespace tercet::controller {
namespace {

using Kind = Refusal::Kind;

constexpr int kSanitizerCost = kIsSanitized ? 4 : 1;

// The largest modules that guest/wasm/limits.h allows take about 900 MiB, 200 KiB and 1.5 s.
constexpr net::ProcessLimits kLimits{.memory = (size_t{1536} << 20) * kSanitizerCost,
                                     .stack = net::kThreadStack / 8 * kSanitizerCost,
                                     .cpu_time = 10s * kSanitizerCost};
// Only a child that is stuck, or is given hardly any CPU, lasts this long.
constexpr Duration kTimeout = 6 * kLimits.cpu_time;

// The replica, and its snapshot in a buffer that grows.
constexpr size_t kCopiesOfABackup = 4;

constexpr ByteView kConfined = "confined\n";

struct CheckRequest {
  ByteView wasm;
  GuestSpec spec;
  ByteView origin;

  TERCET_FIELDS(wasm, spec, origin)
};

struct CheckResult {
  std::optional<std::string> refusal;
  uint64_t program_size = 0;

  TERCET_FIELDS(refusal, program_size)
};

void write_or_exit(ByteView bytes) {
  if (write(STDOUT_FILENO, bytes.data(), bytes.size()) != std::ssize(bytes)) _exit(1);
}

[[noreturn]] void give_up(const std::string& reason) {
  std::fputs(reason.c_str(), stderr);
  _exit(1);
}

Result<> confine() {
  TERCET_TRY(net::confine_this_process(kLimits));
  return kIsSanitized ? Result<>{} : sandbox::restrict_system_calls(sandbox::Needs::kComputing);
}

void refuse_when_memory_runs_out() {
  static const Bytes verdict = encode(CheckResult{
      fmt::format("the module is refused: loading it takes more than the limit of {} MiB of memory",
                  kLimits.memory >> 20)});
  std::set_new_handler([] {
    write_or_exit(verdict);
    _exit(0);
  });
}

Result<size_t> try_module(const CheckRequest& request) {
  const auto program = replica::load_program(request.wasm);
  if (!program) return fail("the module is refused: {}", program.error().message);
  net::allow_more_memory((request.origin.empty() ? 1 : kCopiesOfABackup) *
                         replica::address_space_for(request.spec));
  TERCET_TRY(replica::check_fits(**program, request.spec, request.origin));
  return replica::size_in_memory(**program);
}

// As by an operator, or by the kernel when the machine is out of memory.
bool was_stopped_from_outside(int signal) {
  return signal == SIGKILL || signal == SIGTERM || signal == SIGINT || signal == SIGHUP;
}

Outcome<size_t> could_not_check(ByteView reason) {
  spdlog::warn("a module could not be checked: {}", reason);
  return refuse(Kind::kNotYet, "the module could not be checked, so try again: {}", reason);
}

}  // namespace

Outcome<size_t> check_module(ByteView wasm, const GuestSpec& spec, ByteView origin) {
  const Result<net::ChildExit> child =
      net::run_child(net::kThisProgram, {"tercet", kModuleCheckCommand},
                     encode(CheckRequest{wasm, spec, origin}), kTimeout);
  if (!child) return could_not_check(child.error().message);
  if (!child->output.starts_with(kConfined)) {
    return could_not_check("the child process did not start. " + child->errors);
  }
  if (const auto verdict = decode<CheckResult>(ByteView(child->output).substr(kConfined.size()))) {
    if (verdict->refusal) return refuse(Kind::kInvalid, "{}", *verdict->refusal);
    return verdict->program_size;
  }

  if (was_stopped_from_outside(child->signal))
    return could_not_check("the child process was killed");
  if (child->signal == SIGXCPU) {
    return refuse(Kind::kInvalid,
                  "the module is refused: loading it takes more than the limit of {} s of CPU time",
                  kLimits.cpu_time.count());
  }
  spdlog::warn(
      "the module of guest {:.100} crashed the process that checked it, with signal {}: {}",
      spec.name, child->signal, child->errors);
  return refuse(Kind::kInvalid,
                "the module is refused: it crashed the process that checked it. If it is valid, "
                "that is a bug in Tercet: please report it, with the module");
}

void run_module_check() {
  prctl(PR_SET_NAME, "tercet-check");
  const Result<Bytes> input = read_file("/proc/self/fd/0");
  if (!input) give_up(input.error().message);
  const auto request = decode<CheckRequest>(*input);
  if (!request) give_up("this command is for Tercet's own use");
  if (const Result<> confined = confine(); !confined) give_up(confined.error().message);
  refuse_when_memory_runs_out();
  // This also ends a child whose parent died too early for the kernel to tell it.
  write_or_exit(kConfined);

  const Result<size_t> tried = try_module(*request);
  write_or_exit(
      encode(tried ? CheckResult{.program_size = *tried} : CheckResult{tried.error().message}));
  _exit(0);
}

}  // namespace tercet::controller
