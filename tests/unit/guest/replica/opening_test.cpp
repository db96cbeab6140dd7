// Whatever state a guest can reach opens again: from a snapshot, a backup and the archive.
#include "unit/guest/replica/juggler.h"

namespace tercet::replica {
namespace {

// In whole extents, 20,000 small files take 1,250 MiB.
class RaisedQuota : public testing::Test {
 protected:
  static GuestSpec with_quota(uint32_t data_mib, Format format) {
    GuestSpec spec = juggler_spec(format);
    spec.data_mib = data_mib;
    return spec;
  }
  // Returns how many of the files could then grow.
  int64_t raise_and_fill(Format format) {
    EXPECT_EQ(books.ask({"/files/100", "20000"}).number(), 20'000);
    books.set_terms({.keeps_running = true});
    EXPECT_EQ(books.upgrade(with_quota(1100, format)), "");
    const InputId growth = books.send({"/files/60000", "20000"});
    books.run_for(1min);
    return books.reply_to(growth).value().number();
  }

  Driver books{"juggler", with_quota(1024, Format::kFourth)};
};

TEST_F(RaisedQuota, StillBoundsFilesThatOverfillItInWholeExtents) {
  EXPECT_EQ(raise_and_fill(Format::kFifth), (1100 * 256 - 20'000) / 14);
  books.restore();
  Driver copy("juggler", continued(books.replica().spec()), books.back_up());
  EXPECT_EQ(copy.ask({"/filled/0", "1000"}).number(), 1000);
}

TEST_F(RaisedQuota, ThatFormat4HasLetFilesOutgrowStillOpens) {
  ASSERT_EQ(raise_and_fill(Format::kFourth), 20'000);
  books.restore();
  EXPECT_EQ(books.ask({"/wipe/2", "10"}).status, 500);
  EXPECT_EQ(books.upgrade(with_quota(1100, Format::kFifth)), "");
  EXPECT_THAT(books.upgrade(with_quota(1099, Format::kFifth), /*force=*/true),
              testing::HasSubstr("raise --data-mib"));
  Driver copy("juggler", continued_from_archive(books.replica().spec()), books.back_up());
  EXPECT_EQ(copy.ask({"/filled/0", "1000"}).number(), 1000);
}

TEST(Opening, FilesThatLieFarApartUnderALoweredQuota) {
  GuestSpec spec = juggler_spec(Format::kFourth);
  Driver books("juggler", spec);
  books.ask({"/files/100", "5000"});
  books.ask({"/thin/20", "5000"});
  spec.data_mib = 1;
  ASSERT_EQ(books.upgrade(spec), "");
  Driver copy("juggler", continued(spec), books.back_up());
  EXPECT_EQ(copy.ask({"/filled/0", "5000"}).number(), 250);
}

TEST(Opening, MoreOpenCallsThanALoweredLimit) {
  GuestSpec spec = juggler_spec(Format::kFourth);
  Driver shop("juggler", spec);
  for (int count = 0; count < 600; ++count) shop.send({"/charge/0"});
  shop.run_for(1s);
  spec.calls.value.open_calls = 256;
  shop.set_terms({.keeps_running = true});
  ASSERT_EQ(shop.upgrade(spec), "");
  Driver copy("juggler", continued(spec), shop.back_up());
  for (uint64_t call = 1; call <= 600; ++call) copy.deliver(CallResult{call, {200, "", ""}});
  copy.run_for(1s);
  EXPECT_EQ(copy.ask({"/count/0"}).number(), 600);
}

TEST(Opening, AQueueOfVeryManyBatches) {
  Driver original("puppet");
  for (int count = 0; count < 70'000; ++count) original.send({"/count"});
  Driver copy("puppet", usual_spec(), original.replica().export_state().value());
  EXPECT_EQ(copy.ask({"/count"}).number(), 70'001);
}

}  // namespace
}  // namespace tercet::replica
