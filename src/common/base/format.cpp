#include "common/base/format.h"

// Tests link a second program that knows one format fewer, and so stands for the last release.
#ifndef TERCET_FORMATS_UNKNOWN
#define TERCET_FORMATS_UNKNOWN 0
#endif

namespace tercet {

FormatRange known_formats() {
  return {number_of(kOldestFormat), number_of(Format::kFifth) - TERCET_FORMATS_UNKNOWN};
}

}  // namespace tercet
