// Tests that hold in several formats run twice: in their own, and in the newest.
#pragma once

#include <cstdlib>

#include "common/base/format.h"

namespace tercet::test {

// `usual`, or the newest format if TERCET_TEST_NEWEST_FORMAT is set.
inline Format tested_format(Format usual = Format::kFirst) {
  return std::getenv("TERCET_TEST_NEWEST_FORMAT") ? Format{known_formats().newest} : usual;
}

}  // namespace tercet::test
