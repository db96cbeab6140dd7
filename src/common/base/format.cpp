#include "common/base/format.h"

// Tests link programs that know fewer formats, and so stand for earlier releases.
#ifndef TERCET_FORMATS_UNKNOWN
#define TERCET_FORMATS_UNKNOWN 0
#endif

namespace tercet {

FormatRange known_formats() {
  return {number_of(kOldestFormat), number_of(Format::kSixth) - TERCET_FORMATS_UNKNOWN};
}

}  // namespace tercet
