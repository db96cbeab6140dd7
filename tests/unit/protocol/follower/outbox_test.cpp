#include "protocol/follower/outbox.h"

#include <gtest/gtest.h>

#include <random>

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

TEST(Outbox, SendsEachAwaitedReplyOnceAndAgainAfterARewind) {
  Outbox outbox({.release = ReleaseRule::kScheduled});
  std::mt19937 random(1);
  InputId made = 0, sent = 0, awaited = 0;
  for (int round = 0; round < 2000; ++round) {
    for (size_t more = random() % (round % 100 == 0 ? 2000 : 9); more > 0; --more, ++made)
      outbox.add({OutputKind::kReply, made, {}, SharedBytes(std::to_string(made))});
    awaited += random() % (made - awaited + 1) / (1 + random() % 4);
    outbox.set_first_awaited(awaited);
    outbox.trim(/*sending=*/true);
    if (random() % 8 == 0) {
      outbox.rewind();
      sent = 0;
    }
    if (random() % 3 == 0) continue;
    sent = std::max(sent, awaited);
    for (const Output& output : outbox.take_due({}))
      ASSERT_EQ(output.payload.view(), std::to_string(sent++));
    ASSERT_EQ(sent, made);
  }
}

}  // namespace
}  // namespace tercet::protocol
