#include "protocol/seat.h"

#include <gtest/gtest.h>

namespace tercet::protocol {
namespace {

// A new seat that has just given its standing.
class FencedSeat : public testing::Test, private Seat::Effects {
 protected:
  static constexpr Session kSession{{1}, 1};

  FencedSeat() { seat.receive(kSession, Fence{}, {}); }

  bool has_given_up() const {
    return std::holds_alternative<Lost>(sent.back()) && seat.refusal(kSession, Append{});
  }

  std::vector<ToGateway> sent;
  Seat seat{GuestSpec{}, kSession.epoch, SeatLog{}, Checkpoint{}, *this};

 private:
  void send(Session, const ToGateway& message) override { sent.push_back(message); }
  Ticket write(const LogRecord&) override { return 1; }
  void discard_replica() override {}
  void restore_replica() override {}
  void install_snapshot(const Rebuild&) override {}
  void store(const Checkpoint&) override {}
  void repeat_standing_outputs() override {}
};

TEST_F(FencedSeat, FollowsFromTheEndOfItsLog) {
  seat.receive(kSession, Follow{.keep = 0}, {});
  EXPECT_FALSE(has_given_up());
  EXPECT_TRUE(seat.next_report());
}

TEST_F(FencedSeat, DoesNotFollowFromAnEntryThatItLacks) {
  seat.receive(kSession, Follow{.keep = 1, .end = 1}, {});
  EXPECT_TRUE(has_given_up());
}

TEST_F(FencedSeat, DoesNotFollowOnceItHasGivenUpItsSnapshot) {
  seat.receive(kSession, Rebuild{}, {});
  seat.receive(kSession, Follow{.keep = 0}, {});
  EXPECT_TRUE(has_given_up());
}

}  // namespace
}  // namespace tercet::protocol
