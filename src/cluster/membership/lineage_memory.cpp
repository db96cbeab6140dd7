#include "cluster/membership/lineage_memory.h"

#include <algorithm>

#include "cluster/membership/record_checks.h"
#include "cluster/records/keys.h"
#include "cluster/records/rebuilt_lineage.h"
#include "common/base/codec.h"

namespace tercet::cluster {
namespace {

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
constexpr size_t kMostRecalled = 4096;
constexpr Duration kRepeatPeriod = 250ms;

LineageMemory::Recollection recollection_of(const Entries& entries) {
  LineageMemory::Recollection all;
  for (const RememberedGuest& entry : entries) {
    all.lineages[entry.guest] = entry.lineage;
    if (!entry.name.empty()) all.bearers[entry.name] = {entry.guest, entry.born};
  }
  return all;
}

}  // namespace

LineageMemory::LineageMemory(const Context& context, const Mirror& mirror, std::string id,
                             MemoryPlace place)
    : context_(context),
      mirror_(mirror),
      id_(std::move(id)),
      file_(context, std::move(place), "lineages"),
      own_(recollection_of(file_.load<RememberedGuest>())) {}

LineageMemory::Recollection LineageMemory::recalled_in(const Store::Item& item) {
  return recollection_of(decode<Entries>(ByteView(*item.value)).value_or(Entries()));
}

std::optional<LineageMemory::Bearer> LineageMemory::Recollection::bearer_of(
    const std::string& name) const {
  const auto found = bearers.find(name);
  return found == bearers.end() ? std::nullopt : std::optional(found->second);
}

void LineageMemory::Recollection::add(const Recollection& other) {
  for (const auto& [name, theirs] : other.bearers) {
    Bearer& ours = bearers.try_emplace(name, theirs).first->second;
    // Whoever has seen both knows which came last.
    if (std::pair(other.lineages.contains(ours.guest), theirs.born) >
        std::pair(lineages.contains(theirs.guest), ours.born))
      ours = theirs;
  }
  for (const auto& [guest, lineage] : other.lineages) {
    if (Lineage& ours = lineages[guest]; lineage.continues(ours)) ours = lineage;
  }
}

void LineageMemory::follow(const Store::Item& item) {
  if (item.key.starts_with(keys::kGuests)) unread_.insert(item.key);
  if (item.key == keys::kRebuilding) recall_at_ = RealTime::min();
  if (item.key == keys::kRemembered + id_)
    is_published_ &= !context_.read<KeptRecord>(item).is_damaged();
}

void LineageMemory::tick() {
  if (!file_.has_disk() || mirror_.revision() == 0) return unread_.clear();
  for (size_t reads = 0; reads < kReadsPerTick && !unread_.empty(); ++reads) {
    read(unread_.extract(unread_.begin()).value());
  }
  const RealTime now = context_.loop.now();
  if (file_.is_due()) {
    forget_the_oldest_unlisted();
    file_.save(print(SIZE_MAX), std::ssize(own_.lineages) * kRestPerGuest);
  }
  if (unread_.empty() && now >= recall_at_) recall();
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
    if (own_.bearers.erase(name) > 0) file_.mark_changed();
    return;
  }
  const GuestId guest = listed_[key] = record->spec.id;
  const Bearer bearer{guest, record->spec.born};
  if (std::exchange(own_.bearers[name], bearer) != bearer) file_.mark_changed();
  Lineage& lineage = own_.lineages[guest];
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
  if (!unread_.empty() || own_.lineages.size() <= listed_.size() + kMostUnlisted) return;
  std::set<GuestId> listed;
  for (const auto& [key, guest] : listed_) listed.insert(guest);
  size_t excess = own_.lineages.size() - listed_.size() - kMostUnlisted;
  for (auto at = own_.lineages.begin(); at != own_.lineages.end() && excess > 0;) {
    const bool stays = listed.contains(at->first);
    at = stays ? std::next(at) : own_.lineages.erase(at);
    excess -= stays ? 0 : 1;
  }
  std::erase_if(own_.bearers,
                [&](const auto& item) { return !own_.lineages.contains(item.second.guest); });
}

Bytes LineageMemory::print(size_t most_guests) const {
  Entries entries;
  for (const auto& [guest, lineage] : own_.lineages) entries.push_back({guest, lineage});
  for (const auto& [name, bearer] : own_.bearers) {
    RememberedGuest& entry =
        *std::ranges::lower_bound(entries, bearer.guest, {}, &RememberedGuest::guest);
    entry.name = name;
    entry.born = bearer.born;
  }
  if (entries.size() > most_guests) entries.erase(entries.begin(), entries.end() - most_guests);
  return encode(entries);
}

// For a rebuild, whose leader may have a new disk.
void LineageMemory::recall() {
  recall_at_ = context_.loop.now() + kRepeatPeriod;
  const bool is_wanted =
      !mirror_.get(keys::kAllListed).value || mirror_.get(keys::kRebuilding).value;
  const Store::Item item = mirror_.get(keys::kRecalled + id_);
  if (item.value ? is_wanted : !is_wanted || own_.lineages.size() <= listed_.size()) return;
  const auto value = is_wanted ? std::optional(print(kMostRecalled)) : std::nullopt;
  context_.store.commit({{{item.key, item.modified}}, {{item.key, value}}}, [](const auto&) {});
}

// For the leader, which may have been away, or have a new disk.
void LineageMemory::publish() {
  is_published_ = true;
  KeptRecord record;
  for (const GuestId guest : ahead_) {
    if (record.replicas.size() == kMostPublished) break;
    record.replicas.push_back({.guest = guest, .lineage = own_.lineages.at(guest)});
  }
  const Store::Item item = mirror_.get(keys::kRemembered + id_);
  const auto value = ahead_.empty() ? std::nullopt : std::optional(print_record(record));
  if (item.value == value) return;
  // Once more, until the mirror shows it.
  is_published_ = false;
  publish_at_ = context_.loop.now() + kRepeatPeriod;
  context_.store.commit({{{item.key, item.modified}}, {{item.key, value}}}, [](const auto&) {});
}

}  // namespace tercet::cluster
