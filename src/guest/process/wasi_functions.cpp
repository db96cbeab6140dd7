// WASI preview 1, but for files. Clocks and sleep are virtual, and randomness comes from the
// guest's seed.
#include <fmt/core.h>
#include <sodium.h>

#include <algorithm>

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

// No single call may take long.
constexpr size_t kMaxSubscriptions = 64;
constexpr size_t kMaxRandom = 1 << 20;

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

uint64_t read_clock(const ProcessContext& context, uint32_t clock) {
  return clock == kRealtime ? context.calendar_time() : context.uptime();
}

Value clock_res_get(ProcessContext& context, Arguments arguments) {
  if (arguments[0] > kThreadTime) return kInvalid;
  context.store<uint64_t>(arguments[1], 1);
  return kSuccess;
}

Value clock_time_get(ProcessContext& context, Arguments arguments) {
  if (arguments[0] > kThreadTime) return kInvalid;
  context.store(arguments[2], read_clock(context, arguments[0]));
  return kSuccess;
}

Value random_get(ProcessContext& context, Arguments arguments) {
  if (arguments[1] > kMaxRandom) return kInvalid;
  context.instance.charge(cost::of_random(arguments[1]));
  const uint64_t nonce = context.state.random_draws++;
  char* const out = context.writable(arguments[0], arguments[1]);
  crypto_stream_chacha20(reinterpret_cast<unsigned char*>(out), arguments[1],
                         reinterpret_cast<const unsigned char*>(&nonce), context.random_key.data());
  return kSuccess;
}

struct Subscription {
  uint64_t tag;
  uint8_t type;
  alignas(8) uint32_t clock;
  uint64_t timeout;
  uint64_t precision;
  uint16_t flags;
};
static_assert(sizeof(Subscription) == 48);

// Files and the standard streams are always ready.
VirtualTime due_time(const ProcessContext& context, const Subscription& subscription) {
  constexpr uint8_t kClock = 0;
  constexpr uint16_t kAbsolute = 1;
  if (subscription.type != kClock) return context.now();
  const uint64_t from =
      subscription.flags & kAbsolute ? read_clock(context, subscription.clock) : 0;
  return deadline_after(context.now(), std::max(subscription.timeout, from) - from);
}

// What will be due first is known already, so the answer is written before the sleep.
Value poll_oneoff(ProcessContext& context, Arguments arguments) {
  using Answer = std::array<uint64_t, 4>;
  if (arguments[2] == 0 || arguments[2] > kMaxSubscriptions) return kInvalid;
  std::vector<std::pair<VirtualTime, Answer>> answers;
  VirtualTime first = kNever;
  for (uint64_t i = 0; i < arguments[2]; ++i) {
    const auto wanted = context.load<Subscription>(arguments[0] + i * sizeof(Subscription));
    answers.push_back({due_time(context, wanted), {wanted.tag, uint64_t{wanted.type} << 16}});
    first = std::min(first, answers.back().first);
  }
  uint32_t count = 0;
  for (const auto& [time, answer] : answers) {
    if (time == first) context.store(arguments[1] + count++ * sizeof answer, answer);
  }
  context.store(arguments[3], count);
  context.block(Phase::kSleeping, first);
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
    {"poll_oneoff", "iiii", "i", poll_oneoff},
    {"sched_yield", "", "i", always<kSuccess>},
    {"proc_exit", "i", "", proc_exit},
    {"proc_raise", "i", "i", always<kNoSuchCall>},
};

}  // namespace

std::span<const HostFunction> wasi_functions() {
  static const std::vector<HostFunction> all = [] {
    std::vector<HostFunction> functions(std::begin(kFunctions), std::end(kFunctions));
    for (const auto part :
         {wasi_descriptor_functions(), wasi_io_functions(), wasi_path_functions()}) {
      functions.insert(functions.end(), part.begin(), part.end());
    }
    return functions;
  }();
  return all;
}

}  // namespace tercet::guest
