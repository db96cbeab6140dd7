// The receiver's decoder: a logistic regression, which adds up many small shifts, and then boosted
// trees, which find what is rare or not linear.
#pragma once

#include "lab/leak/features.h"

namespace tercet::leak {

struct Guess {
  uint32_t symbol = 0;
  bool bit = false;    // What was sent.
  float evidence = 0;  // For a 1, as the logarithm of a likelihood ratio.
};

// Guesses three quarters of the symbols, from all over the trial, in order.
//
// The symbols are dealt into four folds, and each fold is guessed by a decoder that was trained on
// the folds before it. So where nothing leaks the guesses are independent tosses of a coin, however
// the timings hang together. Cross-validation, in which two folds each train the other's decoder,
// would not give that. The two bits before a symbol are given, as to a receiver that has decoded
// them: by the chain rule that overstates nothing. `ones` is the chance of a 1.
std::vector<Guess> decode(Features features, const std::vector<bool>& bits, double ones);

}  // namespace tercet::leak
