// Neither an upgrade nor a voluntary restart cuts off work, and no endless job holds them up.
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
  Jobber shop(Jobber::spec());
  shop.ask({"/chain", "100000"});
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

TEST(LedgerInMemory, IsNotDiscardedForAStoreThatHasOnlyWebhooksAndTimers) {
  GuestSpec spec = Jobber::spec();
  spec.restart_on_crash = false;
  Jobber shop(spec);
  shop.set_terms({});
  shop.ask({"/hook"});
  shop.ask({"/timer", "1000"});
  EXPECT_THAT(shop.upgrade(spec), HasSubstr("--discard-memory"));
  shop.ask({"/put"});
  EXPECT_EQ(shop.upgrade(spec), "");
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

TEST(FullMemory, IsNotInferredFromRequestsThatNoHeapCouldHold) {
  Jobber shop(Jobber::spec());
  EXPECT_EQ(shop.ask({"/keep", "8"}).status, 200);
  for (int count = 0; count < 20; ++count) EXPECT_EQ(shop.ask({"/keep", "100"}).status, 500);
  EXPECT_THAT(shop.log(), Not(HasSubstr("starts again")));
}

}  // namespace
}  // namespace tercet::replica
