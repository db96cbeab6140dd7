#include "cluster/membership/directory_follower.h"

#include "cluster/membership/record_checks.h"
#include "cluster/records/keys.h"

namespace tercet::cluster {

DirectoryFollower::DirectoryFollower(const Context& context, GatewayId gateway,
                                     Mirror::OnChanges on_changes)
    : context_(context), gateway_(std::move(gateway)), on_changes_(std::move(on_changes)) {
  gateways_.emplace(context_, keys::kGateways,
                    [this](const auto& changes) { pass_on(*gateways_, changes); });
  open_directory();
}

void DirectoryFollower::open_directory() {
  owners_.emplace(context_, keys::kDirectory,
                  [this](const auto& changes) { pass_on(*owners_, changes); });
  owned_.emplace(context_, keys::owned_by(gateway_),
                 [this](const auto& changes) { pass_on(*owned_, changes); });
}

void DirectoryFollower::refresh() {
  for (std::optional<Mirror>* mirror : {&gateways_, &owners_, &owned_, &format5_routes_}) {
    if (*mirror) (*mirror)->refresh();
  }
}

void DirectoryFollower::foresee(std::vector<Store::Item> records) {
  for (std::optional<Mirror>* mirror : {&owned_, &owners_, &format5_routes_}) {
    if (!*mirror) continue;
    std::vector<Store::Item> its;
    for (const Store::Item& item : records) {
      if (item.key.starts_with((*mirror)->prefix())) its.push_back(item);
    }
    if (!its.empty()) (*mirror)->foresee(std::move(its));
  }
}

void DirectoryFollower::pass_on(const Mirror& from, const std::vector<Store::Item>& changes) {
  if (source_ && (&from == source_ || &from == &*gateways_ || source_ == &*owners_)) {
    std::vector<Store::Item> routes;
    for (const Store::Item& item : changes) {
      if (auto route = as_route(from, item)) routes.push_back(std::move(*route));
    }
    publish(routes);
  }
  const bool is_whole = owners_->get(keys::kDirectoryIsWhole).value.has_value();
  if (!source_ || is_whole != (source_ == &*owners_))
    context_.loop.defer(lifetime_.guard([this] { choose_source(); }));
}

// Each source is listed after the last was left, so no record goes back in time.
void DirectoryFollower::choose_source() {
  if (owners_->revision() == 0) return;
  const bool is_whole = owners_->get(keys::kDirectoryIsWhole).value.has_value();
  if (is_whole && format5_routes_) {
    leave_source();
    format5_routes_.reset();
    return open_directory();
  }
  if (!is_whole && !format5_routes_) {
    leave_source();
    format5_routes_.emplace(context_, keys::kRoutes,
                            [this](const auto& changes) { pass_on(*format5_routes_, changes); });
  }
  Mirror& chosen = is_whole ? *owners_ : *format5_routes_;
  if (source_ || chosen.revision() == 0 || owned_->revision() == 0 || gateways_->revision() == 0)
    return;

  source_ = &chosen;
  std::vector<Store::Item> routes = gateways_->under(keys::kGateways);
  for (const Store::Item& item : chosen.under(chosen.prefix())) {
    if (auto route = as_route(chosen, item)) routes.push_back(std::move(*route));
  }
  for (const Store::Item& route : routes) doubted_.erase(route.key);
  for (const std::string& key : std::exchange(doubted_, {})) routes.push_back({key});
  publish(routes);
}

void DirectoryFollower::leave_source() {
  const Mirror* left = std::exchange(source_, nullptr);
  if (!left) return;
  for (const Store::Item& item : left->under(left->prefix())) {
    if (const auto route = as_route(*left, item)) doubted_.insert(route->key);
  }
  for (const Store::Item& item : gateways_->under(keys::kGateways)) doubted_.insert(item.key);
}

std::optional<Store::Item> DirectoryFollower::as_route(const Mirror& from, Store::Item item) const {
  if (&from == &*owned_) return Store::Item{keys::kGuests + keys::last_part_of(item.key)};
  if (&from == &*owners_) item.key = keys::kRoutes + item.key.substr(keys::kDirectory.size());
  if (item.key.starts_with(keys::kGateways) && &from != &*gateways_) return std::nullopt;
  return item;
}

void DirectoryFollower::publish(const std::vector<Store::Item>& routes) {
  revision_ = source_->revision();
  for (const auto& [key, value, modified] : routes) {
    if (key.find('/', keys::kRoutes.size()) != std::string::npos) continue;
    marks_.erase(key);
    if (value) marks_.insert(key);
  }
  on_changes_(routes);
}

std::optional<Reading<GuestRecord>> DirectoryFollower::read_guest(const std::string& name,
                                                                  uint64_t incarnation) const {
  if (!source_) return std::nullopt;
  const auto unless_foreseen = [&](Reading<GuestRecord> reading, const Store::Item& record) {
    const bool may_lack_its_spec = reading.is_damaged() && record.modified > source_->revision();
    return may_lack_its_spec ? std::nullopt : std::optional(std::move(reading));
  };
  if (source_ != &*owners_)
    return unless_foreseen(cluster::read_guest(*source_, name), source_->get(keys::kGuests + name));

  const Store::Item entry = owners_->get(keys::in_directory(keys::kGuests) + name);
  const Store::Item spec = owners_->get(keys::in_directory(keys::kSpecs) + name);
  if (!entry.value && !spec.value) return Reading<GuestRecord>();
  const Result<OwnerRecord> owner = parse_record<OwnerRecord>(entry.value.value_or(""));
  if (!owner) return unless_foreseen(Reading<GuestRecord>(tl::unexpected(owner.error())), entry);
  if (owner->gateway != gateway_ || owner->gateway_incarnation != incarnation)
    return unless_foreseen(Reading(join_spec(owner->as_guest(), spec, check_spec_of)), entry);

  const Store::Item own = owned_->get(keys::owned_by(gateway_) + name);
  if (!own.value) return std::nullopt;
  Result<GuestRecord> record = parse_record<GuestRecord>(*own.value);
  if (record && !owner->describes(*record)) return std::nullopt;
  if (record) record = join_spec(std::move(*record), spec, check_guest);
  return unless_foreseen(Reading(std::move(record)), entry);
}

}  // namespace tercet::cluster
