#include "protocol/follower/outbox.h"

#include <gtest/gtest.h>

#include "support/times.h"

namespace tercet::protocol {
namespace {

TEST(Outbox, KeepsAnOutputThatIsToLeaveAtOnceUntilTheTickAfterItWasMade) {
  Outbox outbox({.release = ReleaseRule::kAtOnce});
  outbox.add({OutputKind::kLog, 1, at(115ms)});
  EXPECT_TRUE(outbox.take_due(at(120ms) - 1ns).empty());
  EXPECT_EQ(outbox.take_due(at(120ms)).size(), 1u);
}

TEST(Outbox, KeepsNoOutputThatWillWaitAtTheGateway) {
  Outbox outbox({.release = ReleaseRule::kScheduled});
  outbox.add({OutputKind::kLog, 1, at(115ms)});
  EXPECT_EQ(outbox.take_due(at(114ms)).size(), 1u);
}

}  // namespace
}  // namespace tercet::protocol
