#include "common/base/codec.h"
#include "common/model/data_fill.h"
#include "driver.h"

namespace tercet::replica {
namespace {

GuestSpec spec_with_small_store(Format format) {
  GuestSpec spec = usual_spec();
  spec.format = format;
  spec.data_mib = 2;
  return spec;
}

class FullStore : public testing::Test {
 protected:
  explicit FullStore(Format format = test::tested_format())
      : guest_("bookkeeper", spec_with_small_store(format)) {}

  DataFill data_fill() {
    const auto fills = guest_.outputs_of(OutputKind::kFill);
    return fills.empty() ? DataFill{} : decode<GuestFill>(fills.back().payload)->data;
  }

  void fill_up_to_the_reserve() {
    while (!data_fill().store_is_full) {
      ASSERT_EQ(guest_.ask({"/note"}).status, 200);
    }
  }

  // Answers each call in turn, with time for a timer in between. Returns how many there were.
  size_t answer_calls(size_t receipt_size) {
    const Bytes receipt(receipt_size, 'r');
    const size_t before = answered_;
    guest_.run_for(100ms);
    for (; answered_ < guest_.outputs_of(OutputKind::kCall).size(); guest_.run_for(5ms)) {
      if (answered_ % 50 == 2) guest_.restore();
      guest_.deliver(CallResult{++answered_, {200, "", receipt}});
    }
    return answered_ - before;
  }

  void pay_once(size_t receipt_size) {
    guest_.send({"/pay"});
    ASSERT_EQ(answer_calls(receipt_size), 1);
  }

  void expect_all_booked() {
    EXPECT_THAT(guest_.log(), testing::Not(testing::HasSubstr("unbooked")));
  }

  void pay_beside_a_timer(ByteView timer) {
    pay_once(3000);
    for (int count = 0; count < 100; ++count) guest_.send({"/pay"});
    ASSERT_EQ(guest_.ask({Bytes(timer)}).status, 200);
    guest_.run_for(1s);
    EXPECT_GT(data_fill().used_percent, 25);
    EXPECT_EQ(answer_calls(3000), 100);
    expect_all_booked();
    guest_.run_for(1s);
    EXPECT_GE(data_fill().used_percent, 99);
  }

  uint64_t answered_ = 0;
  Driver guest_;
};

// From format 6 on, a job that writes until it is refused waits instead: see rest_test.cpp.
class FullStoreBeforeRest : public FullStore {
 protected:
  FullStoreBeforeRest() : FullStore(Format::kFourth) {}
};

TEST_F(FullStore, BooksEveryChargeThatLeftThoughNewWorkWouldUseUpTheRoom) {
  pay_once(0);
  std::vector<InputId> payments(200);
  for (InputId& payment : payments) payment = guest_.send({"/pay"});
  InputId last_note = 0;
  for (int count = 0; count < 4000; ++count) last_note = guest_.send({"/note"});
  guest_.run_for(1s);
  EXPECT_FALSE(guest_.reply_to(last_note));

  guest_.restore();
  for (const Output& call : guest_.outputs_of(OutputKind::kCall)) {
    guest_.deliver(CallResult{call.id, {200}});
  }
  guest_.run_for(1s);
  for (const InputId payment : payments) EXPECT_EQ(guest_.reply_to(payment).value().status, 200);
  EXPECT_TRUE(guest_.reply_to(last_note));
}

TEST_F(FullStore, BooksEveryChargeThoughNewWorkComesBeforeItsFirstResult) {
  std::vector<InputId> payments(200);
  for (InputId& payment : payments) payment = guest_.send({"/pay"});
  InputId last_note = 0;
  for (int count = 0; count < 4000; ++count) last_note = guest_.send({"/note"});
  guest_.run_for(1s);
  EXPECT_FALSE(guest_.reply_to(last_note));

  guest_.restore();
  EXPECT_EQ(answer_calls(0), payments.size());
  guest_.run_for(1s);
  for (const InputId payment : payments) EXPECT_EQ(guest_.reply_to(payment).value().status, 200);
  EXPECT_TRUE(guest_.reply_to(last_note));
}

TEST_F(FullStoreBeforeRest, BooksEveryChargeThoughATimerStoresAllThatItCan) {
  pay_beside_a_timer("/hoard");
}

TEST_F(FullStore, BooksEveryChargeThoughATimerFillsAFile) { pay_beside_a_timer("/spool"); }

TEST_F(FullStoreBeforeRest, KeepsRoomForTheCallsThatAnUpgradeLeftOpen) {
  pay_once(3000);
  guest_.ask({"/batch"});
  GuestSpec next = spec_with_small_store(Format::kFourth);
  next.env = {"HOARD=1"};
  ASSERT_EQ(guest_.upgrade(next), "");
  EXPECT_GT(answer_calls(3000), 100);
  expect_all_booked();
}

TEST_F(FullStore, BooksLargeReceiptsFromItsFirstPaymentsOn) {
  std::vector<InputId> payments(200);
  for (InputId& payment : payments) payment = guest_.send({"/pay"});
  EXPECT_GT(answer_calls(60'000), 20);
  expect_all_booked();
  for (const InputId payment : payments) {
    EXPECT_THAT(guest_.reply_to(payment).value().status, testing::AnyOf(200, 503));
  }
}

TEST_F(FullStore, RefusesTheCallsOfABatchWhoseReceiptsWouldNotFit) {
  pay_once(10'000);
  guest_.send({"/batch"});
  EXPECT_GT(answer_calls(10'000), 50);
  expect_all_booked();
}

TEST_F(FullStore, RefusesNoPaymentOfABurstWhoseRecordsFit) {
  for (int count = 0; count < 1000; ++count) guest_.send({"/pay"});
  EXPECT_EQ(answer_calls(0), 1000);
  expect_all_booked();
}

TEST_F(FullStore, ChargesNobodyUntilKeysAreDeleted) {
  fill_up_to_the_reserve();
  EXPECT_EQ(data_fill(), (DataFill{75, true}));
  EXPECT_EQ(guest_.ask({"/pay"}).status, 503);
  EXPECT_THAT(guest_.outputs_of(OutputKind::kCall), testing::IsEmpty());
  EXPECT_THAT(guest_.log(), testing::HasSubstr("--data-mib"));

  guest_.send({.target = "/pay", .method = "GET"});
  EXPECT_EQ(guest_.ask({"/purge"}).status, 200);
  EXPECT_FALSE(data_fill().store_is_full);
  guest_.send({"/pay"});
  guest_.run_for(1ms);
  EXPECT_EQ(guest_.outputs_of(OutputKind::kCall).size(), 2);
}

TEST_F(FullStore, ChargesAgainWithALargerQuota) {
  fill_up_to_the_reserve();
  GuestSpec larger = spec_with_small_store(test::tested_format());
  larger.data_mib = 4;
  ASSERT_EQ(guest_.upgrade(larger), "");
  guest_.send({"/pay"});
  guest_.run_for(10ms);
  EXPECT_EQ(guest_.outputs_of(OutputKind::kCall).size(), 1);
}

TEST_F(FullStore, IsReportedOnlyWhenItChangesAndAgainToANewGateway) {
  fill_up_to_the_reserve();
  const auto fills = guest_.outputs_of(OutputKind::kFill);
  for (size_t at = 1; at < fills.size(); ++at)
    EXPECT_NE(fills[at - 1].payload.view(), fills[at].payload.view());
  guest_.restore();
  EXPECT_THAT(guest_.replica().open_outputs(), testing::Contains(fills.back()));
}

TEST_F(FullStore, HasNoReserveInTheThirdFormat) {
  Driver old("bookkeeper", spec_with_small_store(Format::kThird));
  while (old.ask({"/note"}).status == 200) continue;
  old.send({"/pay"});
  old.run_for(1ms);
  EXPECT_EQ(old.outputs_of(OutputKind::kCall).size(), 1);
}

}  // namespace
}  // namespace tercet::replica
