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

}  // namespace
}  // namespace tercet::protocol
