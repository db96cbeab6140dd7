#include "archiver/core/missed_stops.h"

#include <algorithm>

#include "cluster/records/past_page.h"

namespace tercet::archive {
namespace {

// Zero if the tenant has no page of stops.
uint64_t number_of_oldest_stop(const RegisterCopy& copy, const std::string& tenant) {
  const std::string queue = cluster::keys::kPastStops + tenant + "/";
  const auto first = std::ranges::lower_bound(copy.entries, queue, {}, &RegisterEntry::key);
  if (first == copy.entries.end() || !first->key.starts_with(queue)) return 0;
  const auto entries = cluster::parse_page(first->value->view());
  const auto record = entries ? cluster::unpack_succession(entries->front()) : std::nullopt;
  return record ? record->end_number : 0;
}

}  // namespace

std::vector<std::pair<GuestId, cluster::SuccessionRecord>> find_missed_stops(
    const RegisterCopy& before, const RegisterCopy& after) {
  using cluster::SuccessionRecord;
  std::vector<std::pair<GuestId, SuccessionRecord>> vanished;
  if (before.origins != after.origins) return vanished;
  uint64_t last_heard = 0;
  for (const auto& [key, value] : before.entries) {
    if (!key.starts_with(cluster::keys::kSuccessions)) continue;
    auto record = cluster::parse_record<SuccessionRecord>(value->view());
    if (!record) continue;
    last_heard = std::max({last_heard, record->number, record->end_number});
    if (!record->is_live() ||
        std::ranges::binary_search(after.entries, key, {}, &RegisterEntry::key))
      continue;
    record->stage = SuccessionRecord::Stage::kEnded;
    vanished.emplace_back(cluster::keys::id_at_end_of(key), std::move(*record));
  }
  std::erase_if(vanished, [&](const auto& each) {
    return number_of_oldest_stop(after, each.second.tenant) <= last_heard;
  });
  return vanished;
}

}  // namespace tercet::archive
