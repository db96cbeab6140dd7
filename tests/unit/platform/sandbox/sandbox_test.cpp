#include <fcntl.h>
#include <gtest/gtest.h>
#include <netdb.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <csignal>
#include <functional>
#include <thread>

#include "common/base/files.h"
#include "common/base/sanitizer.h"
#include "platform/sandbox/file_access.h"
#include "platform/sandbox/system_calls.h"
#include "support/temporary_folder.h"

namespace tercet::sandbox {
namespace {

namespace fs = std::filesystem;

using Attempt = std::function<bool()>;

// In a child, since neither kind of restriction can be lifted.
bool succeeds(const Attempt& attempt) {
  const pid_t child = fork();
  if (child == 0) _exit(attempt() ? 0 : 1);
  int status = 0;
  waitpid(child, &status, 0);
  EXPECT_TRUE(WIFEXITED(status));
  return status == 0;
}

class SandboxTest : public testing::Test {
 protected:
  void SetUp() override {
    if (kIsSanitized) GTEST_SKIP() << "sanitized processes are not confined";
  }

  // The attempt must work in a free process, or its failure would show nothing.
  static bool is_allowed(const std::function<void()>& confine, const Attempt& attempt) {
    EXPECT_TRUE(succeeds(attempt));
    return succeeds([&] {
      confine();
      return attempt();
    });
  }
};

class SystemCalls : public SandboxTest {
 protected:
  static bool is_allowed(Needs needs, const Attempt& attempt) {
    return SandboxTest::is_allowed([&] { TERCET_CHECK(restrict_system_calls(needs).has_value()); },
                                   attempt);
  }
};

bool start_a_process() {
  const pid_t child = fork();
  if (child == 0) _exit(0);
  return child > 0;
}

bool make_code() {
  void* page = mmap(nullptr, 4096, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  return mprotect(page, 4096, PROT_EXEC) == 0;
}

TEST_F(SystemCalls, AServerKeepsThreadsAndTheNetwork) {
  EXPECT_TRUE(is_allowed(Needs::kServing, [] {
    addrinfo* found = nullptr;
    int error = 0;
    std::thread([&] { error = getaddrinfo("localhost", "80", nullptr, &found); }).join();
    return error == 0 && socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0) >= 0 &&
           raise(SIGCONT) == 0;
  }));
}

TEST_F(SystemCalls, AServerCannotReachTheRestOfTheMachine) {
  const test::TemporaryFolder folder;
  for (const Needs needs : {Needs::kServing, Needs::kServingWithChildren}) {
    EXPECT_FALSE(is_allowed(needs, [] { return kill(getppid(), 0) == 0; }));
    EXPECT_FALSE(is_allowed(needs, [] { return socket(AF_UNIX, SOCK_STREAM, 0) >= 0; }));
    EXPECT_FALSE(is_allowed(needs, [] { return fcntl(STDERR_FILENO, F_SETOWN, getppid()) == 0; }));
    EXPECT_FALSE(is_allowed(needs, [] { return unshare(CLONE_FS) == 0; }));
    EXPECT_FALSE(is_allowed(needs, [&] { return chmod(folder.path().c_str(), 0700) == 0; }));
    EXPECT_FALSE(is_allowed(needs, make_code));
  }
}

TEST_F(SystemCalls, ChildrenMustBeAskedFor) {
  EXPECT_FALSE(is_allowed(Needs::kServing, start_a_process));
  EXPECT_TRUE(is_allowed(Needs::kServingWithChildren, start_a_process));
}

TEST_F(SystemCalls, AProcessThatOnlyComputesOpensNothing) {
  EXPECT_TRUE(is_allowed(Needs::kComputing, [] { return Bytes(64 << 20, 'x').back() == 'x'; }));
  EXPECT_FALSE(
      is_allowed(Needs::kComputing, [] { return read_file("/proc/self/stat").has_value(); }));
  EXPECT_FALSE(is_allowed(Needs::kComputing, [] { return socket(AF_INET, SOCK_STREAM, 0) >= 0; }));
}

class Files : public SandboxTest {
 protected:
  void SetUp() override {
    SandboxTest::SetUp();
    if (!succeeds([] { return restrict_files({}).value(); })) GTEST_SKIP() << "no Landlock";
    for (const fs::path& folder : {own_, shown_, other_}) {
      ASSERT_TRUE(make_private_folder(folder));
      ASSERT_TRUE(write_private_file(folder / "file", "text"));
    }
  }

  bool is_allowed(const Attempt& attempt) const {
    return SandboxTest::is_allowed(
        [&] { restrict_files({.readable = {shown_}, .writable = {own_}}).value(); }, attempt);
  }
  bool can_read(const fs::path& file) const {
    return is_allowed([&] { return read_file(file).has_value(); });
  }
  bool can_write(const fs::path& file) const {
    return is_allowed([&] { return write_private_file(file, "more").has_value(); });
  }

  const test::TemporaryFolder folder_;
  const fs::path own_ = folder_.path() / "own";
  const fs::path shown_ = folder_.path() / "shown";
  const fs::path other_ = folder_.path() / "other";
};

TEST_F(Files, OnlyNamedFoldersAreOpen) {
  EXPECT_TRUE(can_write(own_ / "file"));
  EXPECT_TRUE(can_read(shown_ / "file"));
  EXPECT_FALSE(can_write(shown_ / "file"));
  EXPECT_FALSE(can_read(other_ / "file"));
  EXPECT_FALSE(can_write(other_ / "new"));
}

TEST_F(Files, OtherProcessesKeepTheirSecrets) {
  EXPECT_TRUE(can_read("/proc/self/statm"));
  EXPECT_FALSE(can_read(fmt::format("/proc/{}/environ", getpid())));
}

TEST_F(Files, AProcessMayBeRestrictedAgainAndAgain) {
  EXPECT_TRUE(succeeds([] {
    for (int time = 0; time < 20; ++time) restrict_files({}).value();
    return true;
  }));
}

}  // namespace
}  // namespace tercet::sandbox
