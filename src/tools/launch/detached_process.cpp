#include "tools/launch/detached_process.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <spawn.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <thread>

#include "common/base/clock.h"
#include "common/base/files.h"

namespace tercet::launch {
namespace {

struct Statistics {
  char state = 0;
  uint64_t threads = 0;
  uint64_t started = 0;
};

// See proc(5). The second field is the program's name, which may hold anything.
std::optional<Statistics> read_statistics(int64_t pid) {
  const Bytes line = read_file(fmt::format("/proc/{}/stat", pid)).value_or("");
  const size_t name_end = line.rfind(") ");
  if (name_end == Bytes::npos) return std::nullopt;
  const std::vector<std::string> from_third = absl::StrSplit(line.substr(name_end + 2), ' ');
  const auto field = [&](size_t number) { return from_third.at(number - 3); };
  return Statistics{field(3).front(), std::stoull(field(20)), std::stoull(field(22))};
}

const std::string& this_boot() {
  static const std::string boot = read_file("/proc/sys/kernel/random/boot_id").value_or("");
  return boot;
}

}  // namespace

Result<DetachedProcess> DetachedProcess::spawn(const std::vector<std::string>& command,
                                               const std::filesystem::path& log) {
  std::vector<char*> arguments;
  for (const std::string& word : command) arguments.push_back(const_cast<char*>(word.c_str()));
  arguments.push_back(nullptr);

  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_addopen(&files, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&files, STDOUT_FILENO, log.c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, 0600);
  posix_spawn_file_actions_adddup2(&files, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);

  sigset_t none;
  sigemptyset(&none);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setsigmask(&attributes, &none);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK);

  pid_t pid = 0;
  const int error =
      posix_spawnp(&pid, arguments[0], &files, &attributes, arguments.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&files);
  if (error != 0) return fail("cannot start {}: {}", command.front(), std::strerror(error));
  return DetachedProcess{pid, read_statistics(pid).value_or(Statistics{}).started, this_boot()};
}

DetachedProcess::State DetachedProcess::state() const {
  const std::optional<Statistics> now = read_statistics(pid);
  if (!now || now->started != started || boot != this_boot()) return State::kGone;
  if ((now->state == 'Z' || now->state == 'X') && now->threads <= 1) return State::kGone;
  return now->state == 'T' ? State::kSuspended : State::kRunning;
}

void DetachedProcess::signal(int number) const {
  if (state() != State::kGone) ::kill(static_cast<pid_t>(pid), number);
}

Result<> stop_processes(std::vector<DetachedProcess> left, std::string_view role,
                        const std::function<void()>& meanwhile) {
  for (const int signal : {SIGTERM, SIGKILL}) {
    for (const DetachedProcess& process : left) {
      process.signal(signal);
      process.signal(SIGCONT);
    }
    // A gateway stays a minute for its open calls, and a little before and after.
    const Duration patience = role == "gateway" && signal == SIGTERM ? 80s : 10s;
    for (const RealTime deadline = real_now() + patience; !left.empty() && real_now() < deadline;) {
      std::this_thread::sleep_for(25ms);
      if (meanwhile) meanwhile();
      std::erase_if(left, [](const DetachedProcess& process) {
        return process.state() == DetachedProcess::State::kGone;
      });
    }
  }
  if (!left.empty()) return fail("process {} will not stop: is it yours?", left.front().pid);
  return {};
}

}  // namespace tercet::launch
