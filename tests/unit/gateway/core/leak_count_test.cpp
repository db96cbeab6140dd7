// The leak meter charges just the stalls that one host could have prevented.
#include "stage.h"

namespace tercet::gateway {
namespace {

class OneHostsBits : public Stage {
 protected:
  LeakCount after_a_stall_of(std::initializer_list<size_t> hosts) {
    call();
    for (const size_t host : hosts) machines[host].process->loop.pause_for(40ms);
    call();
    return report().leak.value;
  }
};

TEST_F(OneHostsBits, AreNoneIfOneHostStalls) {
  const LeakCount count = after_a_stall_of({0});
  EXPECT_GT(count.tries_with_two_copies, 0u);
  EXPECT_EQ(count.bits(), 0);
}

TEST_F(OneHostsBits, AreChargedIfTwoHostsStall) {
  const LeakCount count = after_a_stall_of({0, 1});
  EXPECT_GT(count.tries_with_one_copy, 1u);
  EXPECT_GE(count.bits(), 1.5 * static_cast<double>(count.tries_with_one_copy));
}

TEST_F(OneHostsBits, AreNoneIfAllHostsStall) {
  const LeakCount count = after_a_stall_of({0, 1, 2});
  EXPECT_GT(report().slips, 0u);
  EXPECT_GT(count.tries_with_no_copy, 1u);
  EXPECT_EQ(count.bits(), 0);
}

}  // namespace
}  // namespace tercet::gateway
