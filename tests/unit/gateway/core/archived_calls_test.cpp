#include "stage.h"

namespace tercet::gateway {
namespace {

class ArchivedCalls : public Stage {
 protected:
  ArchivedCalls() {
    spec.name = "checkout";
    spec.env = {"ISSUER_URL=http://issuer.test/"};
    assignment.format = Format::kFourth;
  }

  void charge() {
    gateway->submit(spec.id, {"", {"POST", "/charge", "", R"({"card":1,"amount":2})"}},
                    Await::kReply, [](const Answer&) {});
    world.scheduler.run_for(1s);
  }
};

TEST_F(ArchivedCalls, StillWaitUnderAnEtcdThatHasForgottenTheArchivers) {
  charge();
  ASSERT_EQ(calls_placed, 1);
  last_call.on_end({.status = 200});
  change([](Assignment& next) { next.archivers = {{"a1", "a1:1"}}; });
  pass_a_checkpoint();

  assignment.archivers.clear();
  start_gateway();
  ASSERT_TRUE(reaches(GuestState::kServing));
  charge();
  EXPECT_EQ(calls_placed, 1);
  EXPECT_GT(report().archive.value.lag, 500ms);
}

}  // namespace
}  // namespace tercet::gateway
