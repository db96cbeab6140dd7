#include "lab/key/dialogue.h"

#include <gtest/gtest.h>

namespace tercet::key {
namespace {

// A frame a second. Of each ten, so many are lost, and so many heard in a random slot.
Dialogue talk(int frames, unsigned lost, unsigned garbled) {
  Dialogue dialogue(1, 5);
  std::mt19937_64 noise(2);
  for (int frame = 0; frame < frames; ++frame) {
    const Dialogue::Turn turn = dialogue.next_turn();
    const uint64_t fate = noise() % 10;
    if (fate < lost) continue;
    dialogue.hear(fate < lost + garbled ? noise() % turn.slots : turn.pushed_slot, frame * 1s);
  }
  return dialogue;
}

TEST(Dialogue, CarriesADigitInEachFrameOfAClearChannel) {
  const Dialogue dialogue = talk(120, 0, 0);
  EXPECT_EQ(dialogue.key_bits(), 120 * 5);
  EXPECT_NEAR(dialogue.bits(), 120 * 5.04, 1);
  EXPECT_NEAR(dialogue.bits_of_best_minute(), 60 * 5.04, 1);
}

TEST(Dialogue, MendsLostAndGarbledDigits) {
  const Dialogue dialogue = talk(500, 2, 1);
  EXPECT_GT(dialogue.key_bits(), 1000);
  EXPECT_LT(dialogue.key_bits(), dialogue.bits());
}

TEST(Dialogue, GetsNothingFromNoise) {
  const Dialogue dialogue = talk(5000, 0, 10);
  EXPECT_LE(dialogue.key_bits(), 10);
  EXPECT_LT(dialogue.bits_of_best_minute(), 10);
  EXPECT_LT(dialogue.bits(), 10);
}

TEST(Dialogue, GetsNothingFromAReceiverWhoseFirstSlotIsAlwaysLate) {
  Dialogue dialogue(1, 5);
  for (int frame = 0; frame < 5000; ++frame) {
    dialogue.next_turn();
    dialogue.hear(0, frame * 1s);
  }
  EXPECT_LE(dialogue.key_bits(), 10);
  EXPECT_LT(dialogue.bits(), 10);
}

}  // namespace
}  // namespace tercet::key
