#include "archiver/core/site_watcher.h"

#include "cluster/membership/module_fetcher.h"
#include "cluster/membership/site_id.h"
#include "cluster/membership/uplink.h"
#include "cluster/records/keys.h"
#include "common/base/codec.h"
#include "common/base/hash.h"

namespace tercet::archive {
namespace {

namespace keys = cluster::keys;

constexpr Duration kRegisterPeriod = 1s;

}  // namespace

SiteWatcher::SiteWatcher(const cluster::Context& context, cluster::ArchiverRecord self,
                         ArchiveStore& store, Seal seal, Task on_set_changed)
    : context_(context),
      own_key_(keys::kArchivers + self.id),
      self_(self),
      store_(store),
      seal_(std::move(seal)),
      on_set_changed_(std::move(on_set_changed)),
      mirror_(context, keys::kState, std::bind_front(&SiteWatcher::follow, this)),
      register_timer_(context.loop.make_timer([this] { register_self(); })) {
  self.incarnation = cluster::draw_incarnation(context.loop);
  self.started = context.loop.wall_time();
  self.formats = context.formats;
  own_record_ = cluster::print_record(self);
  register_self();
}

std::string SiteWatcher::site() const { return cluster::site_id(mirror_); }

bool SiteWatcher::is_registered() const {
  return !site().empty() && mirror_.get(own_key_).value == own_record_;
}

ListedSet SiteWatcher::own_set() const {
  ListedSet set{.size = self_.set_size};
  if (mirror_.revision() > 0) set.format = kOldestFormat;
  if (const auto format = cluster::parse_record<cluster::FormatRecord>(
          mirror_.get(keys::kFormat).value.value_or(""))) {
    set.format = Format{format->number};
  }
  for (const Store::Item& item : mirror_.under(keys::kForgottenArchivers))
    set.forgotten.insert(item.key.substr(keys::kForgottenArchivers.size()));
  for (const Store::Item& item : mirror_.under(keys::kArchivers)) {
    const auto other = cluster::parse_record<cluster::ArchiverRecord>(item.value.value_or(""));
    if (other && other->set != self_.set) set.forgotten.insert(other->id);
    if (!other || other->set != self_.set || other->id == self_.id) continue;
    set.size = std::max<size_t>(set.size, other->set_size);
    set.others.push_back({other->id, other->address});
    set.forgotten.erase(other->id);
  }
  return set;
}

bool SiteWatcher::lists(GuestId succession) const { return successions_.contains(succession); }

void SiteWatcher::register_self() {
  register_timer_->set(context_.loop.now() + kRegisterPeriod);
  // The leader's pulse changes several times a second, unless the watch has stalled.
  if (std::exchange(last_revision_, mirror_.revision()) == mirror_.revision()) mirror_.refresh();
  if (is_registered()) return;
  const auto ignore = [](const Result<Store::Outcome>&) {};
  context_.store.commit({.writes = {{own_key_, own_record_}}}, ignore);
  cluster::draw_site_id(context_);
}

void SiteWatcher::follow(const std::vector<Store::Item>& changes) {
  const auto concerns_set = [](const Store::Item& item) {
    return item.key == keys::kFormat || item.key.starts_with(keys::kArchivers) ||
           item.key.starts_with(keys::kForgottenArchivers);
  };
  if (std::ranges::any_of(changes, concerns_set)) on_set_changed_();
  witness_.follow(changes);
  for (const Store::Item& item : changes) {
    if (item.key == keys::kFormat) {
      if (const auto format =
              cluster::parse_record<cluster::FormatRecord>(item.value.value_or(""))) {
        context_.check_format(format->number);
      }
    }
    if (!item.key.starts_with(keys::kSpecs)) continue;
    const std::string name = item.key.substr(keys::kSpecs.size());
    if (guests_.contains(name)) successions_.erase(successions_.find(guests_.at(name).succession));
    if (!item.value) {
      guests_.erase(name);
    } else if (const auto spec = decode<GuestSpec>(*item.value)) {
      guests_[name] = {succession_of(*spec), spec->origin, modules_of(*spec)};
      seal_(succession_of(*spec), spec->archive.value.generation);
      record_token(*spec);
    } else {
      guests_.try_emplace(name);
    }
    if (guests_.contains(name)) successions_.insert(guests_.at(name).succession);
  }
}

cluster::PulseRecord SiteWatcher::pulse() const {
  return cluster::parse_record<cluster::PulseRecord>(mirror_.get(keys::kPulse).value.value_or(""))
      .value_or(cluster::PulseRecord{});
}

WallTime SiteWatcher::latest_calendar() const {
  return std::max(context_.loop.wall_time(), pulse().calendar);
}

// Settings come from the guest's gateway. But a token can be withdrawn while it has none.
void SiteWatcher::record_token(const GuestSpec& listed) {
  const Succession* succession = store_.catalog().find(succession_of(listed));
  if (!succession || succession->runs.empty()) return;
  GuestSpec spec = succession->runs.back().spec;
  if (spec.id != listed.id || spec.caller_token_hash == listed.caller_token_hash) return;
  spec.caller_token_hash = listed.caller_token_hash;
  store_.record(ReviseSpec{std::move(spec)});
}

std::vector<SiteRecords> SiteWatcher::former_sites() const {
  std::vector<SiteRecords> former;
  for (const auto& [id, records] : store_.catalog().sites()) {
    if (id != site()) former.push_back(records);
  }
  return former;
}

std::vector<cluster::ModuleSource> SiteWatcher::sources_of(const std::string& module) const {
  std::vector<std::string> users;
  for (const auto& [name, guest] : guests_) {
    if (std::ranges::count(guest.modules, module) > 0) users.push_back(name);
  }
  if (users.empty()) return {};
  // Drawn anew for each try, since one guest's hosts may all be down.
  const std::string& user = users[checksum(context_.loop.random_bytes(8)) % users.size()];
  const auto record = cluster::parse_record<cluster::GuestRecord>(
      mirror_.get(keys::kGuests + user).value.value_or(""));
  return cluster::module_sources_of(record ? record->assignment : Assignment{});
}

bool SiteWatcher::starts_from(const HostId& host, const std::string& blob) const {
  return std::ranges::any_of(guests_, [&](const auto& guest) {
    if (guest.second.origin != blob && std::ranges::count(guest.second.modules, blob) == 0)
      return false;
    const auto record = cluster::parse_record<cluster::GuestRecord>(
        mirror_.get(keys::kGuests + guest.first).value.value_or(""));
    return record && std::ranges::count(record->assignment.members(), host, &Member::host) > 0;
  });
}

}  // namespace tercet::archive
