// No input is seen before its time, and every deadline bounds the guest's run.
#include "common/base/codec.h"
#include "unit/guest/replica/juggler.h"

namespace tercet::replica {
namespace {

// Two calls hang, which makes requests wait for 3 s.
class Brake : public testing::Test {
 protected:
  static GuestSpec with_few_calls() {
    GuestSpec spec = juggler_spec();
    spec.calls.value.open_calls = 8;
    return spec;
  }
  Brake() {
    shop.send({"/charge/0"});
    shop.send({"/charge/0"});
    shop.run_for(1s);
  }
  InputId send_ahead(VirtualTime time) {
    constexpr Index kBatch = 100;
    shop.replica().deliver(kBatch, time, SharedBytes(encode(Sent{"/count/0"}.input())));
    return input_id(kBatch, 0);
  }

  Driver shop{"juggler", with_few_calls()};
};

TEST_F(Brake, LetsGoOfWhatWasSetAsideBeforeAnInputThatAHostHasEarly) {
  const InputId ann = shop.send({"/count/0"});
  const InputId bob = send_ahead(VirtualTime(5s));
  shop.run_for(10s);
  EXPECT_LT(shop.reply_to(ann).value().at, VirtualTime(4s));
  EXPECT_GE(shop.reply_to(bob).value().at, VirtualTime(5s));
}

TEST_F(Brake, ThatLetGoLongAgoTurnsNoClockBack) {
  shop.run_for(14s);
  EXPECT_GE(shop.ask({"/count/0"}).at, VirtualTime(15s));
}

class EndOfOverlap : public testing::Test {
 protected:
  static Driver overlapping() {
    GuestSpec spec = juggler_spec();
    spec.mips = 1;
    Driver shop("juggler", spec);
    shop.ask({"/timer/99999999"});
    shop.send({"/charge/0"});
    shop.run_for(1s);
    EXPECT_EQ(shop.upgrade(spec), "");
    return shop;
  }

  Driver steady = overlapping(), restless = overlapping();
};

TEST_F(EndOfOverlap, ComesAtOneMomentHoweverTheNewProgramsRunIsSliced) {
  for (Driver* shop : {&steady, &restless}) {
    shop->run_for(110s);
    shop->send({"/burn/20000000"});
  }
  steady.run_for(30s);
  for (int slice = 0; slice < 300; ++slice) restless.run_for(100ms);
  EXPECT_TRUE(steady.replica().is_settled());
  EXPECT_EQ(steady.snapshot(), restless.snapshot());
}

TEST_F(EndOfOverlap, ByTooLongANapHasOneDateOnAReplicaThatWasRestoredMeanwhile) {
  for (Driver* shop : {&steady, &restless}) {
    shop->deliver(CallResult{1, {200, "", "nap"}});
    shop->run_for(1s);
    if (shop == &restless) shop->restore();
    shop->run_for(10s);
    EXPECT_THAT(shop->log(), testing::HasSubstr("kept the new program waiting"));
  }
  EXPECT_EQ(steady.snapshot(), restless.snapshot());
}

}  // namespace
}  // namespace tercet::replica
