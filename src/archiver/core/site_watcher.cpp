#include "archiver/core/site_watcher.h"

#include <absl/strings/numbers.h>

#include "archiver/store/sealed_file.h"
#include "cluster/archive/site_list.h"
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
constexpr Duration kPublishPeriod = 5s;
constexpr Duration kRememberPeriod = 100ms;

bool belongs_in_site_records(const std::string& key) {
  return cluster::LastingRecords::covers(key) &&
         !key.starts_with(cluster::LastingRecords::kFolderMarks);
}

std::string last_block_key(const std::string& archiver) {
  return std::string(cluster::LastingRecords::kFolderMarks) + archiver;
}

cluster::MemoryPlace place_in(ArchiveStore& store) {
  const auto decrypt = [key = store.key()](ByteView sealed) -> Result<Bytes> {
    if (auto plain = open_block(key, sealed)) return std::move(*plain);
    return fail("it is damaged");
  };
  return {
      {std::shared_ptr<Disk>(), &store.disk()}, std::bind_front(seal_block, store.key()), decrypt};
}

}  // namespace

SiteWatcher::SiteWatcher(const cluster::Context& context, cluster::ArchiverRecord self,
                         ArchiveStore& store, Seal seal)
    : context_(context),
      own_key_(keys::kArchivers + self.id),
      self_(self),
      store_(store),
      seal_(std::move(seal)),
      mirror_(context, keys::kState, std::bind_front(&SiteWatcher::follow, this)),
      lineages_(context, mirror_, self.id, place_in(store)),
      memory_timer_(context.loop.make_timer([this] { remember(); })),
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

OwnSet SiteWatcher::own_set() const {
  OwnSet set{self_.id, self_.set_size};
  if (!has_current_peers_) return set;
  for (const Store::Item& item : mirror_.under(keys::kArchivers)) {
    const auto other = cluster::parse_record<cluster::ArchiverRecord>(item.value.value_or(""));
    if (!other || other->set != self_.set || other->id == self_.id) continue;
    set.size = std::max<size_t>(set.size, other->set_size);
    set.peers.push_back({other->id, other->address});
  }
  return set;
}

bool SiteWatcher::lists(GuestId succession) const {
  return std::ranges::any_of(
      guests_, [&](const auto& guest) { return guest.second.succession == succession; });
}

void SiteWatcher::register_self() {
  register_timer_->set(context_.loop.now() + kRegisterPeriod);
  // The leader's pulse changes several times a second, unless the watch has stalled.
  if (std::exchange(last_revision_, mirror_.revision()) == mirror_.revision()) mirror_.refresh();
  if (context_.loop.now() >= published_at_ + kPublishPeriod) publish_last_block();
  if (is_registered()) return;
  const auto ignore = [](const Result<Store::Outcome>&) {};
  context_.store.commit({.writes = {{own_key_, own_record_}}}, ignore);
  cluster::draw_site_id(context_);
}

// Nothing in a folder shows that it is an earlier copy, which lacks what this archiver has
// confirmed since. A feed makes up for that, but a stopped guest has none. A new etcd gets the mark
// from a controller, perhaps late.
void SiteWatcher::check_age_of_folder() {
  has_checked_folder_ = true;
  uint64_t published = 0;
  if (!absl::SimpleAtoi(mirror_.get(last_block_key(self_.id)).value.value_or(""), &published) ||
      published <= explained_block_)
    return;
  for (const auto& [id, succession] : store_.catalog().successions()) {
    if (!succession.runs.empty() && !fed_at_start_.contains(id)) store_.record(StopVouching{id});
  }
  // The mark must never fall, and the folder that set it may have gone further before it was lost.
  constexpr uint64_t kUnpublishedBlocks = uint64_t{1} << 32;
  store_.record(SkipBlocks{std::max(published, store_.last_block()) + kUnpublishedBlocks});
  explained_block_ = published;
}

void SiteWatcher::publish_last_block() {
  if (!has_current_peers_ || !is_registered()) return;
  published_at_ = context_.loop.now();
  const std::string key = last_block_key(self_.id), block = std::to_string(store_.last_block());
  if (mirror_.get(key).value == block) return;
  explained_block_ = store_.last_block();
  store_.when_durable([&etcd = context_.store, key, block] {
    etcd.commit({.writes = {{key, block}}}, [](const Result<Store::Outcome>&) {});
  });
}

void SiteWatcher::follow(const std::vector<Store::Item>& changes) {
  check_age_of_folder();
  follow_lasting(changes);
  bool has_changed = false;
  for (const Store::Item& item : changes) {
    if (item.key == keys::kFormat) {
      if (const auto format =
              cluster::parse_record<cluster::FormatRecord>(item.value.value_or(""))) {
        context_.check_format(cluster_format_from(format->number));
        has_current_peers_ = knows_all_messages(Format{format->number});
      }
    }
    has_changed |= item.key == keys::kSite || belongs_in_site_records(item.key) ||
                   item.key.starts_with(keys::kSpecs);
    has_changed |=
        item.key.starts_with(keys::kRestoredSites) || (has_unseen_ && item.key == keys::kPulse);
    if (!item.key.starts_with(keys::kSpecs)) continue;
    const std::string name = item.key.substr(keys::kSpecs.size());
    if (!item.value) {
      guests_.erase(name);
    } else if (const auto spec = decode<GuestSpec>(*item.value)) {
      guests_[name] = {succession_of(*spec), spec->origin, modules_of(*spec)};
      seal_(succession_of(*spec), spec->archive.value.generation);
      record_token(*spec);
    } else {
      guests_.try_emplace(name);
    }
  }
  // At once: a new guest may reply within milliseconds.
  if (!has_changed) return;
  mark_lost_guests();
  record_site();
  strike_taken_over();
}

cluster::PulseRecord SiteWatcher::pulse() const {
  return cluster::parse_record<cluster::PulseRecord>(mirror_.get(keys::kPulse).value.value_or(""))
      .value_or(cluster::PulseRecord{});
}

WallTime SiteWatcher::latest_calendar() const {
  return std::max(context_.loop.wall_time(), pulse().calendar);
}

void SiteWatcher::on_fed(const GuestSpec& spec) {
  if (!has_checked_folder_) fed_at_start_.insert(succession_of(spec));
  const SiteRecords::Guest guest{spec.name, succession_of(spec)};
  const SiteRecords* present = nullptr;
  for (const auto& [id, each] : store_.catalog().sites()) {
    // The stop of its predecessor, which another archiver may know of, must not pass for its own.
    if (std::ranges::count(each.guests, guest) > 0 && (id != site() || spec.id == guest.succession))
      return;
    // It may have started again since it last reached etcd.
    if (site().empty() ? !present || each.written > present->written : id == site())
      present = &each;
  }
  if (!present) return;
  WatchProgress progress = WatchProgress::of(*present);
  if (spec.id <= std::max(progress.last_seen, pulse().last_guest) ||
      std::ranges::count(progress.unseen, spec.id, &WatchProgress::Unseen::id) > 0)
    return;
  progress.unseen.push_back({spec.id, guest});
  has_unseen_ = true;
  SiteRecords amended = *present;
  std::move(progress).store_in(amended);
  store_.record(std::move(amended));
}

void SiteWatcher::on_stopped(const StopNotice& stop) {
  store_.record(stop);
  publish_last_block();
  if (stop.revision <= mirror_.revision()) return;
  unseen_stops_.push_back(stop);
  record_site();
}

// However a lost site's guest has come back, or lost its name, a later restore must know of it.
void SiteWatcher::mark_lost_guests() {
  if (site().empty()) return;
  constexpr size_t kMostAtOnce = 100;  // Inside the store's limit on one transaction.
  std::vector<Store::Transaction> batches;
  for (const auto& [id, former] : store_.catalog().sites()) {
    if (id == site()) continue;
    for (const auto& [name, succession] : former.guests) {
      const auto bearer = guests_.find(name);
      if (bearer == guests_.end() || bearer->second.succession == GuestId{}) continue;
      const std::string mark = bearer->second.succession == succession
                                   ? keys::taken_over(id, succession)
                                   : keys::superseded(id, succession);
      if (mirror_.get(mark).value) continue;
      if (batches.empty() || batches.back().writes.size() == kMostAtOnce) batches.emplace_back();
      batches.back().writes.push_back({mark, "{}"});
    }
  }
  for (Store::Transaction& batch : batches)
    context_.store.commit(std::move(batch), [](const auto&) {});
}

// This archiver was away while those guests were listed here.
void SiteWatcher::strike_taken_over() {
  for (SiteRecords& former : former_sites()) {
    const auto is_taken = [&](const SiteRecords::Guest& guest) {
      return mirror_.get(keys::taken_over(former.site, guest.succession)).value.has_value();
    };
    if (std::erase_if(former.guests, is_taken) > 0) store_.record(std::move(former));
  }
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

void SiteWatcher::follow_lasting(const std::vector<Store::Item>& changes) {
  if (std::ranges::count(changes, keys::kSite, &Store::Item::key) > 0) {
    for (const auto& [id, each] : store_.catalog().sites()) {
      for (const auto& [key, value] : each.records) {
        // A file that one site has used is used up for all.
        if (id == site() || key.starts_with(keys::kRecentBackups)) lasting_.learn(key, value);
      }
    }
  }
  for (const Store::Item& item : changes) {
    if (belongs_in_site_records(item.key)) lasting_.follow(item);
    lineages_.follow(item);
  }
  remember();
}

void SiteWatcher::remember() {
  memory_timer_->set(context_.loop.now() + kRememberPeriod);
  lasting_.write_back();
  lineages_.tick();
}

void SiteWatcher::record_site() {
  SiteRecords now{site(), mirror_.revision(), context_.loop.wall_time()};
  if (now.site.empty()) return;
  for (const auto& [key, known] : lasting_.all()) {
    if (const auto value = lasting_.get(key).value) now.records.push_back({key, *value});
  }
  const auto& sites = store_.catalog().sites();
  const auto before = sites.find(now.site);
  for (const auto& [name, guest] : guests_) {
    now.guests.push_back({name, guest.succession});
    // A record that cannot be read is no stop.
    if (guest.succession != GuestId{} || before == sites.end()) continue;
    const auto known = std::ranges::find(before->second.guests, name, &SiteRecords::Guest::name);
    if (known != before->second.guests.end()) now.guests.back() = *known;
  }
  for (const Store::Item& item : mirror_.under(keys::kRestoredSites)) {
    if (item.key.find('/', keys::kRestoredSites.size()) != std::string::npos)
      now.records.push_back({item.key});
  }
  WatchProgress progress =
      before == sites.end() ? WatchProgress{} : WatchProgress::of(before->second);
  progress.last_seen = pulse().last_guest;
  std::erase_if(unseen_stops_, [&](const auto& stop) { return stop.revision <= now.revision; });
  progress.stops = unseen_stops_;
  has_unseen_ = !progress.unseen.empty() || !progress.stops.empty();
  std::move(progress).store_in(now);
  if (before == sites.end() || before->second.records != now.records ||
      before->second.guests != now.guests) {
    store_.record(std::move(now));
  }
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
  if (users.empty()) return {{Role::kEtcd}};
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
