#include "guest/work/kept_requests.h"

#include <gtest/gtest.h>

namespace tercet::replica {
namespace {

TEST(KeptRequests, AreScrubbedAFewAtATime) {
  KeptRequests kept(KeptRequests::State{});
  for (InputId id = 1; id <= 8; ++id)
    kept.add({.id = id, .encoded = SharedBytes(Bytes("pay 100"))});
  EXPECT_TRUE(kept.scrub(1.25));
  const_cast<char&>(kept.first().encoded.view().back()) ^= 1;
  EXPECT_TRUE(kept.scrub(0.75));
  EXPECT_FALSE(kept.scrub(0.125));
}

}  // namespace
}  // namespace tercet::replica
