#include "protocol/replication/log_comparison.h"

#include <algorithm>
#include <ranges>

namespace tercet::protocol {

bool covers_all_saved(const LogsRead& read, const Quorum& quorum) {
  const Quorum savers = quorum.before_change();
  for (Slot one = 0; one < kSlots; ++one) {
    // With one seat, that alone saves.
    for (Slot other = one; other < kSlots; ++other) {
      const Slots pair = Slots().set(one).set(other);
      if ((pair & ~savers.seats).any() || !savers.met_by(pair)) continue;
      const bool has_a_sound_disk = (pair & ~read.all).none() && (pair & read.whole).any();
      if ((pair & read.intact).none() && !has_a_sound_disk) return false;
    }
  }
  return true;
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
