// When a fork's review may end.
#include <random>

#include "stage.h"

namespace tercet::gateway {
namespace {

// After a request it makes two calls, and rests for 4 s before each.
class ReviewOfAPayroll : public Stage, public testing::WithParamInterface<unsigned> {
 protected:
  ReviewOfAPayroll() {
    spec.name = "../tests/cluster/guests/payroll";
    spec.env = {"BANK=http://bank.test/"};
    spec.allowed_calls = {"http://bank.test"};
  }

  // As `tercet calls --release` judges it.
  bool may_release() const {
    const ReviewStatus status = gateway->review_of(spec.id);
    return status.calls.empty() && !status.has_open_work && !status.may_be_amid_a_job;
  }
  void begin_review() {
    spec.archive.value.hold = Hold::kReview;
    start_gateway();
  }

  std::mt19937 random{GetParam()};
};

TEST_P(ReviewOfAPayroll, MayEndIfItHasNoJob) {
  world.scheduler.run_for(random() % 1000 * 1ms);
  begin_review();
  EXPECT_TRUE(world.scheduler.run_until([&] { return may_release(); }, 2s));
}

TEST_P(ReviewOfAPayroll, MayEndOnlyAfterItsLastCallHoweverTheNodesStall) {
  call();
  begin_review();
  int answered = 0;
  const auto review = [&] {
    for (const auto& [number, held] : gateway->review_of(spec.id).calls)
      answered += gateway->decide_call(spec.id, number, {Response{200}});
    return may_release();
  };
  for (int stalls = 0; stalls < 200 && !world.scheduler.run_until(review, 100ms); ++stalls) {
    const size_t node = random() % (kSeats + 1);
    (node == kSeats ? gateway_process : machines[node].process)
        ->loop.pause_for(20ms + random() % 280 * 1ms);
  }
  EXPECT_TRUE(world.scheduler.run_until(review, 20s));
  EXPECT_EQ(answered, 2);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ReviewOfAPayroll, testing::Range(0u, 16u));

}  // namespace
}  // namespace tercet::gateway
