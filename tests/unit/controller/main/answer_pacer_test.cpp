#include "controller/main/answer_pacer.h"

#include <gtest/gtest.h>

#include "sim/fakes/world.h"

namespace tercet::controller {
namespace {

class Answers : public testing::Test {
 protected:
  Duration answered_after(Duration taken) {
    const RealTime began = process.loop.now();
    const auto later = pacer.begin("shop", {"ann"});
    world.scheduler.run_for(taken);
    std::optional<RealTime> sent;
    later([&] { sent = process.loop.now(); });
    EXPECT_TRUE(world.scheduler.run_until([&] { return sent.has_value(); }, 10s));
    return std::chrono::floor<std::chrono::milliseconds>(sent.value() - began);
  }

  sim::World world;
  sim::Process process{world, "c1"};
  AnswerPacer pacer{process.loop};
};

TEST_F(Answers, ComeAtOneOfAFewTimes) {
  EXPECT_EQ(answered_after(0ms), 250ms);
  EXPECT_EQ(answered_after(240ms), 250ms);
  EXPECT_EQ(answered_after(260ms), 500ms);
  EXPECT_EQ(answered_after(3100ms), 4s);
  EXPECT_EQ(answered_after(9s), 12s);
  EXPECT_TRUE(pacer.unanswered().empty());
}

TEST_F(Answers, OnlyTheGuestThatADeploymentMakesWaitsForIt) {
  pacer.begin("shop", {"ann", GuestId{1}});
  EXPECT_TRUE(is_among(pacer.unanswered(), {.id = {2}, .name = "shop", .tenant = "ann"}));
  EXPECT_FALSE(is_among(pacer.unanswered(), {.id = {1}, .name = "shop", .tenant = "ann"}));
  EXPECT_FALSE(is_among(pacer.unanswered(), {.id = {2}, .name = "shop", .tenant = "bob"}));
}

}  // namespace
}  // namespace tercet::controller
