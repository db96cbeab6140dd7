#include "controller/policy/broken_paths.h"

#include "controller/policy/timings.h"

namespace tercet::controller {

void BrokenPaths::on_report(const GatewayId& gateway, const std::vector<HostId>& unreached,
                            const std::function<NodeStatus(const HostId&)>& status_of,
                            RealTime now) {
  Report& report = reports_[gateway];
  const std::map<HostId, Path> before = std::exchange(report, {now}).paths;
  for (const HostId& host : unreached) {
    const auto known = before.find(host);
    Path& path = report.paths[host] =
        known == before.end() ? Path{now - kPingPatience} : known->second;
    const NodeStatus status = status_of(host);
    const bool is_punctual = status.liveness == Liveness::kUp && !status.overdue &&
                             status.load.delay < timings::kPathMargin &&
                             status.load.strained_at < now - timings::kStormWindow;
    const bool was_heard_meanwhile = status.heard_at > path.pinged_at + timings::kPathMargin &&
                                     status.heard_at < now - timings::kPathMargin;
    path.is_confirmed = is_punctual && (path.is_confirmed || was_heard_meanwhile);
  }
}

void BrokenPaths::expire(RealTime now) {
  std::erase_if(reports_, [&](const auto& entry) {
    return now - entry.second.heard_at > timings::kMessageDelay;
  });
}

bool BrokenPaths::is_broken(const GatewayId& gateway, const HostId& host) const {
  const auto report = reports_.find(gateway);
  if (report == reports_.end()) return false;
  const auto path = report->second.paths.find(host);
  return path != report->second.paths.end() && path->second.is_confirmed;
}

}  // namespace tercet::controller
