#include <set>

#include "common/base/format_rules.h"
#include "driver.h"

namespace tercet::replica {
namespace {

Bytes dice(Driver& driver, const std::string& verb, const std::string& path) {
  return driver.ask({.target = verb, .body = path}).body;
}

bool has_devices() { return format_rules::has_random_devices(usual_spec().format); }

TEST(RandomDevices, GiveNewBytesToEachReadAndEachSeedButAreNotInFormat5) {
  std::set<Bytes> drawn;
  for (const char* seed : {"5eed", "5eee"}) {
    GuestSpec spec = usual_spec();
    spec.seed = seed;
    Driver driver("dicer", spec);
    for (const char* path : {"/dev/urandom", "/dev/random", "/dev/urandom"}) {
      EXPECT_EQ(dice(driver, "/kind", path), has_devices() ? "device" : "stat");
      drawn.insert(dice(driver, "/", path));
    }
  }
  EXPECT_EQ(drawn.size(), has_devices() ? 6 : 1);
}

TEST(RandomDevices, StayOpenInASnapshot) {
  Driver steady("dicer"), restored("dicer");
  for (int turn = 0; turn < 3; ++turn) {
    const Bytes drawn = dice(steady, "/kept", "/dev/urandom");
    EXPECT_EQ(drawn.size() == 16, has_devices());
    EXPECT_EQ(dice(restored, "/kept", "/dev/urandom"), drawn);
    restored.restore();
  }
}

TEST(RandomDevices, AreNoFoldersAndCannotBeWritten) {
  Driver driver("dicer");
  EXPECT_EQ(dice(driver, "/write", "/dev/urandom"), "write");
  EXPECT_EQ(dice(driver, "/write", "/dev/urandom/file"), "write");
  EXPECT_EQ(dice(driver, "/", "/dev/urandom/file"), "stat");
  EXPECT_EQ(dice(driver, "/folder", "/dev/urandom/folder"), "mkdir");
}

TEST(RandomDevices, HideNoOtherFileOfAGuestWhoseDataIsTheRoot) {
  GuestSpec spec = usual_spec();
  spec.data_path = "/";
  Driver driver("dicer", spec);
  EXPECT_EQ(dice(driver, "/folder", "/dev"), "made");
  EXPECT_EQ(dice(driver, "/write", "/dev/notes"), "written");
  EXPECT_EQ(dice(driver, "/", "dev/notes"), "sixteen bytes...");
  EXPECT_EQ(dice(driver, "/kind", "/dev/urandom"), has_devices() ? "device" : "stat");
}

}  // namespace
}  // namespace tercet::replica
