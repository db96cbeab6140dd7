// Tests that hold in every format run once in each.
#pragma once

#include <cstdlib>
#include <string>

#include "common/base/format.h"

namespace tercet::test {

inline Format tested_format() {
  const char* const older = std::getenv("TERCET_TEST_FORMAT");
  return static_cast<Format>(older ? std::stoi(older) : known_formats().newest);
}

}  // namespace tercet::test
