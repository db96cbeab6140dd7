// Tests that hold in every format run twice: in the newest, and in the oldest.
#pragma once

#include <cstdlib>

#include "common/base/format.h"

namespace tercet::test {

inline Format tested_format() {
  return std::getenv("TERCET_TEST_OLDEST_FORMAT") ? kOldestFormat : Format{known_formats().newest};
}

}  // namespace tercet::test
