// Decides whose replay an archiver runs next. One replay may compute for minutes, and a guest that
// is being replaced does not serve until its own has ended. So the tenant with the fewest running
// goes first, and one with none may have a place beyond the usual number.

#pragma once

#include <algorithm>
#include <optional>
#include <set>
#include <string>
#include <vector>

namespace tercet::archive {

class ReplayTurns {
 public:
  explicit ReplayTurns(size_t at_once) : at_once_(at_once) {}

  // `waiting` has each replay's tenant, the oldest first. Returns the place of the one that begins.
  std::optional<size_t> begin(const std::vector<std::string>& waiting) {
    const auto count = [this](const std::string& tenant) { return running_.count(tenant); };
    const auto next = std::ranges::min_element(waiting, {}, count);
    if (next == waiting.end() || running_.size() >= at_once_ + (count(*next) == 0 ? 1 : 0))
      return std::nullopt;
    running_.insert(*next);
    return next - waiting.begin();
  }
  void end(const std::string& tenant) { running_.extract(tenant); }

 private:
  const size_t at_once_;
  std::multiset<std::string> running_;
};

}  // namespace tercet::archive
