// A continuation from the archive goes on as its original would have.
#include "unit/guest/replica/juggler.h"

namespace tercet::replica {
namespace {

// An old program has two charges open.
class AmidOverlap : public testing::Test {
 protected:
  AmidOverlap() {
    shop.ask({"/timer/99999999"});
    shop.run_for(10min);
    shop.send(first);
    shop.send(second);
    shop.run_for(1ms);
    EXPECT_EQ(shop.upgrade(juggler_spec()), "");
  }

  Driver shop{"juggler", juggler_spec()};
  const Sent first{"/charge/0", "", "first"}, second{"/charge/0", "", "second"};
};

TEST_F(AmidOverlap, TheOldProgramBooksItsChargesAfterTwoContinuations) {
  Driver next = shop.successor(1h);
  next.deliver(CallResult{1, {200, "", ""}});
  EXPECT_EQ(next.ask(first).body, "1");
  Driver last = next.successor(1h);
  last.restore();
  last.deliver(CallResult{2, {200, "", ""}});
  EXPECT_EQ(last.ask(second).body, "2");
  EXPECT_EQ(last.upgrade(juggler_spec()), "");
}

TEST_F(AmidOverlap, TheOldProgramKeepsTheRestOfItsTimeThoughAnotherUpgradeWaits) {
  shop.order_upgrade(juggler_spec(), shop.now());
  shop.run_for(100s);
  shop.ask({"/count/0"});  // An export is of the moment of the guest's last step.
  Driver next = shop.successor(1h);
  next.run_for(19s);
  EXPECT_FALSE(next.replica().is_settled());
  next.run_for(2s);
  EXPECT_EQ(next.ask(first).status, 502);
}

TEST_F(AmidOverlap, NoFileMayHoldAnOldProgram) {
  ASSERT_TRUE(shop.replica().prepare_handover());
  const Bytes state = shop.replica().export_for_successor(VirtualTime::min(), ColdExport::kPages);
  EXPECT_THAT(
      check_fits(*program_named("juggler"), continued(juggler_spec()), state).error().message,
      testing::HasSubstr("no backup has"));
}

TEST(AmidABadRequest, ItsCrashIsUndoneAndItsDeletedFilesComeBack) {
  for (const Format format : {Format::kFourth, Format::kFifth}) {
    Driver books("juggler", juggler_spec(format));
    books.ask({"/files/5000", "10"});
    books.ask({"/burn/10000000"});
    books.ask({"/timer/99999999"});
    const Sent bad{"/wipe/100", "10", "bad"};
    books.send(bad);
    books.run_for(1ms);
    ASSERT_EQ(books.replica().crashes(), 0);
    Driver next = books.successor(1h);
    EXPECT_EQ(next.ask(bad).status, 500);
    EXPECT_EQ(next.ask({"/filled/0", "10"}).number(), 10);
  }
}

TEST(AmidABadRequest, ItsCrashIsUndoneHoweverLateItComes) {
  Driver shop("juggler", juggler_spec());
  const Sent bad{"/trap/100000000", "", "bad"};
  shop.send(bad);
  shop.run_for(5ms);
  Driver next = shop.successor();
  next.restore();
  EXPECT_EQ(next.ask(bad).status, 500);
  EXPECT_EQ(next.ask({"/count/0"}).number(), 0);
}

TEST(AmidABadRequest, AWaitFromBeforeItEndsOnTime) {
  GuestSpec spec = juggler_spec();
  spec.env = {"TIMEOUT_NS=60000000000"};
  Driver original("puppet", spec);
  original.run_for(10min + 1s);
  original.send({"/trap", "after a nap"});
  original.run_for(1ms);
  Driver next = original.successor(30s);
  next.run_for(28s);
  EXPECT_EQ(next.replica().crashes(), 1);
  EXPECT_THAT(next.log(), testing::Not(testing::HasSubstr("timed out")));
  next.run_for(2s);
  EXPECT_THAT(next.log(), testing::HasSubstr("timed out"));
}

}  // namespace
}  // namespace tercet::replica
