#include "platform/os/child_process.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <cstdlib>

#include "common/base/clock.h"
#include "platform/os/descriptor.h"

namespace tercet::net {
namespace {

constexpr size_t kErrorsKept = 1024;

// Unlike a pipe, it never makes either side wait for the other.
Result<Descriptor> file_in_memory(std::initializer_list<ByteView> parts) {
  Descriptor file(memfd_create("tercet", MFD_CLOEXEC));
  if (!file) return fail("cannot make a file in memory: {}", error_text());
  off_t size = 0;
  for (ByteView rest : parts) {
    while (!rest.empty()) {
      const ssize_t count = pwrite(file.get(), rest.data(), rest.size(), size);
      if (count < 0) return fail("cannot fill a file in memory: {}", error_text());
      rest.remove_prefix(count);
      size += count;
    }
  }
  return file;
}

Bytes start_of(const Descriptor& file) {
  Bytes start(kErrorsKept, 0);
  start.resize(std::max<ssize_t>(0, pread(file.get(), start.data(), start.size(), 0)));
  return start;
}

std::vector<char*> pointers_to(std::vector<std::string>& words) {
  std::vector<char*> pointers;
  for (std::string& word : words) pointers.push_back(word.data());
  pointers.push_back(nullptr);
  return pointers;
}

Result<pid_t> spawn(const char* program, std::vector<std::string> arguments, int input, int output,
                    int errors, const std::vector<int>& passed) {
  std::vector<std::string> environment;
  for (const char* name : {"LD_LIBRARY_PATH", "ASAN_OPTIONS", "TSAN_OPTIONS", "UBSAN_OPTIONS"}) {
    if (const char* value = std::getenv(name)) {
      environment.push_back(fmt::format("{}={}", name, value));
    }
  }

  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_adddup2(&files, input, STDIN_FILENO);
  posix_spawn_file_actions_adddup2(&files, output, STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&files, errors, STDERR_FILENO);
  // By way of higher numbers, since one may have the number that another is to get.
  const int end = kFirstPassedDescriptor + static_cast<int>(passed.size());
  std::vector<Descriptor> copies;
  for (const int descriptor : passed) {
    const int number = kFirstPassedDescriptor + static_cast<int>(copies.size());
    copies.emplace_back(::fcntl(descriptor, F_DUPFD_CLOEXEC, end));
    posix_spawn_file_actions_adddup2(&files, copies.back().get(), number);
  }
  posix_spawn_file_actions_addclosefrom_np(&files, end);

  // A signal that we ignore or block would otherwise not stop the child either.
  sigset_t none, all;
  sigemptyset(&none);
  sigfillset(&all);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setsigmask(&attributes, &none);
  posix_spawnattr_setsigdefault(&attributes, &all);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);

  pid_t pid = 0;
  const int error = posix_spawn(&pid, program, &files, &attributes, pointers_to(arguments).data(),
                                pointers_to(environment).data());
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&files);
  if (error != 0) return fail("cannot start a child process: {}", error_text(error));
  return pid;
}

Result<Bytes> read_to_end(const Descriptor& pipe, Duration timeout, size_t max_output) {
  const RealTime deadline = real_now() + timeout;
  Bytes output;
  while (output.size() <= max_output) {
    pollfd readable{.fd = pipe.get(), .events = POLLIN};
    const int ready = poll(&readable, 1, std::max<Duration>(deadline - real_now(), 0ns) / 1ms);
    if (ready == 0) return fail("the child process did not end within {} s", to_seconds(timeout));
    char piece[64 << 10];
    const ssize_t count = ready < 0 ? -1 : read(pipe.get(), piece, sizeof piece);
    if (count == 0) return output;
    if (count > 0) {
      output.append(piece, count);
    } else if (errno != EINTR) {
      return fail("cannot read from the child process: {}", error_text());
    }
  }
  return fail("the child process wrote too much");
}

}  // namespace

Result<ChildExit> run_child(const char* program, std::vector<std::string> arguments,
                            std::initializer_list<ByteView> input, Duration timeout,
                            size_t max_output, const std::vector<int>& passed) {
  const Result<Descriptor> input_file = file_in_memory(input);
  TERCET_TRY(input_file);
  const Result<Descriptor> error_file = file_in_memory({});
  TERCET_TRY(error_file);
  int ends[2];
  if (pipe2(ends, O_CLOEXEC) != 0) return fail("cannot make a pipe: {}", error_text());
  const Descriptor read_end(ends[0]);
  const Result<pid_t> pid = spawn(program, std::move(arguments), input_file->get(),
                                  Descriptor(ends[1]).get(), error_file->get(), passed);
  TERCET_TRY(pid);

  Result<Bytes> output = read_to_end(read_end, timeout, max_output);
  // One that is already on its way out keeps its status. One that only closed stdout must not stay.
  kill(*pid, SIGKILL);
  int status = 0;
  TEMP_FAILURE_RETRY(waitpid(*pid, &status, 0));
  TERCET_TRY(output);
  return ChildExit{WIFSIGNALED(status) ? WTERMSIG(status) : 0, std::move(*output),
                   start_of(*error_file)};
}

Result<ByteView> map_own_input() {
  const off_t size = lseek(STDIN_FILENO, 0, SEEK_END);
  const void* input =
      size < 0 ? MAP_FAILED : mmap(nullptr, size, PROT_READ, MAP_SHARED, STDIN_FILENO, 0);
  if (input == MAP_FAILED) return fail("cannot map the input: {}", error_text());
  return ByteView(static_cast<const char*>(input), size);
}

}  // namespace tercet::net
