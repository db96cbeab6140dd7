// The figures from which a decoder guesses each symbol's bit.
#pragma once

#include "lab/leak/statistics.h"

namespace tercet::leak {

// One figure for each symbol, as its rank among them, from -1 to 1. Ranks keep a few huge stalls
// from drowning a small shift.
using Feature = std::vector<float>;
using Features = std::vector<Feature>;

// It looks at no bit. It describes the symbols on either side too, since an effect may come late,
// and a request that was sent before the symbol may be held up in it.
Features features_of(std::span<const Symbol> symbols);

}  // namespace tercet::leak
