#include "controller/past/held_names.h"

#include "cluster/records/keys.h"
#include "controller/policy/timings.h"

namespace tercet::controller {

using namespace cluster;

HeldNames::HeldNames(const Context& context, const ClusterState& state, Register& records,
                     Past& past)
    : context_(context), state_(state), register_(records), past_(past) {
  for (const auto& [key, value] : records.under(keys::kHeldNames)) follow(key);
}

void HeldNames::follow(const std::string& key) {
  if (!key.starts_with(keys::kHeldNames)) return;
  const Store::Item item = register_.get(key);
  const std::string name = key.substr(keys::kHeldNames.size());
  if (!item.value) {
    if (const auto ended = by_name_.extract(name)) holds_.erase(ended.mapped());
    return;
  }
  // If nobody can tell whose it was, it is held from every tenant.
  const auto record = context_.read<HeldNameRecord>(item).if_sound();
  const Tenant tenant = record ? record->tenant : Tenant();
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
  delete_packed(name);
  if (count_unpacked(tenant) <= kMostOfTenant) return;
  register_.begin_step();
  delete_own_key(std::string(holds_.lower_bound({tenant, RealTime::min()})->name));
}

size_t HeldNames::count_unpacked(const Tenant& tenant) const {
  return std::distance(holds_.lower_bound({tenant, RealTime::min()}),
                       holds_.lower_bound({tenant, RealTime::max()}));
}

void HeldNames::release(const std::string& name) {
  delete_packed(name);
  if (!by_name_.contains(name)) return;
  register_.begin_step();
  delete_own_key(name);
}

void HeldNames::delete_own_key(const std::string& name) {
  holds_.erase(by_name_.extract(name).mapped());
  register_.put(keys::kHeldNames + name, std::nullopt);
}

void HeldNames::delete_packed(const std::string& name) {
  const std::optional<PastPages::Found> found = past_.names().find(past_key_of(name));
  if (!found) return;
  register_.begin_step();
  past_.names().replace(found->tenant, found->entry.key, std::nullopt);
}

// A page stays until the last of its holds has ended.
bool HeldNames::is_held_from(const std::string& name, const Tenant& tenant) const {
  // A node that was away may have brought back a hold that had ended.
  if (const Guest* bearer = state_.find(name); bearer && bearer->tenant() == tenant) return false;
  if (const auto hold = by_name_.find(name); hold != by_name_.end())
    return hold->second->tenant != tenant;
  const std::optional<PastPages::Found> packed = past_.names().find(past_key_of(name));
  return packed && packed->tenant != tenant &&
         context_.loop.now() < packed->since + timings::kNameHold &&
         packed->later + count_unpacked(packed->tenant) < kMostOfTenant;
}

void HeldNames::tick() {
  // A leader of format 5 reads no pages.
  if (format_rules::has_register(state_.format())) {
    for (size_t due = past_.count_due(holds_.size()); due > 0; --due) pack_oldest();
  }
  if (context_.loop.now() < next_sweep_) return;
  next_sweep_ = context_.loop.now() + timings::kNameSweepPeriod;
  sweep();
}

void HeldNames::pack_oldest() {
  const auto [tenant, until, name] = *holds_.begin();
  PastPages& pages = past_.names();
  delete_packed(name);
  register_.begin_step();
  pages.add(tenant, {past_key_of(name)}, until - timings::kNameHold);
  delete_own_key(name);
  if (pages.size_without_oldest(tenant).entries >= kMostOfTenant) pages.drop_oldest(tenant);
}

// A few at a time, since all that a new leader has read end together.
void HeldNames::sweep() {
  constexpr size_t kMostInSweep = 256;
  const RealTime now = context_.loop.now();
  std::vector<std::string> ended;
  for (const Hold& hold : holds_) {
    if (hold.until <= now && ended.size() < kMostInSweep) ended.push_back(hold.name);
  }
  for (const std::string& name : ended) release(name);

  PastPages& pages = past_.names();
  for (const Tenant& tenant : pages.tenants()) {
    if (register_.has_backlog()) return;
    if (now < pages.newest_in_oldest_page(tenant) + timings::kNameHold) continue;
    register_.begin_step();
    pages.drop_oldest(tenant);
  }
}

}  // namespace tercet::controller
