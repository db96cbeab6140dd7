#include "controller/state/held_names.h"

#include "cluster/records/keys.h"
#include "controller/policy/timings.h"

namespace tercet::controller {

using namespace cluster;

HeldNames::HeldNames(const Context& context, const ClusterState& state, Register& records)
    : context_(context), state_(state), register_(records) {
  for (const auto& [key, value] : records.under(keys::kHeldNames)) follow(key);
}

void HeldNames::follow(const std::string& key) {
  if (!key.starts_with(keys::kHeldNames)) return;
  const Store::Item item = register_.get(key);
  if (!item.value) return;
  // If nobody can tell whose it was, it is held from every tenant.
  const auto record = context_.read<HeldNameRecord>(item).if_sound();
  const Tenant tenant = record ? record->tenant : Tenant();
  const std::string name = key.substr(keys::kHeldNames.size());
  const auto known = by_name_.find(name);
  if (known == by_name_.end() || known->second->tenant != tenant) enter(name, tenant);
}

void HeldNames::enter(const std::string& name, const Tenant& tenant) {
  if (const auto old = by_name_.extract(name)) holds_.erase(old.mapped());
  by_name_[name] = holds_.insert({tenant, context_.loop.now() + timings::kNameHold, name}).first;
}

void HeldNames::hold(const std::string& name, const Tenant& tenant) {
  enter(name, tenant);
  register_.begin_step();
  register_.write(keys::kHeldNames + name, HeldNameRecord{tenant});
  const auto oldest = holds_.lower_bound({tenant, RealTime::min()});
  if (std::distance(oldest, holds_.lower_bound({tenant, RealTime::max()})) > kMostOfTenant) {
    release(std::string(oldest->name));
  }
}

void HeldNames::release(const std::string& name) {
  const auto hold = by_name_.extract(name);
  if (!hold) return;
  holds_.erase(hold.mapped());
  register_.begin_step();
  register_.put(keys::kHeldNames + name, std::nullopt);
}

bool HeldNames::is_held_from(const std::string& name, const Tenant& tenant) const {
  // A node that was away may have brought back a hold that had ended.
  if (const Guest* bearer = state_.find(name); bearer && bearer->tenant() == tenant) return false;
  const auto hold = by_name_.find(name);
  return hold != by_name_.end() && hold->second->tenant != tenant;
}

// A few at a time, since all that a new leader has read end together.
void HeldNames::tick() {
  constexpr size_t kMostInSweep = 256;
  const RealTime now = context_.loop.now();
  if (now < next_sweep_) return;
  next_sweep_ = now + timings::kNameSweepPeriod;
  std::vector<std::string> ended;
  for (const Hold& hold : holds_) {
    if (hold.until <= now && ended.size() < kMostInSweep) ended.push_back(hold.name);
  }
  for (const std::string& name : ended) release(name);
}

}  // namespace tercet::controller
