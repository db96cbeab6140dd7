#include "lab/key/dialogue.h"

#include <algorithm>
#include <cmath>

namespace tercet::key {

Dialogue::Turn Dialogue::next_turn() {
  width_ = std::clamp(width_, kLeastWidth, most_width_);
  turn_.slots = (size_t{1} << width_) + 1;
  while (key_.size() < right_bits_ + width_) key_.push_back(random_() & 1);
  size_t digit = 0;
  for (unsigned bit = 0; bit < width_; ++bit) digit = 2 * digit + key_[right_bits_ + bit];
  const size_t symbol = held_bits_ == right_bits_ ? digit : take_back();
  turned_by_ = random_() % turn_.slots;
  turn_.pushed_slot = (symbol + turned_by_) % turn_.slots;
  return turn_;
}

void Dialogue::hear(std::optional<size_t> late_slot, Duration at) {
  if (!late_slot) return;
  const bool is_right = *late_slot == turn_.pushed_slot;
  symbols_.push_back({at, turn_.slots, is_right});

  const bool is_digit = (*late_slot + turn_.slots - turned_by_) % turn_.slots != take_back();
  if (is_digit) {
    if (is_right) right_bits_ += width_;
    held_bits_ += digit_widths_.emplace_back(width_);
  } else if (!digit_widths_.empty()) {
    held_bits_ -= digit_widths_.back();
    digit_widths_.pop_back();
    right_bits_ = std::min(right_bits_, held_bits_);
  }
  if (!is_digit) --width_;
  if (is_digit && last_was_digit_) ++width_;
  last_was_digit_ = is_digit;
}

size_t Dialogue::symbols_right() const {
  return std::ranges::count(symbols_, true, &Symbol::is_right);
}

// How much likelier the slot that was pushed has become.
double Dialogue::bits_of(const Symbol& symbol, double share_right) const {
  const double slots = static_cast<double>(symbol.slots);
  return std::log2(slots * (symbol.is_right ? share_right : (1 - share_right) / (slots - 1)));
}

double Dialogue::bits() const {
  if (symbols_right() == 0) return 0;
  const double share_right = 1.0 * symbols_right() / symbols_.size();
  double sum = 0;
  for (const Symbol& symbol : symbols_) sum += bits_of(symbol, share_right);
  return std::max(0.0, sum);
}

double Dialogue::bits_of_best_minute() const {
  if (symbols_right() == 0) return 0;
  const double share_right = 1.0 * symbols_right() / symbols_.size();
  double best = 0;
  double sum = 0;
  auto first = symbols_.begin();
  for (const Symbol& last : symbols_) {
    sum += bits_of(last, share_right);
    for (; last.at - first->at >= 1min; ++first) sum -= bits_of(*first, share_right);
    best = std::max(best, sum);
  }
  return best;
}

}  // namespace tercet::key
