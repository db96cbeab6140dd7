#include "common/base/token_bucket.h"

#include <gtest/gtest.h>

namespace tercet {
namespace {

TEST(TokenBucket, GivesItsBurstAndThenOneInEachInterval) {
  TokenBucket bucket(1min, 3);
  const RealTime start{};
  for (int taken = 0; taken < 3; ++taken) EXPECT_TRUE(bucket.take(start));
  EXPECT_FALSE(bucket.take(start + 59s));
  EXPECT_TRUE(bucket.take(start + 1min));
  EXPECT_FALSE(bucket.take(start + 1min));
  EXPECT_FALSE(bucket.is_full(start + 239s));
  EXPECT_TRUE(bucket.is_full(start + 4min));
}

}  // namespace
}  // namespace tercet
