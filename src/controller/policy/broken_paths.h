// Which paths from a gateway to a host are broken, or too slow to be of use.
//
// A gateway says which hosts give it no timely answer. That alone may mean that they are dead, or
// stalled. It is the path's fault if the leader has had a punctual heartbeat from the host in the
// middle of that time.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "common/model/assignment.h"
#include "controller/policy/liveness.h"

namespace tercet::controller {

class BrokenPaths {
 public:
  // Replaces what that gateway said before.
  void on_report(const GatewayId& gateway, const std::vector<HostId>& unreached,
                 const std::function<NodeStatus(const HostId&)>& status_of, RealTime now);
  // Forgets what has not been repeated.
  void expire(RealTime now);

  bool is_broken(const GatewayId& gateway, const HostId& host) const;

 private:
  struct Path {
    RealTime pinged_at;
    bool is_confirmed = false;
  };
  struct Report {
    RealTime heard_at;
    std::map<HostId, Path> paths;
  };

  std::map<GatewayId, Report> reports_;
};

}  // namespace tercet::controller
