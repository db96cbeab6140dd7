// WASI preview 1, as far as language runtimes need it to start. Clocks and sleep are virtual,
// randomness comes from the guest's seed, and stdout and stderr are its log.
#include <fmt/core.h>
#include <sodium.h>

#include <algorithm>

#include "guest/process/host_functions.h"
#include "guest/process/process_context.h"

namespace tercet::guest {
namespace {

using wasm::Value;

enum Errno : uint16_t { kSuccess = 0, kBadFile = 8, kInvalid = 28, kNoSuchCall = 52, kPipe = 70 };
enum StandardFile : uint32_t { kStdin, kStdout, kStderr };
enum ClockId : uint32_t { kRealtime, kMonotonic, kProcessTime, kThreadTime };

// No single call may take long. Callers of fd_write carry on after a short write.
constexpr size_t kMaxWrite = 16 << 10;
constexpr size_t kMaxVectors = 1024;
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
  const Duration origin =
      clock == kRealtime ? context.state.calendar_origin.time_since_epoch() : 0ns;
  return static_cast<uint64_t>(origin.count()) + context.now().time_since_epoch().count();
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

Value fd_write(ProcessContext& context, Arguments arguments) {
  struct Vector {
    uint32_t address;
    uint32_t size;
  };
  if (arguments[0] != kStdout && arguments[0] != kStderr) return kBadFile;
  if (arguments[2] > kMaxVectors) return kInvalid;
  Bytes text;
  for (uint64_t i = 0; i < arguments[2]; ++i) {
    const auto vector = context.load<Vector>(arguments[1] + i * sizeof(Vector));
    text += context.view(vector.address, vector.size).substr(0, kMaxWrite - text.size());
  }
  context.store<uint32_t>(arguments[3], text.size());
  if (text.empty()) return kSuccess;
  const Bytes admitted = context.state.log_limiter.admit(text, context.now());
  if (!admitted.empty()) context.outside.log(admitted);
  context.instance.charge(cost::of_bytes(text.size()));
  return kSuccess;
}

Value fd_read(ProcessContext& context, Arguments arguments) {
  if (arguments[0] != kStdin) return kBadFile;
  context.store<uint32_t>(arguments[3], 0);
  return kSuccess;
}

// The standard streams claim to be terminals, so that C libraries flush each line.
Value fd_fdstat_get(ProcessContext& context, Arguments arguments) {
  constexpr uint64_t kCharacterDevice = 2, kMayRead = 1 << 1, kMayWrite = 1 << 6;
  if (arguments[0] > kStderr) return kBadFile;
  const uint64_t rights = arguments[0] == kStdin ? kMayRead : kMayWrite;
  context.store(arguments[1], std::array<uint64_t, 3>{kCharacterDevice, rights, 0});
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

// The standard streams are always ready.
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

template <Errno answer>
Value for_standard_streams(ProcessContext&, Arguments arguments) {
  return arguments[0] <= kStderr ? answer : kBadFile;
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

    {"fd_write", "iiii", "i", fd_write},
    {"fd_read", "iiii", "i", fd_read},
    {"fd_fdstat_get", "ii", "i", fd_fdstat_get},
    {"fd_close", "i", "i", for_standard_streams<kSuccess>},
    {"fd_sync", "i", "i", for_standard_streams<kSuccess>},
    {"fd_datasync", "i", "i", for_standard_streams<kSuccess>},
    {"fd_seek", "iIii", "i", for_standard_streams<kPipe>},
    {"fd_tell", "ii", "i", for_standard_streams<kPipe>},

    // Runtimes import these whether or not the program opens a file.
    {"fd_advise", "iIIi", "i", always<kBadFile>},
    {"fd_allocate", "iII", "i", always<kBadFile>},
    {"fd_fdstat_set_flags", "ii", "i", always<kBadFile>},
    {"fd_fdstat_set_rights", "iII", "i", always<kBadFile>},
    {"fd_filestat_get", "ii", "i", always<kBadFile>},
    {"fd_filestat_set_size", "iI", "i", always<kBadFile>},
    {"fd_filestat_set_times", "iIIi", "i", always<kBadFile>},
    {"fd_pread", "iiiIi", "i", always<kBadFile>},
    {"fd_prestat_dir_name", "iii", "i", always<kBadFile>},
    {"fd_prestat_get", "ii", "i", always<kBadFile>},
    {"fd_pwrite", "iiiIi", "i", always<kBadFile>},
    {"fd_readdir", "iiiIi", "i", always<kBadFile>},
    {"fd_renumber", "ii", "i", always<kBadFile>},
    {"path_create_directory", "iii", "i", always<kBadFile>},
    {"path_filestat_get", "iiiii", "i", always<kBadFile>},
    {"path_filestat_set_times", "iiiiIIi", "i", always<kBadFile>},
    {"path_link", "iiiiiii", "i", always<kBadFile>},
    {"path_open", "iiiiiIIii", "i", always<kBadFile>},
    {"path_readlink", "iiiiii", "i", always<kBadFile>},
    {"path_remove_directory", "iii", "i", always<kBadFile>},
    {"path_rename", "iiiiii", "i", always<kBadFile>},
    {"path_symlink", "iiiii", "i", always<kBadFile>},
    {"path_unlink_file", "iii", "i", always<kBadFile>},
    {"sock_accept", "iii", "i", always<kBadFile>},
    {"sock_recv", "iiiiii", "i", always<kBadFile>},
    {"sock_send", "iiiii", "i", always<kBadFile>},
    {"sock_shutdown", "ii", "i", always<kBadFile>},
};

}  // namespace

std::span<const HostFunction> wasi_functions() { return kFunctions; }

}  // namespace tercet::guest
