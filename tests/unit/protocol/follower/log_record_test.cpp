#include "protocol/follower/log_record.h"

#include <gtest/gtest.h>

#include "support/times.h"

namespace tercet::protocol {
namespace {

TEST(Replay, AnEntryVoidsThoseThatItReplacesWithTheirProposals) {
  FollowerLog log;
  for (const Index index : {1, 2, 3}) log.append({.index = index, .epoch = Epoch{1}});
  ASSERT_TRUE(replay(log, Proposal{2, at(5ms)}, 1));
  ASSERT_TRUE(replay(log, Entry{.index = 2, .epoch = Epoch{2}}, 2));
  EXPECT_EQ(log.last(), 2u);
  EXPECT_FALSE(log.note(2).proposal);
}

}  // namespace
}  // namespace tercet::protocol
