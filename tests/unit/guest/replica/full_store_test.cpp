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
  DataFill data_fill() {
    const auto fills = guest_.outputs_of(OutputKind::kFill);
    return fills.empty() ? DataFill{} : decode<GuestFill>(fills.back().payload)->data;
  }

  void fill_up_to_the_reserve() {
    while (!data_fill().store_is_full) {
      ASSERT_EQ(guest_.ask({"/note"}).status, 200);
    }
  }

  Driver guest_{"bookkeeper", spec_with_small_store(Format::kFourth)};
};

TEST_F(FullStore, BooksEveryChargeThatLeftThoughNewWorkWouldUseUpTheRoom) {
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
  GuestSpec larger = spec_with_small_store(Format::kFourth);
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
