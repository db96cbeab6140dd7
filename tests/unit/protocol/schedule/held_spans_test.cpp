#include "protocol/schedule/held_spans.h"

#include <gmock/gmock.h>

namespace tercet::protocol {
namespace {

TEST(HeldSpans, GiveEachEntryItsOwnPartOfAllCauses) {
  const auto span = [](Duration from, Duration until) {
    return HeldSpan{VirtualTime(from), VirtualTime(until)};
  };
  HeldSpans held(8ms);
  held.add(span(8ms, 16ms));
  held.begin(HoldCause::kLateStep, VirtualTime(32ms));
  held.begin(HoldCause::kLateStep, VirtualTime(40ms));
  held.begin(HoldCause::kNoService, VirtualTime(48ms));
  EXPECT_THAT(held.take(VirtualTime(64ms)),
              testing::ElementsAre(span(8ms, 16ms), span(32ms, 64ms)));
  held.end(HoldCause::kLateStep, VirtualTime(72ms));
  held.end(HoldCause::kNoService, VirtualTime(96ms));
  EXPECT_THAT(held.take(VirtualTime(80ms)), testing::ElementsAre(span(64ms, 80ms)));
  EXPECT_THAT(held.take(VirtualTime(800ms)), testing::ElementsAre(span(80ms, 96ms)));
  EXPECT_TRUE(held.take(VirtualTime(808ms)).empty());
}

TEST(HeldSpans, LeaveTheClockALittleOfEachStandingWait) {
  HeldSpans held(8ms);
  held.add_standing_wait({VirtualTime(200ms), VirtualTime(400ms)}, 256ms);
  EXPECT_THAT(held.take(VirtualTime(1s)),
              testing::ElementsAre(HeldSpan{VirtualTime(200ms), VirtualTime(256ms), {true}},
                                   HeldSpan{VirtualTime(320ms), VirtualTime(400ms), {true}}));
}

TEST(HeldSpans, KeepTheGapsOfAWaitThatGrowsTickByTickHoweverLateTheNextEntry) {
  HeldSpans held(8ms);
  for (VirtualTime from{200ms}; from < VirtualTime(512ms); from += 8ms)
    held.add_standing_wait({from, from + 8ms}, 256ms);
  EXPECT_THAT(held.take(VirtualTime(1s)),
              testing::ElementsAre(HeldSpan{VirtualTime(200ms), VirtualTime(256ms), {true}},
                                   HeldSpan{VirtualTime(320ms), VirtualTime(512ms), {true}}));
}

TEST(HeldSpans, TellAPauseFromTheStandingWaitAroundIt) {
  HeldSpans held(8ms);
  held.add_standing_wait({{}, VirtualTime(256ms)}, 256ms);
  held.add({VirtualTime(96ms), VirtualTime(200ms)});
  EXPECT_THAT(held.take(VirtualTime(1s)),
              testing::ElementsAre(HeldSpan{VirtualTime(64ms), VirtualTime(96ms), {true}},
                                   HeldSpan{VirtualTime(96ms), VirtualTime(200ms)},
                                   HeldSpan{VirtualTime(200ms), VirtualTime(256ms), {true}}));
}

}  // namespace
}  // namespace tercet::protocol
