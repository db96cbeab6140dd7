#include "tools/fleet/name_range.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

namespace tercet::fleet {

Result<std::vector<NumberedName>> expand_range(const std::string& pattern) {
  constexpr uint32_t kMostNames = 10'000;
  const size_t open = pattern.find('{');
  if (open == std::string::npos) return std::vector<NumberedName>{{pattern, std::nullopt}};
  const size_t close = pattern.find('}', open);
  const std::pair<std::string, std::string> ends =
      absl::StrSplit(pattern.substr(open + 1, close - open - 1), absl::MaxSplits("..", 1));
  uint32_t first = 0;
  uint32_t last = 0;
  if (close == std::string::npos || !absl::SimpleAtoi(ends.first, &first) ||
      !absl::SimpleAtoi(ends.second, &last) || last < first) {
    return fail("'{}' is not a range like m{{1..9}}", pattern);
  }
  if (last - first >= kMostNames) return fail("a range has at most {} machines", kMostNames);
  const size_t width = ends.first.starts_with('0') ? ends.first.size() : 1;
  std::vector<NumberedName> names;
  for (uint32_t offset = 0; offset <= last - first; ++offset) {
    names.push_back({fmt::format("{}{:0{}}{}", pattern.substr(0, open), first + offset, width,
                                 pattern.substr(close + 1)),
                     first + offset});
  }
  return names;
}

}  // namespace tercet::fleet
