// The child reads a CheckRequest on stdin, and after it the state of a backup, if any. On stdout it
// writes kConfined before it looks at the module, and a CheckResult after.
#include "controller/main/module_check.h"

#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <new>

#include "common/base/codec.h"
#include "common/base/sanitizer.h"
#include "guest/lifecycle/time_zone.h"
#include "guest/replica/replica.h"
#include "guest/replica/state_export.h"
#include "platform/os/child_process.h"
#include "platform/os/process_limits.h"
#include "platform/sandbox/system_calls.h"

namespace tercet::controller {
namespace {

using Kind = Refusal::Kind;

constexpr int kSanitizerCost = kIsSanitized ? 4 : 1;

// The largest modules that guest/binary/limits.h allows take about 900 MiB, 200 KiB and 1.5 s.
constexpr net::ProcessLimits kLimits{.memory = (size_t{1536} << 20) * kSanitizerCost,
                                     .stack = net::kThreadStack / 8 * kSanitizerCost,
                                     .cpu_time = 10s * kSanitizerCost};
// Only a child that is stuck, or is given hardly any CPU, lasts this many times its CPU time.
constexpr int kWallTimePerCpuTime = 6;

// The replica, and another that is made from its snapshot.
constexpr size_t kReplicasInACheck = 2;
// A backup's state is unpacked, hashed and copied several times as fast as this.
constexpr size_t kRestoredBytesPerSecond = (64 << 20) / kSanitizerCost;

constexpr ByteView kConfined = "confined\n";

struct CheckRequest {
  ByteView wasm;
  GuestSpec spec;

  TERCET_FIELDS(wasm, spec)
};

struct CheckResult {
  std::optional<std::string> refusal;
  CheckedModule module;

  TERCET_FIELDS(refusal, module)
};

void write_or_exit(ByteView bytes) {
  if (write(STDOUT_FILENO, bytes.data(), bytes.size()) != std::ssize(bytes)) _exit(1);
}

[[noreturn]] void give_up(const std::string& reason) {
  std::fputs(reason.c_str(), stderr);
  _exit(1);
}

// A state may unpack to all that its guest's limits allow. Admission has held a tenant's to its
// quota.
net::ProcessLimits limits_for(const GuestSpec& spec, ByteView origin) {
  constexpr size_t kLargestReplica = size_t{16} << 30;
  net::ProcessLimits limits = kLimits;
  if (origin.empty()) return limits;
  const size_t state =
      std::min(replica::address_space_for(spec, /*is_restored=*/true), kLargestReplica);
  limits.cpu_time += 1s * (state / kRestoredBytesPerSecond);
  return limits;
}

Result<> confine(const net::ProcessLimits& limits) {
  TERCET_TRY(net::confine_this_process(limits));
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

Result<CheckedModule> try_module(const CheckRequest& request, ByteView origin) {
  const auto program = replica::load_program(request.wasm);
  if (!program) return fail("the module is refused: {}", program.error().message);
  if (request.spec.listen && origin.empty() && !replica::accepts_connections(**program)) {
    return fail(
        "the module accepts no connections, so with --listen it would get no request. Leave that "
        "out, or upgrade with --no-listen");
  }
  if (origin.empty())
    TERCET_TRY(replica::check_time_zone(replica::module_of(**program), request.spec.env));
  GuestSpec spec = request.spec;
  spec.program_size = replica::size_in_memory(**program);
  const size_t for_waiting_inputs = replica::room_lacking_for_export(origin, spec);
  spec.program_size += for_waiting_inputs;
  net::allow_more_memory(kReplicasInACheck * replica::address_space_for(spec, !origin.empty()) +
                         for_waiting_inputs);
  TERCET_TRY(replica::check_fits(**program, spec, origin));
  // Hosts fetch and keep the whole file, with any debugging sections.
  return CheckedModule{std::max<uint64_t>(spec.program_size, request.wasm.size()),
                       replica::key_seed_of_export(origin), replica::least_format_for(**program)};
}

// As by an operator, or by the kernel when the machine is out of memory.
bool was_stopped_from_outside(int signal) {
  return signal == SIGKILL || signal == SIGTERM || signal == SIGINT || signal == SIGHUP;
}

Outcome<CheckedModule> could_not_check(ByteView reason) {
  spdlog::warn("a module could not be checked: {}", reason);
  return refuse(Kind::kNotYet, "the module could not be checked, so try again: {}", reason);
}

}  // namespace

Outcome<CheckedModule> check_module(ByteView wasm, const GuestSpec& spec, ByteView origin) {
  const std::chrono::seconds cpu_time = limits_for(spec, origin).cpu_time;
  const Result<net::ChildExit> child =
      net::run_child(net::kThisProgram, {"tercet", kModuleCheckCommand},
                     {encode(CheckRequest{wasm, spec}), origin}, kWallTimePerCpuTime * cpu_time);
  if (!child) return could_not_check(child.error().message);
  if (!child->output.starts_with(kConfined)) {
    return could_not_check("the child process did not start. " + child->errors);
  }
  if (const auto verdict = decode<CheckResult>(ByteView(child->output).substr(kConfined.size()))) {
    if (verdict->refusal) return refuse(Kind::kInvalid, "{}", *verdict->refusal);
    return verdict->module;
  }

  if (was_stopped_from_outside(child->signal))
    return could_not_check("the child process was killed");
  if (child->signal == SIGXCPU) {
    return refuse(Kind::kInvalid,
                  "the module is refused: loading it takes more than the limit of {} s of CPU time",
                  cpu_time.count());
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
  const Result<ByteView> input = net::map_own_input();
  Decoder decoder(input.value_or(""));
  const auto request = decoder.take<CheckRequest>();
  if (!decoder.ok())
    give_up(input ? "this command is for Tercet's own use" : input.error().message);
  const ByteView origin = decoder.rest();
  if (const Result<> confined = confine(limits_for(request.spec, origin)); !confined)
    give_up(confined.error().message);
  refuse_when_memory_runs_out();
  // This also ends a child whose parent died too early for the kernel to tell it.
  write_or_exit(kConfined);

  const Result<CheckedModule> tried = try_module(request, origin);
  write_or_exit(encode(tried ? CheckResult{.module = *tried} : CheckResult{tried.error().message}));
  _exit(0);
}

}  // namespace tercet::controller
