// An old program that finishes its requests beside the new one.
#include "unit/guest/replica/juggler.h"
#include "unit/guest/replica/notifier.h"

namespace tercet::replica {
namespace {

// Only format 5 runs two programs at once.
GuestSpec overlapping(const std::string& version = "1") {
  GuestSpec spec = Notifier::spec(version);
  spec.format = Format::kFifth;
  return spec;
}

// Version 1 has a store, and a charge open.
class Overlap : public ::testing::Test {
 protected:
  Overlap() {
    shop.ask({"/set", "far 99999999"});
    first = begin_charge();
  }

  struct Charge {
    InputId request;
    Output call;
  };
  Charge begin_charge() {
    const InputId request = shop.send({"/charge", "http://bank/"});
    shop.run_for(1ms);
    return {request, shop.new_calls().at(0)};
  }
  std::string end_charge(const Charge& charge) {
    shop.answer(charge.call, 200);
    return shop.reply_to(charge.request).value().body;
  }

  Notifier shop{overlapping()};
  Charge first;
};

TEST_F(Overlap, NoRequestWaitsForTheOldProgramsPartner) {
  shop.order_upgrade(overlapping("2"), shop.now());
  shop.run_for(50ms);
  EXPECT_EQ(end_charge(begin_charge()), "1 2");
  shop.run_for(50s);
  EXPECT_FALSE(shop.replica().is_settled());
  EXPECT_EQ(end_charge(first), "2 1");
  EXPECT_TRUE(shop.replica().is_settled());
  EXPECT_EQ(end_charge(begin_charge()), "3 2");
}

TEST_F(Overlap, UnlessTheTenantAsksRequestsWaitAndAreNoBacklog) {
  GuestSpec alone = overlapping("2");
  alone.calls = {};
  shop.order_upgrade(alone, shop.now());
  const InputId later = shop.send({"/get", "charges"});
  shop.run_for(4s);
  EXPECT_FALSE(shop.replica().oldest_waiting());
  EXPECT_EQ(end_charge(first), "1 1");
  shop.run_for(1s);
  EXPECT_EQ(shop.reply_to(later).value().body, "1");
}

TEST_F(Overlap, ANewProgramThatCannotStartLeavesTheOldOneItsRequests) {
  GuestSpec broken = overlapping();
  broken.env.clear();
  EXPECT_NE(shop.upgrade(broken), "");
  shop.restore();
  EXPECT_EQ(end_charge(begin_charge()), "1 1");
  EXPECT_EQ(end_charge(first), "2 1");
}

TEST_F(Overlap, ASecondUpgradeWaitsForItAndKeepsNoRequestOut) {
  EXPECT_EQ(shop.upgrade(overlapping("2")), "");
  shop.order_upgrade(overlapping("3"), shop.now());
  shop.run_for(30s);
  const Charge second = begin_charge();
  EXPECT_EQ(end_charge(first), "1 1");
  shop.run_for(50ms);
  EXPECT_EQ(end_charge(begin_charge()), "2 3");
  EXPECT_EQ(end_charge(second), "3 2");
}

TEST_F(Overlap, UndoingTheNewProgramsCrashKeepsTheOldOnesCommits) {
  const Charge second = begin_charge();
  EXPECT_EQ(shop.upgrade(overlapping("2")), "");
  shop.ask({"/get", "charges"});
  EXPECT_EQ(end_charge(first), "1 1");
  EXPECT_EQ(shop.ask({"/doomed", "http://merchant/"}).status, 500);
  EXPECT_EQ(end_charge(second), "2 1");
}

TEST_F(Overlap, AnOutageDoesNotUseUpItsLimit) {
  EXPECT_EQ(shop.upgrade(overlapping("2")), "");
  shop.replica().skip_to(shop.now() + 1h);
  shop.run_for(1h + 100s);
  EXPECT_FALSE(shop.reply_to(first.request));
  const Charge second = begin_charge();
  shop.run_for(30s);
  EXPECT_EQ(shop.reply_to(first.request).value().status, 502);
  EXPECT_EQ(end_charge(second), "1 2");
}

TEST(OverlapInPieces, EndsInTheSameStateFromASnapshotOfAnyMoment) {
  const auto play = [](bool restores) {
    Notifier shop{overlapping()};
    const auto run = [&](int steps, Duration each) {
      for (; steps > 0; --steps) {
        shop.run_for(each);
        if (restores) shop.restore();
      }
    };
    shop.ask({"/set", "soon 12"});
    shop.send({"/charge", "http://bank/"});
    shop.run_for(1ms);
    const Output call = shop.new_calls().at(0);
    shop.order_upgrade(overlapping("2"), shop.now());
    run(30, 1ms);
    shop.deliver(CallResult{call.id, {200, "", ""}});
    run(50, 1us);
    EXPECT_EQ(shop.ask({"/get", "charges"}).body, "1");
    return shop.snapshot();
  };
  EXPECT_EQ(play(true), play(false));
}

class OldProgramWithTenCharges : public ::testing::Test {
 protected:
  OldProgramWithTenCharges() {
    for (InputId& charge : charges) charge = shop.send({"/charge/0"});
    shop.run_for(10ms);
    EXPECT_EQ(shop.upgrade(juggler_spec()), "");
  }
  void answer_all(ByteView body) {
    for (uint64_t call = 1; call <= charges.size(); ++call)
      shop.deliver(CallResult{call, {200, "", body}});
  }
  void expect_replies(int status) {
    shop.run_for(40s);
    for (const InputId charge : charges) EXPECT_EQ(shop.reply_to(charge).value().status, status);
  }

  Driver shop{"juggler", juggler_spec()};
  std::array<InputId, 10> charges{};
};

TEST_F(OldProgramWithTenCharges, BooksABurstOfSlowResultsAndLetsTheNewOneServeBetweenThem) {
  answer_all("doze");
  EXPECT_LT(shop.ask({"/count/0"}).number(), 5);
  expect_replies(200);
}

TEST_F(OldProgramWithTenCharges, OutlivesAPauseThatStretchesItsSleep) {
  shop.replica().hold({shop.now(), shop.now() + 20s});
  answer_all("doze");
  shop.send({"/charge/0"});
  expect_replies(200);
}

TEST_F(OldProgramWithTenCharges, OutlivesAForcedUpgradeThatIsUndone) {
  GuestSpec broken = juggler_spec();
  broken.env = {"BROKEN=1"};
  shop.order_upgrade(broken, shop.now(), /*force=*/true);
  for (; shop.replica().is_upgrading(); shop.restore()) shop.run_for(1ms);
  EXPECT_THAT(shop.log(), ::testing::HasSubstr("upgrade 2 is undone"));
  answer_all("");
  expect_replies(200);
}

TEST_F(OldProgramWithTenCharges, EndsWithAForcedUpgradeThatStands) {
  EXPECT_EQ(shop.upgrade(juggler_spec(), /*force=*/true), "");
  answer_all("");
  expect_replies(502);
  shop.restore();
  EXPECT_TRUE(shop.replica().is_settled());
  EXPECT_EQ(shop.ask({"/count/0"}).number(), 0);
}

}  // namespace
}  // namespace tercet::replica
