// WASI preview 1, but for descriptors. Clocks are virtual, and randomness comes from the
// guest's seed.
#include <fmt/core.h>

#include "guest/process/file_calls.h"
#include "guest/process/host_functions.h"
#include "guest/process/process_context.h"

namespace tercet::guest {
namespace {

using files::Errno;
using files::kInvalid;
using files::kNoSuchCall;
using files::kSuccess;
using wasm::Value;

enum ClockId : uint32_t { kRealtime, kMonotonic, kProcessTime, kThreadTime };

using Strings = std::vector<std::string> ProcessContext::*;

template <Strings strings>
Value get_sizes(ProcessContext& context, Arguments arguments) {
  uint32_t bytes = 0;
  for (const std::string& string : context.*strings) bytes += string.size() + 1;
  context.instance.charge((context.*strings).size());
  context.store<uint32_t>(arguments[0], (context.*strings).size());
  context.store(arguments[1], bytes);
  return kSuccess;
}

template <Strings strings>
Value get_strings(ProcessContext& context, Arguments arguments) {
  uint64_t pointer = arguments[0];
  uint64_t text = arguments[1];
  for (const std::string& string : context.*strings) {
    context.store<uint32_t>(pointer, text);
    std::memcpy(context.writable(text, string.size() + 1), string.c_str(), string.size() + 1);
    pointer += sizeof(uint32_t);
    text += string.size() + 1;
  }
  return kSuccess;
}

Value clock_res_get(ProcessContext& context, Arguments arguments) {
  if (arguments[0] > kThreadTime) return kInvalid;
  context.store<uint64_t>(arguments[1], 1);
  return kSuccess;
}

Value clock_time_get(ProcessContext& context, Arguments arguments) {
  if (arguments[0] > kThreadTime) return kInvalid;
  context.store(arguments[2], arguments[0] == 0 ? context.calendar_time() : context.show_uptime());
  return kSuccess;
}

Value random_get(ProcessContext& context, Arguments arguments) {
  if (arguments[1] > kMaxRandom) return kInvalid;
  draw_random(context, arguments[0], arguments[1]);
  return kSuccess;
}

Value proc_exit(ProcessContext& context, Arguments arguments) {
  context.halt(fmt::format("exited with status {}", arguments[0]));
  return kSuccess;
}

template <Errno answer>
Value always(ProcessContext&, Arguments) {
  return answer;
}

constexpr HostFunction kFunctions[] = {
    {"args_get", "ii", "i", get_strings<&ProcessContext::arguments>},
    {"args_sizes_get", "ii", "i", get_sizes<&ProcessContext::arguments>},
    {"environ_get", "ii", "i", get_strings<&ProcessContext::environment>},
    {"environ_sizes_get", "ii", "i", get_sizes<&ProcessContext::environment>},
    {"clock_res_get", "ii", "i", clock_res_get},
    {"clock_time_get", "iIi", "i", clock_time_get},
    {"random_get", "ii", "i", random_get},
    {"sched_yield", "", "i", always<kSuccess>},
    {"proc_exit", "i", "", proc_exit},
    {"proc_raise", "i", "i", always<kNoSuchCall>},
};

}  // namespace

std::span<const HostFunction> wasi_functions() {
  static const std::vector<HostFunction> all = [] {
    std::vector<HostFunction> functions(std::begin(kFunctions), std::end(kFunctions));
    for (const auto part : {wasi_descriptor_functions(), wasi_io_functions(), wasi_path_functions(),
                            wasi_poll_function(), wasi_socket_functions()}) {
      functions.insert(functions.end(), part.begin(), part.end());
    }
    return functions;
  }();
  return all;
}

}  // namespace tercet::guest
