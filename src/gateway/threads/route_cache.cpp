#include "gateway/threads/route_cache.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "platform/http/headers.h"

namespace tercet::gateway {
namespace {

front::Directory::Location location_of(const RouteTable::Route& route) {
  if (route.is_barred) return front::Directory::Misdirected{};
  return front::Directory::Here{&route.spec, route.ticket_key};
}

}  // namespace

void RouteCache::refresh() {
  is_complete_ = table_.is_complete;
  fresh_until_ = table_.fresh_until;
  are_all_listed_ = table_.are_all_listed;
  if (const uint64_t version = table_.version(); std::exchange(version_, version) == version)
    return;
  routes_.clear();
  by_host_.clear();
  last_other_host_.clear();
  has_host_names_ = table_.has_host_names();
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
    auto route = table_.find(name);
    if (!route) route = table_.find_shard(name);
    if (!route) return is_complete_ ? Location(Unknown{}) : Unsure{};
    const GuestSpec& spec = route->spec;
    found = routes_.emplace(spec.name == name ? spec.name : spec.shard.value->service, route).first;
  }
  return location_of(*found->second);
}

front::Directory::Location RouteCache::locate_by_host(ByteView headers) const {
  if (!is_complete_) return Unsure{};
  if (!has_host_names_) return Unknown{};
  const ByteView host = http::find_header(headers, "host").value_or("");
  host_ = host.substr(0, host.find(':'));
  if (host_.ends_with('.')) host_.pop_back();
  absl::AsciiStrToLower(&host_);
  if (host_ == last_other_host_) return Unknown{};

  auto found = by_host_.find(ByteView(host_));
  if (found == by_host_.end()) {
    const auto route = table_.find_by_host(host_);
    if (!route) {
      last_other_host_ = host_;
      return Unknown{};
    }
    found = by_host_.emplace(route->spec.host_name, route).first;
  }
  return location_of(*found->second);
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
