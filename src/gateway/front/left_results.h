// The results of calls that ended after their guest had left this gateway. Its next may ask.
#pragma once

#include <deque>
#include <map>

#include "common/base/time.h"
#include "gateway/core/call_news.h"

namespace tercet::front {

class LeftResults {
 public:
  // The oldest are dropped beyond these. Their calls then end as if this gateway had died.
  static constexpr Duration kLifetime = 2min;
  static constexpr size_t kMaxBytes = 16 << 20;

  void keep(const gateway::CallId& id, const Response& result, Epoch alone_through, RealTime now);
  // Its views last until the next keep().
  gateway::CallNews find(const gateway::CallId& id) const;

 private:
  std::map<gateway::CallId, Bytes> results_;  // Each an encoded CallNews.
  std::deque<std::pair<RealTime, gateway::CallId>> by_age_;
  size_t bytes_ = 0;
};

}  // namespace tercet::front
