// How much a decoder's guesses tell of the bits.
//
// In each estimate `high` is a 95% bound. `low` is a 99.9% one, since a run tests hundreds of
// channels. Both allow for a leak that comes and goes: they are never narrower than for independent
// symbols, and are widened by as much as a bootstrap over long runs of symbols scatters more.
#pragma once

#include "lab/leak/decoder.h"

namespace tercet::leak {

// The mean of the shares of 1s and of 0s that were guessed right, so chance is a half.
Estimate accuracy_of(std::span<const Guess> guesses);

// The mutual information between a bit and the decoder's evidence, in a few grades. Accuracy would
// hide a decoder that is seldom sure but then right, as it is where only slips tell anything.
Estimate bits_per_second(std::span<const Guess> guesses, Duration period);

// The same, for the minute that told most. Half the guesses choose the minute and the other half
// measure it, so that `value` does not gain by the choosing. `high` bounds every minute.
Estimate best_minute(std::span<const Guess> guesses, Duration period);

}  // namespace tercet::leak
