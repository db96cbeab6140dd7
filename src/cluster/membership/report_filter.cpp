#include "cluster/membership/report_filter.h"

#include <algorithm>
#include <utility>

#include "common/base/codec.h"
#include "common/base/hash.h"

namespace tercet::cluster {
namespace {

bool is_untroubled(const GuestReport& report) {
  return report.state == GuestState::kServing && !report.wants_swap &&
         std::ranges::all_of(report.replicas, [](const ReplicaReport& replica) {
           return replica.state == ReplicaState::kVoting && !replica.late;
         });
}

uint64_t checksum_without_age(GuestReport report) {
  report.counters.counted_for = {};
  return checksum(encode(report));
}

}  // namespace

std::vector<GuestReport> ReportFilter::keep_news(std::vector<GuestReport> all) {
  const auto before = std::exchange(checksums_, {});
  if (all.size() <= kFewGuests) return all;
  ++round_;
  std::erase_if(all, [&](const GuestReport& report) {
    if (!is_untroubled(report)) return false;
    const uint64_t now = checksums_[report.guest] = checksum_without_age(report);
    const auto last = before.find(report.guest);
    return last != before.end() && last->second == now &&
           (round_ + report.guest.value) % kRoundsPerRepeat != 0;
  });
  return all;
}

}  // namespace tercet::cluster
