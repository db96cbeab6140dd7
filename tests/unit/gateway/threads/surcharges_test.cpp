#include "gateway/threads/surcharges.h"

#include <gtest/gtest.h>

namespace tercet::gateway {
namespace {

// Of 60 turns of 10 µs, between a local guest and another party that both always wait.
int turns_of(net::Party other, const std::function<void(net::FairQueue&)>& after_its_turn) {
  constexpr GuestId kLocal{1};
  net::FairQueue queue;
  net::FairQueue::Member local{queue, net::party_of(kLocal)};
  net::FairQueue::Member rival{queue, other};
  int turns = 0;
  for (int turn = 0; turn < 60; ++turn) {
    local.line_up({});
    rival.line_up({});
    const bool is_rivals = &queue.take() == &rival;
    is_rivals ? after_its_turn(queue) : surcharge_for_taking(queue, kLocal, true);
    queue.charge(10us);
    turns += is_rivals;
  }
  return turns;
}

TEST(Surcharges, TurningConnectionsAwayPutsTheNextOnesBehindOtherWork) {
  const auto turns_after = [](LoadShedder::Request request) {
    return turns_of(net::Party::kUnidentified,
                    [&](auto& queue) { surcharge_for_closing(queue, request); });
  };
  EXPECT_LE(turns_after({.wait = 1s, .opens_connection = true}), 2);
  EXPECT_GE(turns_after({.wait = 1s}), 30);
  EXPECT_GE(turns_after({.opens_connection = true, .abandoned_after = 1s}), 30);
}

TEST(Surcharges, RequestsThatArePassedOnGetATenthOfTheTurns) {
  constexpr GuestId kOther{2};
  for (const bool is_local : {true, false}) {
    EXPECT_NEAR(turns_of(net::party_of(kOther),
                         [&](auto& queue) { surcharge_for_taking(queue, kOther, is_local); }),
                is_local ? 30 : 6, 1);
  }
}

}  // namespace
}  // namespace tercet::gateway
