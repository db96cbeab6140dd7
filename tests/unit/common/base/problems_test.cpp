// Replicas of two releases vote on the replies that they make in a guest's place. So a new wording
// needs a new format, and these digests, which are of the last release's bytes, must not change.
#include "common/exchange/problems.h"

#include <gtest/gtest.h>

#include "common/base/hash.h"

namespace tercet {
namespace {

std::string digest_of_problem(const Response& reply) {
  return to_hex(sha256(Bytes(reply.headers) + Bytes(reply.body))).substr(0, 12);
}

TEST(RepliesOfReplicas, KeepTheirBytes) {
  EXPECT_EQ(digest_of_problem(problem::kKeyTooNew), "ec34fa28315f");
  EXPECT_EQ(digest_of_problem(problem::kTooManyRepeats), "8a6919160caa");
  EXPECT_EQ(digest_of_problem(problem::kKept), "b5ec05cfaf46");
  EXPECT_EQ(digest_of_problem(problem::kKeyTooOld), "72cce3112549");
  EXPECT_EQ(digest_of_problem(problem::kOtherRequestInFormat5), "79489c502b93");
  EXPECT_EQ(digest_of_problem(problem::kCrashed), "ef22c0d8b9c0");
  EXPECT_EQ(digest_of_problem(problem::kOrphaned), "eef61c83edc6");
  EXPECT_EQ(digest_of_problem(problem::kAbandoned), "a38a0787adfe");
  EXPECT_EQ(digest_of_problem(problem::kHaltedOnIt), "c936047f1da6");
  EXPECT_EQ(digest_of_problem(problem::kHalted), "fbabcc347761");
}

}  // namespace
}  // namespace tercet
