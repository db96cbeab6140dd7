#include "gateway/threads/route_table.h"
#include "common/model/shard_choice.h"

namespace tercet::gateway {

void RouteTable::set(const std::string& name, std::shared_ptr<const Route> route) {
  const std::lock_guard lock(mutex_);
  ++version_;
  if (const auto old = routes_.extract(name)) {
    local_.erase(old.mapped()->spec.id);
    // Its successor may have been set first.
    const auto named = by_host_.find(old.mapped()->spec.host_name);
    if (named != by_host_.end() && named->second == old.mapped()) {
      by_host_.erase(named);
      const std::optional<Shard>& shard = old.mapped()->spec.shard.value;
      const auto other = shard ? find_shard_while_locked(shard->service) : nullptr;
      if (other && !other->spec.host_name.empty()) by_host_[other->spec.host_name] = other;
    }
  }
  if (!route) return;
  if (route->local) local_[route->spec.id] = route->spec.timing.tick;
  if (!route->spec.host_name.empty()) by_host_[route->spec.host_name] = route;
  routes_.emplace(name, std::move(route));
}

std::shared_ptr<const RouteTable::Route> RouteTable::find(ByteView name) const {
  const std::lock_guard lock(mutex_);
  const auto found = routes_.find(name);
  return found == routes_.end() ? nullptr : found->second;
}

std::shared_ptr<const RouteTable::Route> RouteTable::find_shard(ByteView service) const {
  const std::lock_guard lock(mutex_);
  return find_shard_while_locked(service);
}

std::shared_ptr<const RouteTable::Route> RouteTable::find_shard_while_locked(
    ByteView service) const {
  const auto found = find_shard_of(
      routes_, service, [](const auto& route) -> const GuestSpec& { return route->spec; });
  return found == routes_.end() ? nullptr : found->second;
}

std::shared_ptr<const RouteTable::Route> RouteTable::find_by_host(ByteView host_name) const {
  const std::lock_guard lock(mutex_);
  const auto found = by_host_.find(host_name);
  return found == by_host_.end() ? nullptr : found->second;
}

bool RouteTable::has_host_names() const {
  const std::lock_guard lock(mutex_);
  return !by_host_.empty();
}

RouteTable::LocalGuests RouteTable::local_guests() const {
  const std::lock_guard lock(mutex_);
  return local_;
}

}  // namespace tercet::gateway
