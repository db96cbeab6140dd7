#include "controller/core/held_names.h"

#include <algorithm>

#include "cluster/membership/keys.h"
#include "controller/policy/timings.h"

namespace tercet::controller {

using namespace cluster;

HeldNames::HeldNames(const Context& context, const Mirror& mirror, CommitChain& chain,
                     const ClusterState& state, Health::Heartbeats heartbeats)
    : context_(context), chain_(chain), state_(state), heartbeats_(std::move(heartbeats)) {
  for (const Store::Item& item : mirror.under(keys::kHeldNames)) {
    if (const auto record = context.read<HeldNameRecord>(item)) {
      enter(item.key.substr(keys::kHeldNames.size()), *record);
    }
  }
}

void HeldNames::enter(const std::string& name, const HeldNameRecord& record) {
  const Tenant& tenant = record.tenant;
  unheard_.erase(name);
  const size_t enough = record.one_is_enough ? 1 : kQuorum;
  if (record.unheard.size() >= enough)
    unheard_[name] = {record.unheard, enough, context_.loop.now()};
  if (const auto old = by_name_.extract(name)) holds_.erase(old.mapped());
  by_name_[name] = holds_.insert({tenant, context_.loop.now() + timings::kNameHold, name}).first;
}

void HeldNames::hold(const Guest& guest) {
  const Tenant& tenant = guest.tenant();
  HeldNameRecord record{.tenant = tenant, .one_is_enough = guest.assignment().seats.size() == 1};
  for (const HostId& seat : guest.assignment().seat_hosts()) {
    if (!guest.assignment().fresh && !guest.has_forgotten(seat)) record.unheard.push_back(seat);
  }
  enter(guest.name(), record);
  chain_.append({{keys::kHeldNames + guest.name(), print_record(record)}});
  const auto oldest = holds_.lower_bound({tenant, RealTime::min()});
  if (std::distance(oldest, holds_.lower_bound({tenant, RealTime::max()})) > kMostOfTenant) {
    release(std::string(oldest->name));
  }
}

void HeldNames::release(const std::string& name) {
  const auto hold = by_name_.extract(name);
  if (!hold) return;
  holds_.erase(hold.mapped());
  unheard_.erase(name);
  chain_.append({{keys::kHeldNames + name, std::nullopt}});
}

bool HeldNames::is_held_from(const std::string& name, const Tenant& tenant) const {
  const auto hold = by_name_.find(name);
  return hold != by_name_.end() && hold->second->tenant != tenant;
}

// A link that has closed proves nothing: either end closes one that has long been silent. But no
// guest serves without a gateway, and a gateway that is heard follows etcd.
std::vector<HostId> HeldNames::may_still_serve_on(const std::string& name) const {
  const auto is_silent = [&](Role role, const std::string& id) {
    const NodeStatus node = heartbeats_(role, id);
    return node.incarnation != 0 && (node.liveness != Liveness::kUp || node.overdue);
  };
  const auto found = unheard_.find(name);
  if (found == unheard_.end() || std::ranges::none_of(state_.gateways(), [&](const auto& gateway) {
        return is_silent(Role::kGateway, gateway.first.value);
      })) {
    return {};
  }
  std::vector<HostId> silent = found->second.seats;
  std::erase_if(silent, [&](const HostId& seat) { return !is_silent(Role::kHost, seat.value); });
  return silent.size() >= found->second.enough ? silent : std::vector<HostId>();
}

// A host that is still up so long after the stop has followed etcd past it.
void HeldNames::forget_those_who_heard() {
  for (auto next = unheard_.begin(); next != unheard_.end();) {
    const auto at = next++;
    auto& [name, unheard] = *at;
    std::erase_if(unheard.seats, [since = unheard.since, this](const HostId& seat) {
      const NodeStatus host = heartbeats_(Role::kHost, seat.value);
      return host.incarnation == 0 ||
             (host.liveness == Liveness::kUp && host.heard_at > since + 2 * timings::kMaxEtcdLag);
    });
    if (unheard.seats.size() >= unheard.enough) continue;
    const HeldNameRecord record{by_name_.at(name)->tenant};
    chain_.append({{keys::kHeldNames + name, print_record(record)}});
    unheard_.erase(at);
  }
}

// A few at a time, since all that a new leader has read end together.
void HeldNames::tick() {
  constexpr size_t kMostInSweep = 256;
  const RealTime now = context_.loop.now();
  forget_those_who_heard();
  if (now < next_sweep_) return;
  next_sweep_ = now + timings::kNameSweepPeriod;
  std::vector<std::string> ended;
  for (const Hold& hold : holds_) {
    if (hold.until <= now && ended.size() < kMostInSweep) ended.push_back(hold.name);
  }
  for (const std::string& name : ended) release(name);
}

}  // namespace tercet::controller
