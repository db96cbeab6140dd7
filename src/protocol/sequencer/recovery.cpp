#include "protocol/sequencer/recovery.h"

#include <algorithm>
#include <ranges>

namespace tercet::protocol {

bool covers_all_saved(std::span<const Standing> standings, size_t seats) {
  const size_t majority = seats / 2 + 1;
  const size_t intact = std::ranges::count_if(standings, &Standing::intact);
  const size_t whole = std::ranges::count_if(standings, &Standing::whole);
  return intact >= majority || (standings.size() == seats && whole >= majority);
}

bool less_advanced(const Standing& left, const Standing& right) {
  const auto position = [](const Standing& standing) {
    return standing.blank() ? std::pair(Epoch{}, Index{})
                            : std::pair(standing.runs.back().epoch, standing.last);
  };
  return position(left) < position(right);
}

std::optional<Epoch> epoch_at(const Standing& standing, Index index) {
  if (index > standing.last) return std::nullopt;
  std::optional<Epoch> epoch;
  for (const record::EntryId& run : standing.runs) {
    if (run.index <= index) epoch = run.epoch;
  }
  return epoch;
}

}  // namespace tercet::protocol
