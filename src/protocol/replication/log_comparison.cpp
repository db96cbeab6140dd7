#include "protocol/replication/log_comparison.h"

#include <algorithm>
#include <ranges>

namespace tercet::protocol {

bool covers_all_saved(std::span<const LogStatus> statuses, size_t seats) {
  const size_t majority = seats / 2 + 1;
  const size_t intact = std::ranges::count_if(statuses, &LogStatus::intact);
  const size_t whole = std::ranges::count_if(statuses, &LogStatus::whole);
  return intact >= majority || (statuses.size() == seats && whole >= majority);
}

bool less_advanced(const LogStatus& left, const LogStatus& right) {
  const auto position = [](const LogStatus& status) {
    return status.blank() ? std::pair(Epoch{}, Index{})
                          : std::pair(status.runs.back().epoch, status.last);
  };
  return position(left) < position(right);
}

bool has_runs_in_order(const LogStatus& status) {
  return std::ranges::is_sorted(status.runs, {}, &trace::EntryId::index);
}

std::optional<Epoch> epoch_at(const LogStatus& status, Index index) {
  if (index > status.last) return std::nullopt;
  const auto next = std::ranges::upper_bound(status.runs, index, {}, &trace::EntryId::index);
  return next == status.runs.begin() ? std::nullopt : std::optional(std::prev(next)->epoch);
}

}  // namespace tercet::protocol
