#include "archiver/main/replay_process.h"

#include <sys/prctl.h>
#include <unistd.h>

#include <fcntl.h>
#include <cstdio>
#include <filesystem>

#include "common/base/codec.h"
#include "common/base/sanitizer.h"
#include "common/spec/replica_memory.h"
#include "guest/replica/replica.h"
#include "platform/disk/folder_disk.h"
#include "platform/os/child_process.h"
#include "platform/os/descriptor.h"
#include "platform/os/process_limits.h"
#include "platform/sandbox/system_calls.h"

namespace tercet::archive {
namespace {

using net::Descriptor;

// The guest's own limits bound what it uses. This is address space, of which a replica reserves
// far more than it touches.
constexpr net::ProcessLimits kReplayLimits{
    .memory = size_t{256} << 30, .stack = net::kThreadStack, .cpu_time = 2h};

[[noreturn]] void end_child(std::FILE* stream, ByteView last_words) {
  const int descriptor = fileno(stream);
  for (ssize_t count = 0; count >= 0 && !last_words.empty();) {
    count = write(descriptor, last_words.data(), last_words.size());
    if (count > 0) last_words.remove_prefix(count);
  }
  _exit(stream == stdout ? 0 : 1);
}

// Only the engine of a log's own format gives its hashes again.
Result<std::string> find_program_for(ByteView input) {
  if (!needs_last_release(input)) return net::kThisProgram;
  std::error_code unknown;
  std::string frozen =
      std::filesystem::read_symlink(net::kThisProgram, unknown).replace_filename("tercet-0.3.0");
  if (::access(frozen.c_str(), X_OK) == 0) return frozen;
  return fail(
      "only release 0.3.0 replays its archived history, which starts before format 5, and the "
      "archiver cannot run {}: {}. Install Tercet's package there, or build that program with "
      "`make for-last-release`. Then restore again",
      frozen, net::error_text());
}

}  // namespace

Result<ReplayedGuest> replay_in_child(const std::string& data_dir, ByteView input, Disk& disk,
                                      const std::optional<ColdReplayFiles>& cold) {
  const Result<std::string> program = find_program_for(input);
  TERCET_TRY(program);
  Descriptor archived, scratch;
  std::vector<int> passed;
  if (cold) {
    TERCET_TRY(OpenColdFiles::open(disk, *cold));  // That creates them.
    archived = Descriptor(::open((data_dir + "/" + cold->archived).c_str(), O_RDONLY | O_CLOEXEC));
    scratch = Descriptor(::open((data_dir + "/" + cold->scratch).c_str(), O_RDWR | O_CLOEXEC));
    if (!archived || !scratch) return fail("cannot open its cold pages: {}", net::error_text());
    passed = {archived.get(), scratch.get()};
  }
  // An upgrade in the log may raise the guest's limits.
  const size_t largest = ReplicaMemory(replica::largest_spec()).largest_export();
  Result<net::ChildExit> child =
      net::run_child(program->c_str(), {"tercet", kReplayCommand}, {input},
                     2 * kReplayLimits.cpu_time, largest + (1 << 20), passed);
  TERCET_TRY(child);
  if (auto replayed = decode<ReplayedGuest>(SharedBytes(std::move(child->output))))
    return std::move(*replayed);
  if (!child->errors.empty()) return fail("{}", child->errors);
  return fail("the process that replayed it ended with signal {}", child->signal);
}

void run_replay_child() {
  prctl(PR_SET_NAME, "tercet-replay");
  const Result<ReplayedGuest> replayed = net::map_own_input().and_then([](ByteView input) {
    return net::confine_this_process(kReplayLimits)
        .and_then([] {
          return kIsSanitized ? Result<>{}
                              : sandbox::restrict_system_calls(sandbox::Needs::kComputing);
        })
        .and_then([&] {
          return replay(input, {net::adopt_file(Descriptor(net::kFirstPassedDescriptor),
                                                "the archived pages"),
                                net::adopt_file(Descriptor(net::kFirstPassedDescriptor + 1),
                                                "the replay's scratch file")});
        });
  });
  replayed ? end_child(stdout, encode(*replayed)) : end_child(stderr, replayed.error().message);
}

}  // namespace tercet::archive
