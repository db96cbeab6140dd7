#include "controller/policy/deadline_policy.h"

#include <algorithm>
#include <bit>
#include <vector>

namespace tercet::controller {
namespace {

// The first load finds all memory and files cold, so its first four seconds must be outvoted.
constexpr uint32_t kFewestSamples = kFirstChoiceOfDeadline / DeadlinePolicy::kSamplePeriod;
constexpr uint32_t kMostBetweenChoices = kBetweenChoicesOfDeadline / DeadlinePolicy::kSamplePeriod;
constexpr uint32_t kMostSamples = 5min / DeadlinePolicy::kSamplePeriod;
// So that a time near the edge between two deadlines does not keep changing it.
constexpr int kPercentToShorten = 110;

// A quarter of the usual budget. Holds space slips out, so this takes half a minute of lateness.
constexpr int64_t kLateStepsOwed = 16;
// Fewer would be one or two incidents, or a debt of bits that the guest was born with.
constexpr uint64_t kLateStepsOfADebtor = 3;
// Only busy guests have steps enough to spend a budget, and most tenants have none of those.
constexpr size_t kOneTenantIn = 10;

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

bool is_spending_its_budget(const Guest& guest) {
  const Timing& timing = guest.record.spec.timing;
  const std::vector<uint64_t>& slips = guest.report->counters.slips_by_kind;
  const auto late_step = static_cast<size_t>(SlipKind::kLateStep);
  if (timing.deadline_is_fixed || late_step >= slips.size()) return false;
  return (slips[late_step] >= kLateStepsOfADebtor &&
          guest.report->leak.value.debt > kFreeLeakDebt) ||
         (slips[late_step] >= kLateStepsOwed &&
          slips_owed(timing, guest.report->slip_debt) >= kLateStepsOwed);
}

using NeedsByTenant = std::map<Tenant, std::vector<Duration>>;

Duration median_of(const NeedsByTenant& needs) {
  std::vector<Duration> votes;
  for (const auto& [tenant, times] : needs) votes.push_back(median_of(times));
  return median_of(std::move(votes));
}

}  // namespace

void DeadlinePolicy::sample(const std::map<GuestId, Guest>& guests) {
  NeedsByTenant all;
  NeedsByTenant spenders;
  for (const auto& [id, guest] : guests) {
    if (!guest.is(GuestState::kServing) || guest.report->deadline_needed == 0ns) continue;
    const Duration needed = guest.report->deadline_needed;
    all[guest.tenant()].push_back(needed);
    if (is_spending_its_budget(guest)) spenders[guest.tenant()].push_back(needed);
  }
  if (all.empty()) return;
  recent_.push_back(median_of(all));
  if (recent_.size() > kMostSamples) recent_.pop_front();

  const bool is_too_short = spenders.size() * kOneTenantIn >= all.size();
  if (is_too_short && has_met_its_first_load()) {
    recent_.erase(recent_.begin(), recent_.end() - kFewestSamples);
    samples_taken_ = since_choice_ = kFewestSamples - 1;
  }
  samples_taken_ = std::min(samples_taken_ + 1, 4 * kMostSamples);
  record_.samples = std::bit_floor(samples_taken_);
  const uint32_t age_at_last_choice = samples_taken_ - ++since_choice_;
  if (since_choice_ < std::clamp(age_at_last_choice, kFewestSamples, kMostBetweenChoices)) return;
  since_choice_ = 0;
  record_.deadline = choose(is_too_short ? median_of(spenders) : 0ns);
}

bool DeadlinePolicy::has_met_its_first_load() const {
  if (samples_taken_ >= kMostSamples || recent_.size() < kFewestSamples) return false;
  const std::vector latest(recent_.end() - kFewestSamples, recent_.end());
  return std::ranges::min(latest) > 2 * record_.deadline && median_of(latest) <= kDeadlines.back();
}

Duration DeadlinePolicy::choose(Duration needed_by_spenders) const {
  const Duration usual = median_of(std::vector(recent_.begin(), recent_.end()));
  if (usual > kDeadlines.back() && recent_.size() < kMostSamples) return record_.deadline;
  return std::clamp(record_.deadline, shortest_listed(std::min(usual, needed_by_spenders)),
                    shortest_listed(usual * kPercentToShorten / 100));
}

}  // namespace tercet::controller
