// Reading the words of a transcript's commands.
#pragma once

#include <stdexcept>
#include <string>

#include "common/base/time.h"

namespace tercet::transcript {

inline void require(bool condition, const std::string& problem) {
  if (!condition) throw std::invalid_argument(problem);
}

inline Duration parse_duration(const std::string& word) {
  require(word.ends_with("ms"), "a time is written like 20ms");
  return from_milliseconds(std::stod(word));
}

}  // namespace tercet::transcript
