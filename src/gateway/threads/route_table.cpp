#include "gateway/threads/route_table.h"

namespace tercet::gateway {

void RouteTable::set(const std::string& name, std::shared_ptr<const Route> route) {
  const std::lock_guard lock(mutex_);
  ++version_;
  if (const auto old = routes_.extract(name)) local_.erase(old.mapped()->spec.id);
  if (!route) return;
  if (route->local) local_[route->spec.id] = route->spec.timing.tick;
  routes_.emplace(name, std::move(route));
}

std::shared_ptr<const RouteTable::Route> RouteTable::find(ByteView name) const {
  const std::lock_guard lock(mutex_);
  const auto found = routes_.find(name);
  return found == routes_.end() ? nullptr : found->second;
}

RouteTable::LocalGuests RouteTable::local_guests() const {
  const std::lock_guard lock(mutex_);
  return local_;
}

}  // namespace tercet::gateway
