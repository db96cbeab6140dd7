// What the log and the status say of work and results that are dropped with a program's memory.
#include "common/exchange/call_key.h"
#include "common/model/data_fill.h"
#include "guest/work/unbooked_results.h"
#include "unit/guest/replica/notifier.h"

namespace tercet::replica {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;

class DroppedWorkTest : public ::testing::Test {
 protected:
  static GuestSpec settings(bool restarts = true) {
    GuestSpec spec = Notifier::spec();
    spec.format = Format::kSixth;
    spec.calls.value.overlap = false;
    spec.restart_on_crash = restarts;
    return spec;
  }
  static Output charge(Notifier& shop) {
    shop.send({"/charge", "http://bank/secret-path"});
    shop.run_for(1ms);
    return shop.new_calls().at(0);
  }
  static void crash(Notifier& shop) {
    shop.ask({"/set", "faulty 1000"});
    shop.run_for(1500ms);
  }
  static std::string line_of(const Output& call, uint16_t status) {
    return fmt::format("POST to http://bank with Idempotency-Key {}: status {}",
                       quoted_call_key(decode<Call>(call.payload.view()).value().key), status);
  }
  static DroppedWork dropped(Notifier& shop) {
    const std::vector<Output> fills = shop.outputs_of(OutputKind::kFill);
    return decode<GuestFill>(fills.at(fills.size() - 1).payload).value().dropped;
  }
};

TEST_F(DroppedWorkTest, NamesAResultThatComesAfterTheCrashButNoWebhooks) {
  Notifier shop(settings());
  shop.ask({"/send", "http://merchant/"});
  shop.run_for(1ms);
  const Output webhook = shop.new_calls().at(0);
  const Output call = charge(shop);
  crash(shop);
  EXPECT_EQ(dropped(shop), (DroppedWork{.crashes = 1}));
  shop.answer(webhook, 200);
  shop.answer(call, 201);
  EXPECT_THAT(shop.log(), HasSubstr("its call has gone. " + line_of(call, 201)));
  EXPECT_THAT(shop.log(), Not(HasSubstr("merchant")));
  EXPECT_THAT(shop.log(), Not(HasSubstr("secret-path")));
  EXPECT_EQ(dropped(shop), (DroppedWork{.crashes = 1, .results = 1}));
}

TEST_F(DroppedWorkTest, NamesOnlyTheResultsThatWereGivenSinceTheLastRest) {
  Notifier shop(settings());
  const Output before_rest = charge(shop);
  shop.answer(before_rest, 200);
  charge(shop);  // While this is open, the program does not rest.
  const Output since_rest = charge(shop);
  shop.answer(since_rest, 200);
  crash(shop);
  EXPECT_THAT(shop.log(), HasSubstr(line_of(since_rest, 200)));
  EXPECT_THAT(shop.log(), Not(HasSubstr(line_of(before_rest, 200))));
  EXPECT_EQ(dropped(shop), (DroppedWork{.crashes = 1, .results = 1}));
}

TEST_F(DroppedWorkTest, CountsTheResultsThatAreTooManyToName) {
  Notifier shop(settings());
  charge(shop);
  for (size_t i = 0; i < UnbookedResults::kMostNamed + 2; ++i) shop.answer(charge(shop), 200);
  crash(shop);
  EXPECT_THAT(shop.log(), HasSubstr("  2 earlier calls, which are not listed"));
  EXPECT_EQ(dropped(shop).results, UnbookedResults::kMostNamed + 2);
}

TEST_F(DroppedWorkTest, OfAHeldGuestIsNamedAtItsCrashAndCountedOnce) {
  Notifier shop(settings(/*restarts=*/false));
  charge(shop);
  const Output call = charge(shop);
  shop.answer(call, 200);
  crash(shop);
  EXPECT_THAT(shop.log(), HasSubstr(line_of(call, 200)));
  ASSERT_EQ(shop.upgrade(settings(), /*force=*/true), "");
  EXPECT_EQ(dropped(shop), (DroppedWork{.crashes = 1, .results = 1}));
}

TEST_F(DroppedWorkTest, IsNotClaimedOfAForcedUpgradeAtRest) {
  Notifier shop(settings());
  shop.answer(charge(shop), 200);
  ASSERT_EQ(shop.upgrade(settings(), /*force=*/true), "");
  EXPECT_THAT(shop.log(), Not(HasSubstr("dropped")));
  EXPECT_THAT(shop.log(), Not(HasSubstr("booked")));
}

}  // namespace
}  // namespace tercet::replica
