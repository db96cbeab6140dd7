#include "controller/policy/deadline_policy.h"

#include <algorithm>
#include <bit>
#include <vector>

namespace tercet::controller {
namespace {

// The first load finds all memory and files cold, so its first four seconds must be outvoted.
constexpr uint32_t kFewestSamples = 5;
constexpr uint32_t kMostSamples = 5min / DeadlinePolicy::kSamplePeriod;
// So that a time near the edge between two deadlines does not keep changing it.
constexpr int kPercentToShorten = 110;

// Of two, the lower, so that one tenant cannot lengthen the other's deadline.
Duration median_of(std::vector<Duration> times) {
  const auto middle = times.begin() + (std::ssize(times) - 1) / 2;
  std::ranges::nth_element(times, middle);
  return *middle;
}

Duration shortest_listed(Duration needed) {
  const auto listed = std::ranges::lower_bound(kDeadlines, needed);
  return listed == kDeadlines.end() ? kDeadlines.back() : *listed;
}

}  // namespace

void DeadlinePolicy::sample(const std::map<GuestId, Guest>& guests) {
  std::map<Tenant, std::vector<Duration>> by_tenant;
  for (const auto& [id, guest] : guests) {
    if (!guest.is(GuestState::kServing) || guest.report->deadline_needed == 0ns) continue;
    by_tenant[guest.tenant()].push_back(guest.report->deadline_needed);
  }
  if (by_tenant.empty()) return;
  std::vector<Duration> votes;
  for (auto& [tenant, times] : by_tenant) votes.push_back(median_of(std::move(times)));
  recent_.push_back(median_of(std::move(votes)));
  if (recent_.size() > kMostSamples) recent_.pop_front();

  samples_taken_ = std::min(samples_taken_ + 1, 4 * kMostSamples);
  record_.samples = std::bit_floor(samples_taken_);
  if (++since_change_ < std::clamp(samples_taken_ / 2, kFewestSamples, kMostSamples)) return;
  const Duration chosen = choose();
  if (chosen == record_.deadline) return;
  record_.deadline = chosen;
  since_change_ = 0;
}

Duration DeadlinePolicy::choose() const {
  const Duration usual = median_of({recent_.begin(), recent_.end()});
  if (usual > kDeadlines.back() && recent_.size() < kMostSamples) return record_.deadline;
  return std::clamp(record_.deadline, shortest_listed(usual),
                    shortest_listed(usual * kPercentToShorten / 100));
}

}  // namespace tercet::controller
