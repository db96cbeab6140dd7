#include "controller/state/agreed_calendar.h"

namespace tercet::controller {
namespace {

// Requires: there are some.
Duration median_nearest_to_zero(std::vector<Duration> leads) {
  std::ranges::sort(leads);
  return std::clamp(0ns, leads[(leads.size() - 1) / 2], leads[leads.size() / 2]);
}

}  // namespace

bool awaits_calendars(const ClusterState& state, const FailureDetector& detector) {
  std::map<std::string, bool> is_heard;
  const auto count = [&](Role role, const cluster::NodeRecord& record) {
    const NodeStatus node = detector.status_of(role, record.id);
    if (node.liveness != Liveness::kDown) is_heard[record.machine] |= node.calendar.has_value();
  };
  for (const auto& [id, record] : state.hosts()) count(Role::kHost, record);
  for (const auto& [id, record] : state.gateways()) count(Role::kGateway, record);
  const size_t unheard =
      std::ranges::count_if(is_heard, [](const auto& each) { return !each.second; });
  return unheard > 0 && 2 * (unheard + 1) >= is_heard.size();
}

WallTime agreed_calendar(Loop& loop, const ClusterState& state, const FailureDetector& detector) {
  constexpr Duration kTolerance = 1s;
  constexpr Duration kFarthest = 24h * 365 * 100;  // A broken host may name any date.
  const WallTime own = loop.wall_time();
  std::map<std::string, std::vector<Duration>> by_machine;
  const auto count = [&](Role role, const cluster::NodeRecord& record) {
    const NodeStatus node = detector.status_of(role, record.id);
    if (node.liveness == Liveness::kDown) return;
    std::vector<Duration>& leads = by_machine[record.machine];
    if (!node.calendar) return;
    leads.push_back(std::clamp(*node.calendar, own - kFarthest, own + kFarthest) - own +
                    (loop.now() - node.calendar_heard_at));
  };
  for (const auto& [id, record] : state.hosts()) count(Role::kHost, record);
  for (const auto& [id, record] : state.gateways()) count(Role::kGateway, record);
  if (by_machine.empty()) return own;

  std::vector<Duration> votes;
  votes.reserve(by_machine.size());
  for (const auto& [machine, leads] : by_machine)
    votes.push_back(leads.empty() ? 0ns : median_nearest_to_zero(leads));
  const Duration lead = median_nearest_to_zero(std::move(votes));
  return abs(lead) > kTolerance ? own + lead : own;
}

}  // namespace tercet::controller
