// What becomes of the requests that find a guest held.
#include "common/base/codec.h"
#include "common/model/format3_checked_key.h"
#include "unit/guest/replica/driver.h"

namespace tercet::replica {
namespace {

GuestSpec third() {
  GuestSpec spec = usual_spec();
  spec.format = test::tested_format();
  spec.key_lifetime = 1h;
  return spec;
}

class Held : public testing::Test {
 protected:
  Held() {
    driver.ask({"/count", "", "answered"});
    driver.ask({"/trap", "after a call"});
  }

  // As a gateway does for a client that waits for the reply.
  uint16_t status_of(const Sent& request) {
    const InputId id = driver.send(request);
    driver.deliver(Dismissal{id});
    driver.run_for(10ms);
    return driver.reply_to(id).value().status;
  }
  void revive() {
    ASSERT_EQ(driver.upgrade(third(), /*force=*/true), "");
    driver.run_for(100ms);
  }

  Driver driver{"puppet", third()};
};

TEST_F(Held, RequestsAreKeptAndDeliveredOnceInTheirOrderWhenTheGuestIsRevived) {
  const InputId first = driver.send({"/count", "", "first"});
  const InputId repeat = driver.send({"/count", "", "first"});
  const InputId second = driver.send({"/count"});
  driver.run_for(1s);
  driver.restore();
  EXPECT_NE(driver.upgrade(usual_spec({"START=trap"}), /*force=*/true), "");
  EXPECT_FALSE(driver.reply_to(first));
  revive();
  EXPECT_EQ(driver.reply_to(first).value().number(), 1);
  EXPECT_TRUE(driver.reply_to(repeat).value().replayed);
  EXPECT_EQ(driver.reply_to(second).value().number(), 2);
  EXPECT_EQ(driver.ask({"/count"}).number(), 3);
  EXPECT_EQ(driver.replica().backlog(), 0);
}

TEST_F(Held, OnlyARequestThatWillNeverBeDeliveredGets503) {
  driver.send({"/count", "", "saved"});
  EXPECT_EQ(status_of({"/count", "", "fresh"}), 503);
  EXPECT_EQ(status_of({"/count"}), 503);
  driver.restore();
  EXPECT_EQ(status_of({"/count", "", "saved"}), 409);
  EXPECT_EQ(status_of({"/count", "", "answered"}), 200);
  revive();
  EXPECT_EQ(status_of({"/count", "", "saved"}), 200);
  EXPECT_EQ(driver.ask({"/count"}).number(), 2);
}

TEST_F(Held, ARepeatGetsNo503OnceTheRevivedGuestHasTakenItsFirstTry) {
  const Sent fatal{"/trap", "after a call", "fatal"};
  driver.send(fatal);
  const InputId repeat = driver.send(fatal);
  driver.run_for(1ms);
  revive();
  driver.deliver(Dismissal{repeat});
  driver.run_for(1ms);
  EXPECT_EQ(driver.reply_to(repeat).value().status, 502);
}

TEST_F(Held, AKeptRequestIsDeliveredHoweverOldItsKeyHasGrown) {
  const InputId kept = driver.send({"/count", "", uuid_at(driver.now())});
  driver.run_for(48h);
  revive();
  EXPECT_EQ(driver.reply_to(kept).value().status, 200);
}

TEST_F(Held, ARepeatOfAKeptRequestGets409HoweverOldItsKeyHasGrownAndAfterARestore) {
  const Sent saved{"/count", "", uuid_at(driver.now())};
  driver.send(saved);
  driver.run_for(2h);
  EXPECT_EQ(status_of(saved), 409);
  EXPECT_EQ(status_of({"/count", "another", saved.key}), 410);

  GuestSpec spec = third();
  spec.born += 3h;
  driver = Driver("puppet", spec, driver.back_up());
  EXPECT_EQ(status_of(saved), 409);
  EXPECT_EQ(status_of({"/count", "", uuid_at(VirtualTime(3h - 1s))}), 410);
  revive();
  EXPECT_EQ(driver.ask(saved).number(), 1);
  EXPECT_EQ(driver.ask({"/count"}).number(), 2);
}

TEST_F(Held, AKeptRequestIsDeliveredThoughALaterKeyIsForgottenFirst) {
  revive();
  const Sent saved{"/count", "", uuid_at(driver.now())};
  driver.ask({"/count", "", uuid_at(driver.now() + 1ms)});
  driver.ask({"/trap", "after a call"});
  // The replies to these clear the expired keys away.
  for (const char* key : {"one", "two", "three"}) driver.send({"/count", "", key});
  const InputId kept = driver.send(saved);
  driver.run_for(2h);
  revive();
  EXPECT_EQ(driver.reply_to(kept).value().status, 200);
}

TEST_F(Held, AKeptRepeatIsNotDeliveredThoughItsFirstTryHasBeenForgotten) {
  const Sent twice{"/count", "", "twice"};
  driver.send(twice);
  driver.send({"/trap", "after a call"});
  const InputId repeat = driver.send(twice);
  driver.run_for(1ms);
  revive();
  driver.run_for(2h);
  driver.restore();
  revive();
  EXPECT_EQ(driver.reply_to(repeat).value().status, 410);
}

// The guest takes a first try, and is held again with its repeat until the key is forgotten.
class HeldBetweenTwoTries : public Held {
 protected:
  void SetUp() override {
    for (const Sent& each : {twice, {"/trap", "after a call"}, twice, other}) driver.send(each);
    driver.run_for(1ms);
    revive();
    driver.run_for(2h);
  }

  const Sent twice{"/count", "", "twice"}, other{"/count", "", "other"};
};

TEST_F(HeldBetweenTwoTries, ARestoredGuestIsNotGivenTheRepeat) {
  EXPECT_EQ(status_of({"/count"}), 503);  // Its clock moves on.
  Driver copy("puppet", third(), driver.replica().export_state().value());
  revive();
  const uint64_t count = driver.ask({"/count"}).number();
  driver = std::move(copy);
  driver.run_for(1s);
  revive();
  EXPECT_TRUE(driver.ask(other).replayed);
  EXPECT_EQ(driver.ask({"/count"}).number(), count);
}

TEST_F(HeldBetweenTwoTries, AFurtherRepeatIsNotToldThatItWaits) {
  EXPECT_EQ(status_of(twice), 410);
  EXPECT_EQ(status_of(other), 409);
}

TEST_F(Held, KeptRequestsAreABacklogThatDoesNotAge) {
  driver.send({"/count", Bytes(1000, 'x')});
  driver.run_for(1s);
  EXPECT_GT(driver.replica().backlog(), 1000);
  EXPECT_EQ(driver.replica().oldest_waiting(), std::nullopt);
  EXPECT_EQ(driver.replica().next_activity(), std::nullopt);
}

TEST_F(Held, ABackupHasTheKeptRequests) {
  const Sent draw{"/random", "", "draw"};
  driver.send(draw);
  for (size_t count = 0; count < kMaxBatchInputs; ++count) driver.send({"/count"});
  driver.run_for(1s);
  driver.deliver(Dismissal{input_id(1, 0)});
  GuestSpec spec = third();
  spec.seed = "other";
  Driver copy("puppet", spec, driver.replica().export_state().value());
  copy.run_for(1s);
  ASSERT_EQ(copy.upgrade(third(), /*force=*/true), "");
  revive();
  EXPECT_EQ(copy.ask({"/count"}).number(), kMaxBatchInputs + 1);
  EXPECT_TRUE(copy.ask(draw).replayed);
  EXPECT_NE(copy.ask(draw).body, driver.ask(draw).body);
}

TEST_F(Held, ARequestIsDeliveredIfOneOfItsTriesWasToldThatItIsSaved) {
  const Sent hedged{"/count", "", "hedged"};
  const InputId tries[] = {driver.send(hedged), driver.send(hedged)};
  for (const InputId each : tries) {
    driver.deliver(Dismissal{each});
    driver.run_for(1ms);
    driver.restore();
    EXPECT_EQ(driver.reply_to(each).value().status, 409);
  }
  revive();
  EXPECT_EQ(driver.reply_to(tries[1]).value().status, 409);
  EXPECT_EQ(driver.ask({"/count"}).number(), 2);
}

TEST_F(Held, RequestsThatAreDismissedWithTheirBatchGet503AndAreInNoBackup) {
  driver.send({"/count", "", "saved"});
  const InputId earlier = driver.send({"/count", "", "earlier"});
  driver.run_for(1ms);
  constexpr Index kBatch = 1000;
  const Sent hedged{"/count", "", "hedged"};
  driver.replica().deliver(
      kBatch, driver.now(),
      SharedBytes(encode(hedged.input(), hedged.input(), Input(Dismissal{earlier}),
                         Input(Dismissal{Dismissal::kWholeBatch}))));
  Driver copy("puppet", third(), driver.replica().export_state().value());
  driver.run_for(1ms);
  for (const InputId id : {earlier, input_id(kBatch, 0), input_id(kBatch, 1)}) {
    EXPECT_EQ(driver.reply_to(id).value().status, 503);
  }
  copy.run_for(1ms);
  ASSERT_EQ(copy.upgrade(third(), /*force=*/true), "");
  EXPECT_EQ(copy.ask({"/count"}).number(), 2);
}

TEST_F(Held, AfterARestoreItsKeptRequestsDoNotWaitForEachOthersCalls) {
  for (int count = 0; count < 5; ++count) driver.send({"/call", "http://issuer.test/"});
  driver.run_for(1ms);
  Driver copy("puppet", third(), driver.replica().export_state().value());
  copy.run_for(1ms);
  ASSERT_EQ(copy.upgrade(third(), /*force=*/true), "");
  copy.run_for(100ms);
  EXPECT_EQ(copy.outputs_of(OutputKind::kCall).size(), 5);
}

TEST_F(Held, ARepeatGets409ThoughTheCheckOfItsTokenHasBeenTurnedOn) {
  driver.send({.target = "/count", .key = "saved", .headers = "Authorization: Bearer ours\r\n"});
  EXPECT_EQ(status_of({.target = "/count", .key = CheckedKey::join("saved", "ours")}), 409);
}

TEST_F(Held, ARestoredGuestThatHaltsWithAnInheritedCallOpenRefusesAtOnce) {
  Driver original("puppet", third());
  original.send({"/trap", "after a call"});
  Driver copy("puppet", third(), original.replica().export_state().value());
  copy.run_for(10ms);
  ASSERT_EQ(copy.replica().lifecycle(), Lifecycle::kHalted);
  const InputId id = copy.send({"/count"});
  copy.deliver(Dismissal{id});
  copy.run_for(10ms);
  EXPECT_EQ(copy.reply_to(id).value().status, 503);
}

}  // namespace
}  // namespace tercet::replica
