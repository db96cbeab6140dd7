#include "gateway/threads/route_cache.h"

#include <algorithm>

namespace tercet::gateway {

void RouteCache::refresh() {
  if (const uint64_t version = table_.version(); std::exchange(version_, version) == version)
    return;
  routes_.clear();
  local_ = table_.local_guests();
  ticks_.clear();
  for (const auto& [guest, tick] : local_) {
    if (std::ranges::count(ticks_, tick) == 0) ticks_.push_back(tick);
  }
  if (ticks_.empty() || std::ranges::min(ticks_) > kLongestTick) ticks_.push_back(kLongestTick);
  std::ranges::sort(ticks_);
}

front::Directory::Location RouteCache::locate(ByteView name) const {
  auto found = routes_.find(name);
  if (found == routes_.end()) {
    const bool is_complete = table_.is_complete;
    const auto route = table_.find(name);
    if (!route) return is_complete ? Location(Unknown{}) : Unsure{};
    found = routes_.emplace(route->spec.name, route).first;
  }
  const RouteTable::Route& route = *found->second;
  if (route.local) return Here{&route.spec};
  return route.owner_url.empty() ? Location(Unsure{}) : Elsewhere{route.owner_url};
}

// It needs neither etcd nor a controller once it has started. If it did, their loss would take
// every gateway out of its load balancer at once.
bool RouteCache::is_healthy() const { return table_.is_complete && !table_.is_leaving; }

RealTime RouteCache::tick_after(RealTime time) const {
  RealTime next = RealTime::max();
  for (const Duration tick : ticks_) next = std::min(next, round_down(time, tick) + tick);
  return next;
}

RealTime RouteCache::tick_until(RealTime time) const {
  RealTime last = RealTime::min();
  for (const Duration tick : ticks_) last = std::max(last, round_down(time, tick));
  return last;
}

}  // namespace tercet::gateway
