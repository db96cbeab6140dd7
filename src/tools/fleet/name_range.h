// Many machines under one heading of the inventory, as in "m{1..34}".
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/base/result.h"

namespace tercet::fleet {

struct NumberedName {
  std::string name;
  std::optional<uint32_t> number;  // Empty if the pattern has no range.
};

// As in a shell, "m{08..10}" is m08, m09 and m10. A pattern with no braces is one name.
Result<std::vector<NumberedName>> expand_range(const std::string& pattern);

}  // namespace tercet::fleet
