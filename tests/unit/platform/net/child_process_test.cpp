#include "platform/os/child_process.h"

#include <fcntl.h>
#include <gmock/gmock.h>

#include <csignal>

#include "platform/os/descriptor.h"

namespace tercet::net {
namespace {

using testing::HasSubstr;
using testing::Not;

Result<ChildExit> shell(const std::string& script, ByteView input = {}, Duration timeout = 60s) {
  return run_child("/bin/sh", {"sh", "-c", script}, {input}, timeout);
}

TEST(ChildProcess, GetsItsInputAndTellsHowItEnded) {
  const ChildExit child = shell("wc -c; echo oh >&2; kill -TERM $$", Bytes(5'000'000, 'x')).value();
  EXPECT_EQ(child.output, "5000000\n");
  EXPECT_EQ(child.errors, "oh\n");
  EXPECT_EQ(child.signal, SIGTERM);
}

TEST(ChildProcess, InheritsNoDescriptorAndNoSecret) {
  const Descriptor left_open(open("/dev/zero", O_RDONLY));
  setenv("TERCET_TEST_SECRET", "1", 1);
  const Bytes seen = shell("ls -l /proc/self/fd; env").value().output;
  EXPECT_THAT(seen, HasSubstr("0 -> /memfd"));
  EXPECT_THAT(seen, Not(HasSubstr("/dev/zero")));
  EXPECT_THAT(seen, Not(HasSubstr("SECRET")));
}

TEST(ChildProcess, IsKilledIfItLastsTooLongOrWritesTooMuch) {
  EXPECT_THAT(shell("exec sleep 1000", {}, 10ms).error().message, HasSubstr("did not end"));
  EXPECT_THAT(shell("exec yes").error().message, HasSubstr("too much"));
}

TEST(ChildProcess, ThatCannotStartIsAnError) {
  EXPECT_THAT(run_child("/nowhere", {"x"}, {}, 60s).error().message, HasSubstr("cannot start"));
}

}  // namespace
}  // namespace tercet::net
