#include <gtest/gtest.h>

#include "common/base/codec.h"
#include "gateway/core/outbound_calls.h"

namespace tercet::gateway {
namespace {

TEST(CallBacklog, IsPlacedInOrderOnceThereIsRoomAndItsTimeoutsRunButForFaults) {
  bool is_crowded = true, is_current = true;
  std::vector<std::pair<uint64_t, Duration>> placed;
  const GuestSpec spec;
  GatewayOptions options;
  options.has_many_calls_waiting = [&](GuestId) { return is_crowded; };
  options.place_call = [&](const GuestSpec&, uint64_t number, const Call& call,
                           const CallHandler& handler) {
    EXPECT_EQ(call.timeout, 900ms) << "the next gateway would not know it by its checksum";
    placed.emplace_back(number, call.timeout - handler.time_used);
  };
  OutboundCalls calls(
      spec, options, [] { return RealTime(); }, [&] { return is_current; });
  calls.place(1, encode(Call{200ms}));
  calls.place(2, encode(Call{900ms}));
  calls.place_backlog(RealTime(100ms));
  EXPECT_FALSE(calls.has_results());
  calls.place_backlog(RealTime(200ms));
  EXPECT_TRUE(calls.has_results());

  is_crowded = is_current = false;
  calls.place(3, encode(Call{900ms}));
  calls.place_backlog(RealTime(300ms));
  EXPECT_TRUE(placed.empty());
  is_current = true;
  calls.place_backlog(RealTime(1h));
  EXPECT_EQ(placed,
            (decltype(placed){{2, 600ms - spec.timing.tick}, {3, 800ms - spec.timing.tick}}));
}

}  // namespace
}  // namespace tercet::gateway
