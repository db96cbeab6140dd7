// In format 5, neither an upgrade nor a voluntary restart cuts off work, and no endless job holds
// them up.
#include "guest/work/open_calls.h"
#include "unit/guest/replica/driver.h"

namespace tercet::replica {
namespace {

using testing::HasSubstr;

class Jobber : public Driver {
 public:
  static GuestSpec spec(std::vector<std::string> env = {}, bool overlaps = false) {
    GuestSpec spec = usual_spec(std::move(env));
    spec.format = Format::kFifth;
    spec.memory_mib = 16;
    spec.restart_on_crash = true;
    spec.calls.value.overlap = overlaps;
    return spec;
  }
  explicit Jobber(GuestSpec settings) : Driver("jobber", std::move(settings)) {}

  size_t calls() const { return outputs_of(OutputKind::kCall).size(); }
  // The bank takes 100 ms.
  void answer_for(Duration span, uint64_t but_for = 0) {
    for (const VirtualTime end = now() + span; now() < end;) {
      run_for(100ms);
      for (const auto all = outputs_of(OutputKind::kCall); answered_ < all.size(); ++answered_) {
        if (all[answered_].id != but_for) deliver(CallResult{all[answered_].id, {200}});
      }
    }
  }

 private:
  size_t answered_ = 0;
};

TEST(EndlessJob, StopsSoonInAnOverlapWhileASlowChainEnds) {
  Jobber shop(Jobber::spec({"RUNTIME=1"}, true));
  shop.ask({"/put"});
  shop.ask({"/chain", "3"});
  shop.ask({"/chain", "100000"});
  EXPECT_EQ(shop.upgrade(Jobber::spec({}, true)), "");
  shop.answer_for(10s, /*but_for=*/1);
  EXPECT_EQ(shop.calls(), 6);
  shop.restore();
  shop.deliver(CallResult{1, {200}});
  shop.answer_for(1s);
  EXPECT_THAT(shop.log(), AllOf(HasSubstr("booked"), HasSubstr("work unfinished")));
  EXPECT_TRUE(shop.replica().is_settled());
}

TEST(EndlessJob, KeepsItsCountOfLinksInAContinuation) {
  Jobber shop(Jobber::spec({}, true));
  shop.ask({"/chain", "100000"});
  EXPECT_EQ(shop.upgrade(Jobber::spec({}, true)), "");
  shop.answer_for(200ms);
  shop.run_for(1ms);
  Driver next = shop.successor(1h);
  for (uint64_t call = 3; call <= 5; ++call) {
    EXPECT_FALSE(next.replica().is_settled());
    next.deliver(CallResult{call, {200}});
    next.run_for(1s);
  }
  EXPECT_THAT(next.log(), HasSubstr("work unfinished"));
}

TEST(EndlessJob, HoldsUpNoUpgradeOfAProgramWhoseSuccessorGetsItsResults) {
  Jobber shop(Jobber::spec({"GREETS=100000"}));
  shop.ask({"/put"});
  shop.order_upgrade(Jobber::spec(), shop.now());
  shop.answer_for(1s);
  EXPECT_THAT(shop.log(), HasSubstr("has taken over"));
}

TEST(WorkAfterAReply, EndsItsChainBeforeAnyKindOfProgramIsReplaced) {
  for (const char* kind : {"BARE=1", "RUNTIME=1", "SAVES=1"}) {
    Jobber shop(Jobber::spec({kind}));
    shop.ask({"/chain", "4"});
    shop.order_upgrade(Jobber::spec(), shop.now());
    shop.answer_for(1s);
    EXPECT_THAT(shop.log(), HasSubstr("booked\n[tercet: upgrade 1 has taken over")) << kind;
  }
}

TEST(WorkAfterAReply, WithASlowCallHasAnUpgradeUndoneThoughThereIsNoStore) {
  for (const char* kind : {"RUNTIME=1", "SAVES=1"}) {
    Jobber shop(Jobber::spec({kind}));
    shop.ask({"/chain", "2"});
    shop.answer_for(1s, /*but_for=*/2);
    EXPECT_THAT(shop.upgrade(Jobber::spec()), HasSubstr("--time-limit")) << kind;
    shop.deliver(CallResult{2, {200}});
    EXPECT_EQ(shop.upgrade(Jobber::spec()), "");
    EXPECT_THAT(shop.log(), HasSubstr("booked")) << kind;
  }
}

TEST(WorkAfterAReply, HasItsFourLinksHoweverManyCallsItsRequestMade) {
  Jobber shop(Jobber::spec({"LOOKS=1"}));
  shop.send({"/ask", "8"});
  shop.run_for(10ms);
  shop.order_upgrade(Jobber::spec(), shop.now());
  shop.answer_for(2s);
  EXPECT_THAT(shop.log(), HasSubstr("booked\n[tercet: upgrade 1 has taken over"));
}

TEST(WorkAfterAReply, OfAProgramThatBeganWithNoJobMayMakeAnyNumberOfCalls) {
  Jobber shop(Jobber::spec());
  shop.ask({"/chain", "20"});
  shop.order_upgrade(Jobber::spec(), shop.now());
  shop.answer_for(3s);
  EXPECT_THAT(shop.log(), HasSubstr("booked\n[tercet: upgrade 1 has taken over"));
}

TEST(WorkAfterAReply, ThatSleepsIsAwaitedAndGivenUpOnlyOnTheTenantsWord) {
  Jobber shop(Jobber::spec());
  shop.set_terms({});
  shop.ask({"/nap", "8"});
  EXPECT_THAT(shop.upgrade(Jobber::spec()), HasSubstr("has yet to end"));
  shop.restore();
  EXPECT_EQ(shop.upgrade(Jobber::spec()), "");
  EXPECT_THAT(shop.log(), HasSubstr("booked"));
  shop.ask({"/nap", "1000"});
  shop.set_terms({.discards_memory = true});
  EXPECT_EQ(shop.upgrade(Jobber::spec()), "");
}

TEST(DrainingProgram, DoesNotTakeTheCallsOfAForcedSuccessorsStartWithIt) {
  Jobber shop(Jobber::spec({}, true));
  shop.ask({"/chain", "1"});
  EXPECT_EQ(shop.upgrade(Jobber::spec({}, true)), "");
  EXPECT_EQ(shop.upgrade(Jobber::spec({"GREETS=1"}, true), /*force=*/true), "");
  EXPECT_EQ(shop.calls(), 2);
}

TEST(DrainingProgram, KeepsASecretThatItsSuccessorLacksButNotOneThatIsRemovedLater) {
  GuestSpec spec = Jobber::spec({"TELLS=1"}, true);
  spec.secrets.value = {{GuestSecret::Kind::kForProgram, "a", "1"},
                        {GuestSecret::Kind::kForProgram, "b", "2"}};
  Jobber shop(spec);
  shop.ask({"/chain", "1"});
  shop.ask({"/chain", "1"});
  spec.secrets.value.pop_back();
  EXPECT_EQ(shop.upgrade(spec), "");
  shop.restore();
  shop.answer_for(1s, /*but_for=*/2);
  EXPECT_THAT(shop.log(), HasSubstr("has taken over.]\na=1 b=2\n"));
  spec.secrets.value.clear();
  shop.set_terms({.keeps_running = true});
  EXPECT_EQ(shop.upgrade(spec), "");
  shop.deliver(CallResult{2, {200}});
  shop.run_for(1s);
  EXPECT_THAT(shop.log(), HasSubstr("a=- b=2\n"));
}

TEST(DrainingProgram, MakesEveryCallThatFollowsATimeoutUnlessItBeganWithAJob) {
  for (const bool has_job : {false, true}) {
    Jobber shop(Jobber::spec({has_job ? "GREETS=1" : "BARE=1"}, true));
    shop.ask({"/chain", "1"});
    shop.ask({"/drip", "10"});
    EXPECT_EQ(shop.upgrade(Jobber::spec({}, true)), "");
    const size_t before = shop.calls();
    shop.answer_for(20s);
    EXPECT_EQ(shop.calls(), has_job ? before + 4 : 11);
  }
}

TEST(FinishingProgram, DoesNotOverlapASuccessorThatLacksItsOriginOrCertificate) {
  for (const bool has_origin : {false, true}) {
    GuestSpec spec = Jobber::spec({}, true);
    if (has_origin) spec.allowed_calls.emplace_back("http://other-bank");
    if (!has_origin)
      spec.secrets.value.push_back({GuestSecret::Kind::kClientCertificate, "https://bank", "key"});
    Jobber shop(spec);
    shop.ask({"/chain", "3"});
    shop.order_upgrade(Jobber::spec({}, true), shop.now());
    shop.answer_for(1s);
    EXPECT_THAT(shop.log(), HasSubstr("booked\n[tercet: upgrade 1 has taken over"));
  }
}

TEST(ExclusiveProgram, OverlapsOnlyOnceItHasLetGo) {
  Jobber shop(Jobber::spec({"RUNTIME=1"}, true));
  shop.ask({"/put"});
  shop.ask({"/lock"});
  shop.ask({"/chain", "1"});
  shop.ask({"/chain", "1"});
  shop.restore();
  EXPECT_THAT(shop.upgrade(Jobber::spec({}, true)), HasSubstr("cannot overlap"));
  shop.order_upgrade(Jobber::spec({}, true), shop.now());
  shop.answer_for(1s, /*but_for=*/2);
  EXPECT_THAT(shop.log(), HasSubstr("booked\n[tercet: upgrade 2 has taken over"));
}

GuestSpec with_small_store() {
  GuestSpec spec = Jobber::spec();
  spec.data_mib = 2;
  return spec;
}

TEST(LastRoom, LetsACallLeaveThatSaysItNeedsNone) {
  Jobber shop(with_small_store());
  shop.ask({"/fill"});
  shop.ask({"/charge"});
  EXPECT_EQ(shop.calls(), 0);
  shop.ask({"/send"});
  EXPECT_EQ(shop.calls(), 1);
}

TEST(LastRoom, HoldsBackTheResultsOfAnOldProgramToo) {
  constexpr uint64_t kCharges = 60;
  GuestSpec spec = with_small_store();
  spec.calls.value.overlap = true;
  Jobber shop(spec);
  shop.ask({"/charge"});
  shop.ask({"/chain", "99"});
  shop.answer_for(11s);
  for (int count = 0; count < 48; ++count) shop.ask({"/record"});
  for (uint64_t count = 0; count < kCharges; ++count) shop.ask({"/charge"});
  ASSERT_EQ(shop.calls(), 100 + kCharges);
  EXPECT_EQ(shop.upgrade(spec), "");
  shop.answer_for(1s);
  shop.restore();
  EXPECT_FALSE(shop.replica().is_settled());
  spec.data_mib = 8;
  shop.set_terms({.keeps_running = true});
  EXPECT_EQ(shop.upgrade(spec), "");
  shop.run_for(1s);
  EXPECT_TRUE(shop.replica().is_settled());
  EXPECT_THAT(shop.log(), Not(HasSubstr("no room")));
}

TEST(FinishingProgram, TakesNoTimerUntilItsUpgradeIsRefused) {
  Jobber shop(Jobber::spec({"RUNTIME=1", "LOOKS=1"}));
  shop.ask({"/timer", "2"});
  shop.ask({"/chain", "1"});
  EXPECT_NE(shop.upgrade(Jobber::spec()), "");
  EXPECT_THAT(shop.log(), testing::EndsWith("]\nfired\n"));
}

TEST(DrainingProgram, LeavesEveryTimerToTheNewOne) {
  Jobber shop(Jobber::spec({"LOOKS=1"}, true));
  shop.ask({"/timer", "2"});
  shop.ask({"/chain", "1"});
  EXPECT_EQ(shop.upgrade(Jobber::spec({"DEAF=1"}, true)), "");
  shop.run_for(5s);
  EXPECT_FALSE(shop.replica().is_settled());
  EXPECT_THAT(shop.log(), Not(HasSubstr("fired")));
}

TEST(DrainingProgram, TakesNoTimerOfTheNewOneThatIsDueWithItsOwn) {
  Jobber shop(Jobber::spec({}, true));
  shop.ask({"/nap", "60"});
  shop.send({"/await", "2 settle"});
  shop.run_for(10ms);
  shop.order_upgrade(Jobber::spec({"NAMES=1"}, true), shop.now());
  shop.run_for(100ms);
  ASSERT_THAT(shop.log(), HasSubstr("has taken over"));
  shop.send({"/timer", "2 refund"});
  shop.run_for(1s);
  EXPECT_FALSE(shop.replica().is_settled());
  shop.run_for(2s);
  EXPECT_THAT(shop.log(), HasSubstr("<2 refund> fired"));
}

TEST(UnansweredRequests, AreNotGivenUpWhileAStoredTimerWillSoonWakeTheProgram) {
  for (const bool is_soon : {true, false}) {
    Jobber shop(Jobber::spec());
    shop.ask({"/timer", is_soon ? "9" : "600000"});
    const InputId oldest = shop.send({"/hold"});
    for (size_t more = 0; more < OpenCalls::limits_of(Jobber::spec()).requests; ++more)
      shop.send({"/hold"});
    shop.run_for(8s);
    EXPECT_EQ(shop.reply_to(oldest).has_value(), !is_soon);
    shop.run_for(2s);
    EXPECT_EQ(shop.reply_to(oldest).value().status, 502);
  }
}

TEST(LedgerInMemory, IsNotDiscardedWhateverTheStoreHolds) {
  GuestSpec spec = Jobber::spec();
  spec.restart_on_crash = false;
  Jobber shop(spec);
  shop.set_terms({});
  shop.ask({"/hook"});
  shop.ask({"/timer", "1000"});
  EXPECT_THAT(shop.upgrade(spec), HasSubstr("--discard-memory"));
  shop.ask({"/put"});
  EXPECT_THAT(shop.upgrade(spec), HasSubstr("--discard-memory"));
  EXPECT_EQ(shop.upgrade(Jobber::spec()), "");
}

TEST(FullMemory, RestartsAProgramOnlyOnceItsChargesAreBooked) {
  Jobber shop(Jobber::spec());
  shop.ask({"/chain", "1"});
  while (shop.ask({"/keep", "1"}).status == 200) continue;
  for (int count = 0; count < 20; ++count) EXPECT_EQ(shop.ask({"/keep", "1"}).status, 500);
  shop.answer_for(1s);
  EXPECT_THAT(shop.log(), HasSubstr("booked"));
  shop.ask({"/keep", "1"});
  EXPECT_EQ(shop.ask({"/keep", "1"}).status, 200);
}

TEST(FullMemory, RestartsAProgramOnlyOnceItsUnmarkedWorkIsDone) {
  Jobber shop(Jobber::spec());
  shop.ask({"/nap", "20"});
  while (shop.ask({"/keep", "1"}).status == 200) continue;
  for (int count = 0; count < 20; ++count) EXPECT_EQ(shop.ask({"/keep", "1"}).status, 500);
  shop.restore();
  shop.run_for(21s);
  EXPECT_THAT(shop.log(), HasSubstr("booked\n[tercet: the guest's memory stays full"));
}

TEST(FullMemory, RestartsAProgramThatAlwaysHasACallOpen) {
  Jobber shop(Jobber::spec());
  while (shop.ask({"/keep", "1"}).status == 200) continue;
  for (int round = 0; round < 20; ++round) {
    shop.send({"/chain", "3"});
    shop.send({"/keep", "1"});
    shop.answer_for(100ms);
    shop.restore();
  }
  EXPECT_THAT(shop.log(), HasSubstr("starts again"));
  shop.answer_for(1s);
  EXPECT_EQ(shop.calls(), 60);
}

TEST(FullMemory, AwaitsUnmarkedWorkOnlyForTwoMinutesOfFailures) {
  Jobber shop(Jobber::spec());
  shop.ask({"/nap", "3600"});
  while (shop.ask({"/keep", "1"}).status == 200) continue;
  for (int count = 0; count < 20; ++count) EXPECT_EQ(shop.ask({"/keep", "1"}).status, 500);
  shop.run_for(121s);
  EXPECT_EQ(shop.ask({"/keep", "1"}).status, 500);
  EXPECT_EQ(shop.ask({"/keep", "1"}).status, 200);
}

TEST(FullMemory, AwaitsAGetBesideATicker) {
  Jobber shop(Jobber::spec({"LOOKS=1"}));
  shop.ask({"/get"});
  while (shop.ask({"/keep", "1"}).status == 200) continue;
  for (int count = 0; count < 7; ++count) shop.ask({"/keep", "1"});
  shop.run_for(2s);
  EXPECT_THAT(shop.log(), Not(HasSubstr("starts again")));
  shop.answer_for(1s);
  EXPECT_THAT(shop.log(), HasSubstr("starts again"));
}

TEST(FullMemory, IsNotInferredFromRequestsThatNoHeapCouldHold) {
  Jobber shop(Jobber::spec());
  EXPECT_EQ(shop.ask({"/keep", "8"}).status, 200);
  for (int count = 0; count < 20; ++count) EXPECT_EQ(shop.ask({"/keep", "100"}).status, 500);
  EXPECT_THAT(shop.log(), Not(HasSubstr("starts again")));
}

}  // namespace
}  // namespace tercet::replica
