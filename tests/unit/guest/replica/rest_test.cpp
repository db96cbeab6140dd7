// Memory goes only at rest, and a commit that may be a booking waits for room: see
// guest/lifecycle/unrest.h.
#include "common/base/codec.h"
#include "common/model/data_fill.h"
#include "unit/guest/replica/juggler.h"

namespace tercet::replica::rest {
namespace {

using testing::HasSubstr;
using Env = std::vector<std::string>;

GuestSpec spec_with(Env env = {}, uint32_t data_mib = 2) {
  GuestSpec spec = usual_spec(std::move(env));
  spec.format = Format{known_formats().newest};
  spec.memory_mib = 16;
  spec.data_mib = data_mib;
  spec.restart_on_crash = true;
  return spec;
}

GuestSpec forked(GuestSpec spec) {
  spec = continued(std::move(spec));
  spec.archive.value.restored_as = RestoredAs::kFork;
  return spec;
}

class Shop : public Driver {
 public:
  Shop(const std::string& guest, const GuestSpec& spec, ByteView origin = {})
      : Driver(guest, spec, origin) {
    set_terms({});
  }

  size_t calls() const { return outputs_of(OutputKind::kCall).size(); }
  // The bank takes 100 ms.
  void answer_for(Duration span, ByteView body = "") {
    for (const VirtualTime end = now() + span; now() < end;) {
      run_for(100ms);
      for (const auto all = outputs_of(OutputKind::kCall); answered_ < all.size(); ++answered_)
        deliver(CallResult{all[answered_].id, {200, "", body}});
    }
    run_for(1ms);
  }
  GuestWait wait() const {
    return decode<GuestFill>(outputs_of(OutputKind::kFill).back().payload).value().wait;
  }
  void raise_quota(uint32_t data_mib) {
    GuestSpec next = replica().spec();
    next.data_mib = data_mib;
    set_terms({.keeps_running = true});
    EXPECT_EQ(upgrade(next), "");
    set_terms({});
  }
  void fill_memory() {
    while (ask({"/keep", "1"}).status == 200) continue;
    for (int count = 0; count < 10; ++count) ask({"/keep", "1"});
  }
  Duration time_of_upgrade_since(VirtualTime began) const {
    return outputs_of(OutputKind::kUpgrade).back().at - began;
  }

 private:
  size_t answered_ = 0;
};

Shop jobber(Env env = {}) {
  Shop shop("jobber", spec_with(std::move(env)));
  shop.ask({"/put"});
  return shop;
}

TEST(UpgradeAtRest, AwaitsAChainOfAnyLengthInAnyKindOfProgram) {
  for (const char* kind : {"BARE=1", "RUNTIME=1", "SAVES=1", "GREETS=1"}) {
    Shop shop = jobber({kind});
    shop.answer_for(200ms);
    shop.ask({"/chain", "30"});
    shop.order_upgrade(spec_with(), shop.now());
    shop.answer_for(4s);
    EXPECT_THAT(shop.log(), testing::EndsWith("booked\n[tercet: upgrade 1 has taken over.]\n"));
    EXPECT_GE(shop.calls(), 30) << kind;
  }
}

TEST(UpgradeAtRest, NeverRunsTwoProgramsThoughOverlapIsSet) {
  GuestSpec spec = spec_with();
  spec.calls.value.overlap = true;
  spec.restart_on_crash = false;
  Shop shop("jobber", spec);
  shop.ask({"/put"});
  shop.ask({"/chain", "1"});
  EXPECT_THAT(shop.upgrade(spec), HasSubstr("awaits the result of a call"));
  shop.answer_for(100ms);
  EXPECT_EQ(shop.upgrade(spec), "");
  EXPECT_THAT(shop.log(), HasSubstr("booked"));
}

TEST(UpgradeAtRest, IsRefusedBesideATickerUntilItsTenantGivesTheWord) {
  Shop shop = jobber({"LOOKS=1"});
  EXPECT_THAT(shop.upgrade(spec_with()), AllOf(HasSubstr("ticker"), HasSubstr("--discard-memory")));
  shop.set_terms({.discards_memory = true});
  EXPECT_EQ(shop.upgrade(spec_with()), "");
}

TEST(UpgradeAtRest, IsNotHeldUpByTheTickerOfAProgramThatAsksToStop) {
  for (const char* kind : {"RUNTIME=1", "SAVES=1"}) {
    Shop shop = jobber({"LOOKS=1", kind});
    const VirtualTime began = shop.now();
    EXPECT_EQ(shop.upgrade(spec_with()), "");
    EXPECT_LT(shop.time_of_upgrade_since(began), 100ms);
  }
}

TEST(UpgradeAtRest, AwaitsANearTimeoutAndHoldsNoRequestForADistantOne) {
  Shop shop = jobber();
  shop.ask({"/nap", "4"});
  EXPECT_EQ(shop.upgrade(spec_with()), "");
  EXPECT_THAT(shop.log(), HasSubstr("booked"));
  shop.ask({"/nap", "6"});
  const VirtualTime began = shop.now();
  EXPECT_THAT(shop.upgrade(spec_with()), HasSubstr("has yet to end"));
  EXPECT_LT(shop.time_of_upgrade_since(began), 1ms);
}

TEST(UpgradeAtRest, AwaitsWhatARuntimeReports) {
  Shop shop = jobber({"RUNTIME=1"});
  shop.ask({"/task", "1"});
  shop.restore();
  EXPECT_THAT(shop.upgrade(spec_with()), HasSubstr("has yet to end"));
  shop.ask({"/task", "0"});
  EXPECT_EQ(shop.upgrade(spec_with()), "");
}

TEST(UpgradeAtRest, DropsNoChargeOfARuntimeEvenWithDiscardMemory) {
  for (const char* kind : {"RUNTIME=1", "SAVES=1"}) {
    Shop shop = jobber({kind});
    shop.ask({"/chain", "1"});
    shop.set_terms({.discards_memory = true});
    EXPECT_THAT(shop.upgrade(spec_with()), HasSubstr("--force")) << kind;
    shop.answer_for(100ms);
    EXPECT_THAT(shop.log(), HasSubstr("booked")) << kind;
  }
}

TEST(UpgradeAtRest, DoesNotAwaitTheCallsOfAProgramThatHasCrashed) {
  Shop shop = jobber();
  shop.ask({"/chain", "1"});
  EXPECT_EQ(shop.upgrade(spec_with(), /*force=*/true), "");
  EXPECT_EQ(shop.upgrade(spec_with()), "");
}

TEST(UpgradeAtRest, GivesTheOldProgramStoredTimersOnlyWhileARequestIsOpen) {
  for (const bool has_request : {false, true}) {
    Shop shop = jobber();
    shop.ask({"/timer", "2"});
    has_request ? shop.send({"/hold"}) : shop.send({"/chain", "1"});
    shop.run_for(1ms);
    shop.order_upgrade(spec_with(), shop.now());
    shop.run_for(4s);
    EXPECT_EQ(shop.log(), has_request ? "fired\n" : "");
  }
}

TEST(RestartAtRest, GivesUpNoWorkHoweverLongMemoryStaysFull) {
  Shop shop = jobber();
  shop.ask({"/nap", "3600"});
  shop.fill_memory();
  shop.run_for(10min);
  EXPECT_EQ(shop.ask({"/keep", "1"}).status, 500);
  shop.run_for(6s);
  EXPECT_EQ(shop.wait(), GuestWait::kRestToFreeMemory);
  EXPECT_THAT(shop.log(), AllOf(HasSubstr("--memory-mib"), Not(HasSubstr("starts again"))));
  shop.restore();
  shop.run_for(1h);
  EXPECT_THAT(shop.log(), HasSubstr("booked\n[tercet: the guest's memory stays full"));
  EXPECT_EQ(shop.wait(), GuestWait::kNothing);
  EXPECT_EQ(shop.ask({"/keep", "1"}).status, 200);
}

TEST(RestartAtRest, DoesNotRelyOnAStopHookThatItWouldNotRun) {
  Shop shop = jobber({"SAVES=1"});
  shop.ask({"/nap", "60"});
  shop.fill_memory();
  shop.run_for(2min);
  EXPECT_THAT(shop.log(), HasSubstr("booked\n[tercet: the guest's memory stays full"));
}

TEST(RestartAfterRestore, ComesAfterTheBackupsWorkAndBeforeAnyNewRequest) {
  Shop original = jobber();
  original.ask({"/nap", "2"});
  Shop copy("jobber", forked(spec_with()), original.back_up());
  const InputId request = copy.send({"/put"});
  copy.run_for(1s);
  EXPECT_FALSE(copy.reply_to(request));
  copy.restore();
  copy.run_for(2s);
  EXPECT_THAT(copy.log(),
              testing::StartsWith("booked\n[tercet: the guest was restored. It starts"));
  EXPECT_EQ(copy.reply_to(request).value().status, 200);
  EXPECT_EQ(copy.wait(), GuestWait::kNothing);
}

TEST(RestartAfterRestore, IsReportedAsDueByAGuestThatDoesNotRestOrThatSaves) {
  for (const char* kind : {"LOOKS=1", "SAVES=1"}) {
    Shop copy("jobber", forked(spec_with({kind})), jobber({kind}).back_up());
    EXPECT_EQ(copy.ask({"/put"}).status, 200);
    EXPECT_EQ(copy.wait(), GuestWait::kRestAfterRestore);
    EXPECT_THAT(copy.log(), AllOf(HasSubstr("upgrade it"), Not(HasSubstr("starts again"))));
    copy.set_terms({.discards_memory = true});
    EXPECT_EQ(copy.upgrade(spec_with()), "");
    EXPECT_EQ(copy.wait(), GuestWait::kNothing);
  }
}

TEST(RestartAfterRestore, SparesAMoveAndAGuestThatHoldsOnACrash) {
  GuestSpec moved = forked(spec_with()), holds = moved;
  moved.archive.value.restored_as = RestoredAs::kMove;
  holds.restart_on_crash = false;
  for (const GuestSpec& spec : {moved, holds}) {
    Shop copy("jobber", spec, jobber().back_up());
    copy.ask({"/put"});
    EXPECT_EQ(copy.log(), "");
  }
}

// Forty charges are open, and their receipts of 60 kB will take more than the whole quota.
class OutgrownStore : public testing::TestWithParam<Env> {
 protected:
  OutgrownStore() {
    shop.ask({"/note"});
    shop.send({"/pay"});
    shop.answer_for(200ms);
    for (InputId& payment : payments) payment = shop.send({"/pay"});
    shop.answer_for(1s, Bytes(60'000, 'r'));
    EXPECT_EQ(shop.wait(), GuestWait::kRoom);
  }
  void expect_all_booked_with_more_room() {
    shop.raise_quota(16);
    shop.answer_for(1s);
    for (const InputId payment : payments) EXPECT_EQ(shop.reply_to(payment).value().status, 200);
    EXPECT_EQ(shop.wait(), GuestWait::kNothing);
  }

  Shop shop{"bookkeeper", spec_with(GetParam())};
  std::array<InputId, 40> payments{};
};
INSTANTIATE_TEST_SUITE_P(Handlers, OutgrownStore,
                         testing::Values(Env{}, Env{"SLEEP=1"}, Env{"LOOKS_UP=1"},
                                         Env{"LOOKS_UP=1", "BESIDE=1"}));

TEST_P(OutgrownStore, SaysWhatToDoAndWaitsWithoutWaking) {
  EXPECT_THAT(shop.log(), AllOf(HasSubstr("waits for room"), HasSubstr("--data-mib")));
  EXPECT_FALSE(shop.replica().next_activity());
  shop.restore();
  expect_all_booked_with_more_room();
}

TEST_P(OutgrownStore, WaitsAgainIfTheQuotaIsStillTooSmall) {
  shop.raise_quota(2);
  shop.run_for(1s);
  EXPECT_EQ(shop.wait(), GuestWait::kRoom);
  expect_all_booked_with_more_room();
}

TEST_P(OutgrownStore, RefusesANewProgramAndOutlivesAForcedOneThatFails) {
  shop.set_terms({.discards_memory = true});
  EXPECT_THAT(shop.upgrade(spec_with()), HasSubstr("Raise --data-mib first"));
  GuestSpec broken = spec_with({"BROKEN=1"});
  broken.module = "juggler";
  EXPECT_THAT(shop.upgrade(broken, /*force=*/true), HasSubstr("as it started"));
  expect_all_booked_with_more_room();
}

TEST_P(OutgrownStore, GoesOnInARestoreWithALargerQuota) {
  Shop copy("bookkeeper", continued(spec_with(GetParam(), 8)), shop.back_up());
  copy.answer_for(1s);
  const auto fill = decode<GuestFill>(copy.outputs_of(OutputKind::kFill).back().payload).value();
  EXPECT_GE(fill.data.used_percent, 100 * payments.size() * 60'000 / (8 << 20));
  EXPECT_NE(fill.wait, GuestWait::kRoom);
}

TEST(Owing, EndsAtRestSoThatAFullStoreFailsCommitsAndCanBePurged) {
  Shop shop("bookkeeper", spec_with());
  shop.send({"/pay"});
  shop.answer_for(200ms);
  while (shop.ask({"/note"}).status == 200) continue;
  EXPECT_EQ(shop.ask({"/purge"}).status, 200);
  EXPECT_EQ(shop.ask({"/note"}).status, 200);
}

// The reserve foresees neither these receipts nor the GETs that fetch them.
TEST(Owing, LastsThroughTheGetsThatFetchABurstOfReceipts) {
  Shop shop("bookkeeper", spec_with({"LOOKS_UP=1"}, 4));
  shop.ask({"/note"});
  shop.send({"/pay"});
  shop.answer_for(200ms);
  std::array<InputId, 80> payments{};
  for (InputId& payment : payments) payment = shop.send({"/pay"});
  shop.answer_for(100ms, "approved");
  shop.answer_for(1s, Bytes(60'000, 'r'));
  EXPECT_EQ(shop.wait(), GuestWait::kRoom);
  shop.raise_quota(8);
  shop.run_for(1s);
  for (const InputId payment : payments) EXPECT_EQ(shop.reply_to(payment).value().status, 200);
}

TEST(Owing, DoesNotBeginWithAGet) {
  Shop shop("bookkeeper", spec_with());
  while (shop.ask({"/note"}).status == 200) continue;
  const InputId look = shop.send({.target = "/pay", .method = "GET"});
  shop.answer_for(200ms, "bulky");
  EXPECT_EQ(shop.reply_to(look).value().status, 507);
}

// It has had a result, and a second charge is open.
InputId begin_owing(Shop& shop) {
  shop.ask({"/note"});
  shop.send({"/pay"});
  const InputId payment = shop.send({"/pay"});
  shop.deliver(CallResult{1, {200}});
  shop.run_for(10ms);
  return payment;
}

TEST(Owing, GivesAStoredTimerNeitherTheReserveNorAWait) {
  Shop shop("bookkeeper", spec_with());
  const InputId payment = begin_owing(shop);
  shop.send({"/report"});
  shop.run_for(500ms);
  shop.deliver(CallResult{2, {200, "", "bulky"}});
  shop.run_for(100ms);
  EXPECT_EQ(shop.reply_to(payment).value().status, 200);
}

TEST(Owing, StopsAJobThatWritesUntilItIsRefused) {
  Shop shop("bookkeeper", spec_with());
  const InputId payment = begin_owing(shop);
  shop.send({"/pile"});
  shop.run_for(500ms);
  shop.deliver(CallResult{2, {200}});
  shop.run_for(500ms);
  EXPECT_FALSE(shop.reply_to(payment));
  EXPECT_EQ(shop.wait(), GuestWait::kRoom);
  EXPECT_EQ(shop.upgrade(spec_with({}, 4), /*force=*/true), "");
  EXPECT_EQ(shop.ask({"/note"}).status, 200);
}

TEST(Owing, OutlivesTheUndoingOfACrash) {
  Shop shop = jobber();
  shop.ask({"/nap", "3600"});
  shop.ask({"/charge"});
  shop.answer_for(200ms);
  EXPECT_EQ(shop.ask({"/keep", "100"}).status, 500);
  shop.send({"/fill"});
  shop.run_for(1s);
  EXPECT_EQ(shop.wait(), GuestWait::kRoom);
}

GuestSpec of_format5(GuestSpec spec) {
  spec.format = Format::kFifth;
  return spec;
}

TEST(RestAfterFormat5, BooksTheResultsThatWaited) {
  Shop shop("bookkeeper", of_format5(spec_with()));
  shop.ask({"/note"});
  shop.send({"/pay"});
  shop.answer_for(200ms);
  std::array<InputId, 40> payments{};
  for (InputId& payment : payments) payment = shop.send({"/pay"});
  shop.answer_for(1s, Bytes(60'000, 'r'));
  ASSERT_THAT(shop.log(), HasSubstr("results wait for room"));
  shop.replica().raise_format(Format::kSixth);
  shop.send({"/note"});
  shop.run_for(1s);
  EXPECT_EQ(shop.wait(), GuestWait::kRoom);
  shop.raise_quota(8);
  shop.run_for(1s);
  for (const InputId payment : payments) EXPECT_EQ(shop.reply_to(payment).value().status, 200);
}

TEST(RestAfterFormat5, KeepsWhatARuntimeHadReportedAndLetsAnOverlapEnd) {
  GuestSpec spec = of_format5(spec_with({"RUNTIME=1"}));
  spec.calls.value.overlap = true;
  Shop shop("jobber", spec);
  shop.ask({"/put"});
  shop.ask({"/chain", "2"});
  EXPECT_EQ(shop.upgrade(spec), "");
  shop.ask({"/task", "1"});
  shop.replica().raise_format(Format::kSixth);
  shop.restore();
  shop.answer_for(1s);
  EXPECT_THAT(shop.log(), HasSubstr("booked"));
  EXPECT_THAT(shop.upgrade(spec_with()), HasSubstr("ticker or task"));
}

TEST(RestAfterFormat5, RestartsAGuestFromAnOlderBackupButNoneThatHasServed) {
  const GuestSpec spec = of_format5(spec_with());
  Shop original("jobber", spec);
  original.ask({"/put"});
  for (const bool has_served : {false, true}) {
    Shop copy("jobber", forked(spec), original.back_up());
    if (has_served) copy.ask({"/put"});
    copy.replica().raise_format(Format::kSixth);
    copy.ask({"/put"});
    EXPECT_EQ(copy.log().find("starts again") == std::string::npos, has_served);
  }
}

}  // namespace
}  // namespace tercet::replica::rest
