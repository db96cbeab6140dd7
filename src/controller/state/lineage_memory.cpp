#include "controller/state/lineage_memory.h"

#include <algorithm>

#include "cluster/membership/record_checks.h"
#include "cluster/records/keys.h"
#include "common/base/codec.h"
#include "controller/policy/evidence.h"
#include "controller/policy/timings.h"

namespace tercet::controller {
namespace {

using namespace cluster;

struct RememberedGuest {
  GuestId guest;
  Lineage lineage;
  std::string name;  // If it was the last to bear that,
  WallTime born;     // and then this too.

  TERCET_FIELDS(guest, lineage, name, born)
};
using Entries = std::vector<RememberedGuest>;

// Parsing is done on the thread that must notice failures.
constexpr size_t kReadsPerTick = 128;
// So is encoding. With this between two saves, it takes a fiftieth of that thread at any size.
constexpr Duration kRestPerGuest = 25us;
// Guests that were stopped, or are newer than this etcd. Another copy may list them.
constexpr size_t kMostUnlisted = 1024;
// Inside the store's limit on one transaction.
constexpr size_t kMostPublished = 2048;

}  // namespace

LineageMemory::LineageMemory(const Context& context, const Mirror& mirror, std::string id,
                             std::shared_ptr<Disk> disk)
    : context_(context),
      mirror_(mirror),
      id_(std::move(id)),
      file_(context, std::move(disk), "lineages") {
  for (const RememberedGuest& entry : file_.load<RememberedGuest>()) {
    lineages_[entry.guest] = entry.lineage;
    if (!entry.name.empty()) bearers_[entry.name] = {entry.guest, entry.born};
  }
}

std::optional<LineageMemory::Bearer> LineageMemory::bearer_of(const std::string& name) const {
  const auto found = bearers_.find(name);
  return found == bearers_.end() ? std::nullopt : std::optional(found->second);
}

void LineageMemory::tick() {
  if (!file_.has_disk() || mirror_.revision() == 0) return unread_.clear();
  for (size_t reads = 0; reads < kReadsPerTick && !unread_.empty(); ++reads) {
    read(unread_.extract(unread_.begin()).value());
  }
  const RealTime now = context_.loop.now();
  if (file_.is_due()) save();
  if (!is_published_ && now >= publish_at_) publish();
}

void LineageMemory::read(const std::string& key) {
  const std::string name = key.substr(keys::kGuests.size());
  Reading<GuestRecord> reading = read_guest(mirror_, name);
  if (reading.is_damaged()) return;  // What is remembered stands.
  const std::optional<GuestRecord> record = std::move(reading).if_sound();
  const auto before = listed_.extract(key);
  const bool was_ahead = before && ahead_.erase(before.mapped()) > 0;
  is_published_ &= !was_ahead;
  if (!record) {
    if (bearers_.erase(name) > 0) file_.mark_changed();
    return;
  }
  const GuestId guest = listed_[key] = record->spec.id;
  const Bearer bearer{guest, record->spec.born};
  if (std::exchange(bearers_[name], bearer) != bearer) file_.mark_changed();
  Lineage& lineage = lineages_[guest];
  if (!accounts_for(*record, lineage)) {
    ahead_.insert(guest);
    is_published_ = false;
  } else if (lineage != record->lineage) {
    lineage = record->lineage;
    file_.mark_changed();
  }
}

// Ids rise, so the first are the oldest.
void LineageMemory::forget_the_oldest_unlisted() {
  if (!unread_.empty() || lineages_.size() <= listed_.size() + kMostUnlisted) return;
  std::set<GuestId> listed;
  for (const auto& [key, guest] : listed_) listed.insert(guest);
  size_t excess = lineages_.size() - listed_.size() - kMostUnlisted;
  for (auto at = lineages_.begin(); at != lineages_.end() && excess > 0;) {
    const bool stays = listed.contains(at->first);
    at = stays ? std::next(at) : lineages_.erase(at);
    excess -= stays ? 0 : 1;
  }
  std::erase_if(bearers_, [&](const auto& item) { return !lineages_.contains(item.second.guest); });
}

void LineageMemory::save() {
  forget_the_oldest_unlisted();
  Entries entries;
  for (const auto& [guest, lineage] : lineages_) entries.push_back({guest, lineage});
  for (const auto& [name, bearer] : bearers_) {
    RememberedGuest& entry =
        *std::ranges::lower_bound(entries, bearer.guest, {}, &RememberedGuest::guest);
    entry.name = name;
    entry.born = bearer.born;
  }
  file_.save(encode(entries), std::ssize(entries) * kRestPerGuest);
}

// For the leader, which may have been away, or have a new disk.
void LineageMemory::publish() {
  is_published_ = true;
  KeptRecord record;
  for (const GuestId guest : ahead_) {
    if (record.replicas.size() == kMostPublished) break;
    record.replicas.push_back({.guest = guest, .lineage = lineages_.at(guest)});
  }
  const Store::Item item = mirror_.get(keys::kRemembered + id_);
  const auto value = ahead_.empty() ? std::nullopt : std::optional(print_record(record));
  if (item.value == value) return;
  // Once more, until the mirror shows it.
  is_published_ = false;
  publish_at_ = context_.loop.now() + timings::kPulsePeriod;
  context_.store.commit({{{item.key, item.modified}}, {{item.key, value}}}, [](const auto&) {});
}

}  // namespace tercet::controller
