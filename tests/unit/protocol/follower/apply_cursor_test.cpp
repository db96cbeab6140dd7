#include "protocol/follower/apply_cursor.h"

#include <gtest/gtest.h>

#include "protocol/follower/log_record.h"
#include "support/times.h"

namespace tercet::protocol {
namespace {

TEST(ApplyCursor, TheHorizonWaitsAtTheAnchorOfAnUndecidedBatch) {
  FollowerLog log;
  log.append({.index = 1, .anchor = at(0ms)});
  log.append({.index = 2, .anchor = at(10ms), .inputs = SharedBytes(Bytes("input"))});
  log.append({.index = 3, .anchor = at(12ms)});
  log.append({.index = 4, .anchor = at(14ms), .decisions = {{2, at(40ms)}}});

  ApplyCursor cursor(1, 2ms);
  EXPECT_EQ(cursor.read_to(1, log).horizon, at(2ms));
  const ApplyPlan waiting = cursor.read_to(3, log);
  EXPECT_EQ(waiting.horizon, at(10ms));
  EXPECT_TRUE(waiting.actions.empty());

  const ApplyPlan decided = cursor.read_to(4, log);
  EXPECT_EQ(decided.horizon, at(16ms));
  EXPECT_EQ(std::get<Delivery>(decided.actions.at(0)).time, at(40ms));
}

TEST(ApplyCursor, ParksWhatHasNoDecisionByTheEntryThatParks) {
  const SharedBytes input(Bytes("input"));
  FollowerLog log;
  log.append({.index = 1, .anchor = at(0ms), .inputs = input});
  log.append({.index = 2, .anchor = at(10ms), .inputs = input});
  log.append({.index = 3, .anchor = at(20ms), .decisions = {{1, at(0ms)}}, .parked = {1}});
  log.append({.index = 4, .anchor = at(30ms), .parked = {1}, .recalls = {true}});
  log.append({.index = 5, .anchor = at(40ms), .decisions = {{4, at(50ms)}}});

  ApplyCursor stepwise(1, 2ms);
  EXPECT_EQ(stepwise.read_to(3, log).horizon, at(22ms));
  EXPECT_EQ(stepwise.read_to(4, log).horizon, at(30ms)) << "a recall waits for its decision";

  const ApplyPlan all = ApplyCursor(1, 2ms).read_to(5, log);
  ASSERT_EQ(all.actions.size(), 3u);
  EXPECT_EQ(std::get<Delivery>(all.actions[0]).time, at(0ms));
  EXPECT_EQ(std::get<Park>(all.actions[1]).parked_in.index, 3u);
  EXPECT_EQ(std::get<Delivery>(all.actions[2]).time, at(50ms));
}

}  // namespace
}  // namespace tercet::protocol
