// When an operator may force a recovery under a live gateway. See GuestReport::is_stranded.
#include "stage.h"

namespace tercet::gateway {
namespace {

class TwoSeatsLost : public Stage {
 protected:
  TwoSeatsLost() { spec.format = assignment.format = Format::kThird; }

  void lose_two_disks() {
    for (size_t host = 0; host < 2; ++host) {
      kill_host(host);
      machines[host].disk.restore({});
    }
    world.scheduler.run_for(3s);
  }
  bool is_ever_stranded() {
    return comes_to([](const GuestReport& now) { return now.is_stranded.value; });
  }
};

TEST_F(TwoSeatsLost, DoNotStrandAGatewayWhoseLogTheThirdCanFollow) {
  call();
  pass_a_checkpoint();
  pass_a_checkpoint();
  kill_host(2);
  ASSERT_TRUE(is_answered(send("saved", Await::kSaved)));
  lose_two_disks();
  EXPECT_FALSE(is_ever_stranded());
  for (size_t host = 0; host < 3; ++host) start_host(host);
  EXPECT_FALSE(is_ever_stranded());
  EXPECT_TRUE(call("saved").replayed);
}

TEST_F(TwoSeatsLost, StrandAGatewayWhoseLogBeginsTooLateForTheThird) {
  call();
  kill_host(2);
  ASSERT_TRUE(is_answered(send("saved", Await::kSaved)));
  pass_a_checkpoint();
  pass_a_checkpoint();
  lose_two_disks();
  EXPECT_FALSE(is_ever_stranded()) << "no seat answers";
  start_host(2);
  EXPECT_TRUE(is_ever_stranded());
}

}  // namespace
}  // namespace tercet::gateway
