#include "host/main/compile_queue.h"

#include <sys/prctl.h>
#include <unistd.h>

#include <cstdio>

#include "common/base/check.h"
#include "common/base/sanitizer.h"
#include "common/runtime/offload.h"
#include "guest/compiler/compiler.h"
#include "guest/translator/decoder.h"
#include "platform/os/child_process.h"
#include "platform/os/process_limits.h"
#include "platform/sandbox/system_calls.h"

namespace tercet::host {
namespace {

// Most of the memory is room for the image, of which little is touched.
constexpr net::ProcessLimits kCompilerLimits{
    .memory = size_t{6} << 30, .stack = net::kThreadStack, .cpu_time = 60s};
constexpr std::chrono::seconds kCompilerTimeout = 2 * kCompilerLimits.cpu_time;

Result<Bytes> compile_own_input() {
  const Result<ByteView> wasm = net::map_own_input();
  TERCET_TRY(wasm);
  alarm(kCompilerTimeout.count());  // A confined host may not kill its child.
  TERCET_TRY(net::confine_this_process(kCompilerLimits));
  if (!kIsSanitized) TERCET_TRY(sandbox::restrict_system_calls(sandbox::Needs::kComputing));
  return wasm::load_module(*wasm).and_then(wasm::compiler::compile);
}

Result<> compile_in_child(const replica::Program& program, ByteView wasm) {
  const Result<net::ChildExit> child =
      net::run_child(net::kThisProgram, {"tercet", kCompilerCommand}, {wasm}, kCompilerTimeout,
                     wasm::compiler::kMaxImageSize);
  TERCET_TRY(child);
  if (child->output.empty())
    return fail("the compiler ended with signal {}: {}", child->signal, child->errors);
  return wasm::compiler::install(replica::module_of(program), child->output);
}

}  // namespace

void run_compiler() {
  prctl(PR_SET_NAME, "tercet-compile");
  const Result<Bytes> image = compile_own_input();
  const Bytes& text = image ? *image : image.error().message;
  std::FILE* const stream = image ? stdout : stderr;
  const bool is_written =
      std::fwrite(text.data(), text.size(), 1, stream) == 1 && std::fflush(stream) == 0;
  _exit(image && is_written ? 0 : 1);
}

void CompileQueue::add(const std::string& hash, const SharedProgram& program, SharedBytes wasm) {
  waiting_.push_back({hash, program, std::move(wasm)});
  if (waiting_.size() == 1) start_first();
}

void CompileQueue::start_first() {
  while (!waiting_.empty() && waiting_.front().program.expired()) waiting_.pop_front();
  if (waiting_.empty()) return;
  offload(
      loop_, Lane::kBulk,
      [first = waiting_.front()] {
        const SharedProgram program = first.program.lock();
        return program ? compile_in_child(*program, first.wasm.view()) : Result<>();
      },
      lifetime_.guard([this](const Result<>& outcome) { finish_first(outcome); }));
}

// The child is the first to be killed when the machine is short of memory, which may pass.
void CompileQueue::finish_first(const Result<>& outcome) {
  constexpr int kMaxAttempts = 3;
  constexpr Duration kPauseAfterFailure = 1s;
  TERCET_CHECK(!waiting_.empty());
  Waiting& first = waiting_.front();
  if (!outcome && ++first.attempts < kMaxAttempts)
    return retry_->set(loop_.now() + kPauseAfterFailure);
  if (!outcome)
    warn_(fmt::format("module {:.12} stays interpreted: {}", first.hash, outcome.error().message));
  ++(outcome ? compiled_ : failed_);
  free_off_loop(loop_, std::make_shared<SharedBytes>(std::move(first.wasm)));
  waiting_.pop_front();
  start_first();
}

}  // namespace tercet::host
