#include "driver.h"

namespace tercet::replica {
namespace {

constexpr int64_t kNoSpace = -51;

TEST(GuestFiles, AndTheirDescriptorsAreInSnapshots) {
  Driver steady("puppet"), restored("puppet");
  for (Driver* driver : {&steady, &restored}) {
    for (int64_t count = 1; count <= 20; ++count) {
      EXPECT_EQ(driver->ask({"/append/30000"}).number(), count * 30000);
      if (driver == &restored) driver->restore();
    }
    EXPECT_EQ(driver->ask({"/byte/30000"}).number(), 'c');
  }
  EXPECT_EQ(steady.snapshot(), restored.snapshot());
}

TEST(GuestFiles, RefuseAWholeWriteThatDoesNotFit) {
  GuestSpec spec = usual_spec();
  spec.data_mib = 1;
  Driver driver("puppet", spec);
  EXPECT_EQ(driver.ask({"/append/1000000"}).number(), 1'000'000);
  EXPECT_EQ(driver.ask({"/append/48577"}).number(), kNoSpace);
  EXPECT_EQ(driver.ask({"/append/48576"}).number(), 1 << 20);
}

TEST(GuestFiles, InCTheKeyOfAGetMayBeTheValueOfTheLast) {
  // Some of these are just what the buffer of the first value holds.
  for (const size_t size : {1, 255, 256, 257, 258, 259, 100'000}) {
    const Received reply = Driver("storekeeper").ask({fmt::format("/{}", size)});
    EXPECT_EQ(reply.status, 200) << size;
    EXPECT_TRUE(reply.body == Bytes(size, 'v')) << size;
  }
}

}  // namespace
}  // namespace tercet::replica
