// Sends a key as digits, one in each frame, over a channel that loses some and garbles others.
//
// The sender may say nothing to the outside, but like any server it can be told things. So it is
// told what the receiver heard, and needs no code: it repeats a digit that was lost, and after a
// wrong one it sends the one further symbol, "take back the last digit". Each frame is turned by a
// public random number of slots, so a receiver that hears only noise is right by chance alone.
#pragma once

#include <optional>
#include <random>
#include <vector>

#include "common/base/time.h"

namespace tercet::key {

class Dialogue {
 public:
  // A digit has from three to `most_width` bits: fewer when digits are taken back, since a long
  // frame meets more noise, and more while none are, since slips are few.
  Dialogue(uint64_t seed, unsigned most_width, unsigned first_width = 5)
      : random_(seed), most_width_(most_width), width_(first_width) {}

  struct Turn {
    size_t slots = 0;
    size_t pushed_slot = 0;
  };
  Turn next_turn();
  // That turn's frame has ended, so long after the start.
  void hear(std::optional<size_t> late_slot, Duration at);

  // The receiver has so much of the start of the key, which has no end, exactly right.
  size_t key_bits() const { return right_bits_; }
  size_t symbols_heard() const { return symbols_.size(); }
  size_t symbols_right() const;
  // The information in the symbols heard, which counts those too that were too often wrong to build
  // a key from. It is what a decoder gets that trusts all symbols alike.
  double bits() const;
  double bits_of_best_minute() const;

 private:
  static constexpr unsigned kLeastWidth = 3;

  struct Symbol {
    Duration at;
    size_t slots;
    bool is_right;
  };

  double bits_of(const Symbol& symbol, double share_right) const;
  size_t take_back() const { return turn_.slots - 1; }

  std::mt19937_64 random_;
  const unsigned most_width_;
  unsigned width_;
  bool last_was_digit_ = false;
  Turn turn_;
  size_t turned_by_ = 0;
  std::vector<bool> key_;
  std::vector<unsigned> digit_widths_;  // Of what the receiver has.
  size_t held_bits_ = 0;                // Their sum,
  size_t right_bits_ = 0;               // and that of those before the first wrong one.
  std::vector<Symbol> symbols_;
};

}  // namespace tercet::key
