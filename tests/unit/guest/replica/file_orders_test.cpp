#include "common/base/codec.h"
#include "common/exchange/file_order.h"
#include "unit/guest/replica/driver.h"

namespace tercet::replica {
namespace {

class FileOrders : public testing::Test {
 protected:
  using enum FileOrder::Kind;

  static GuestSpec small_spec() {
    GuestSpec spec = usual_spec();
    spec.format = test::tested_format();
    spec.data_mib = 1;
    return spec;
  }
  static Received send(Driver& to, const FileOrder& order, ByteView key = {}) {
    const Bytes body = encode(order);
    const InputId id = to.deliver(ClientInput{
        .key = key, .request = {.body = body}, .caller = CallerIdentity{}, .is_file_order = true});
    to.run_for(50ms);
    return to.reply_to(id).value();
  }
  int status_of(const FileOrder& order, ByteView key = {}) {
    return send(guest, order, key).status;
  }
  int begin(uint64_t upload, uint64_t size) {
    return status_of({kBegin, "journal", upload, 0, size});
  }
  int64_t first_byte() { return guest.ask({"/byte/0"}).number(); }
  void SetUp() override { guest.ask({"/append/1"}); }

  Driver guest{"puppet", small_spec()};
};

TEST_F(FileOrders, AFileAppearsWholeThroughSnapshotsAndCrashes) {
  EXPECT_EQ(begin(1, 4), 200);
  EXPECT_EQ(status_of({.kind = kWrite, .upload = 1, .bytes = "xy"}), 200);
  EXPECT_EQ(status_of({kCommit, "journal", 1}), 400);
  EXPECT_EQ(guest.ask({"/trap", "after a mess"}).status, 500);
  guest.restore();
  EXPECT_EQ(status_of({.kind = kWrite, .upload = 1, .offset = 3, .bytes = "z"}), 400);
  EXPECT_EQ(status_of({.kind = kWrite, .upload = 1, .offset = 2, .bytes = "zzz"}), 400);
  EXPECT_EQ(status_of({.kind = kWrite, .upload = 1, .offset = 2, .bytes = "zz"}), 200);
  EXPECT_EQ(first_byte(), 'b');
  for (int tries = 0; tries < 2; ++tries) EXPECT_EQ(status_of({kCommit, "journal", 1}, "key"), 200);
  EXPECT_EQ(guest.ask({"/trap", "after a mess"}).status, 500);
  EXPECT_EQ(first_byte(), 'x');
  EXPECT_EQ(decode<FileAnswer>(send(guest, {.kind = kRead, .path = "journal", .size = 99}).body)
                .value()
                .bytes,
            "xyzz");
}

TEST_F(FileOrders, ACopyThatIsBrokenOffGivesItsRoomBack) {
  constexpr uint64_t kMost = 700 << 10;
  EXPECT_EQ(begin(1, UINT64_MAX), 507);
  EXPECT_EQ(begin(1, kMost), 200);
  EXPECT_EQ(begin(2, kMost), 507);
  Driver restored("puppet", small_spec(), guest.back_up());
  EXPECT_EQ(send(restored, {kBegin, "journal", 2, 0, kMost}).status, 200);
  guest.run_for(61s);
  EXPECT_EQ(begin(2, kMost), 200);
  EXPECT_EQ(status_of({kCommit, "journal", 1}), 409);
  EXPECT_EQ(guest.upgrade(small_spec()), "");
  EXPECT_EQ(status_of({kCommit, "journal", 2}), 409);
  EXPECT_EQ(begin(3, kMost), 200);
  EXPECT_EQ(first_byte(), 'b');
}

TEST_F(FileOrders, NeitherTheStoreNorAnythingOutsideCanBeChanged) {
  EXPECT_EQ(begin(1, 0), 200);
  for (const ByteView path : {"tercet.store", "./tercet.store", "../x"}) {
    EXPECT_EQ(status_of({kBegin, path, 2}), 403) << path;
    EXPECT_EQ(status_of({kCommit, path, 1}), 403) << path;
    EXPECT_EQ(status_of({kRemove, path}), 403) << path;
  }
  EXPECT_EQ(status_of({kCommit, ".", 1}), 409);
}

TEST_F(FileOrders, AHaltedGuestTakesThem) {
  guest.ask({"/exit/0"});
  EXPECT_EQ(status_of({kRemove, "journal"}), 200);
  EXPECT_EQ(status_of({kRead, "journal"}), 404);
}

}  // namespace
}  // namespace tercet::replica
