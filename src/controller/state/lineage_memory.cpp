#include "controller/state/lineage_memory.h"

#include <algorithm>

#include "cluster/membership/record_checks.h"
#include "cluster/records/keys.h"
#include "common/base/codec.h"
#include "common/base/hash.h"
#include "common/runtime/offload.h"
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

constexpr const char* kFile = "lineages";
constexpr const char* kNextFile = "lineages-next";
constexpr size_t kMaxFileSize = 64 << 20;
// Parsing is done on the thread that must notice failures.
constexpr size_t kReadsPerTick = 128;
// So is encoding. With this between two saves, it takes a fiftieth of that thread at any size.
constexpr Duration kRestPerGuest = 25us;
// Guests that were stopped, or are newer than this etcd. Another copy may list them.
constexpr size_t kMostUnlisted = 1024;
// Inside the store's limit on one transaction.
constexpr size_t kMostPublished = 2048;

struct Stored {
  Bytes entries;
  uint64_t checksum = 0;

  TERCET_FIELDS(entries, checksum)
};

Result<Entries> read_entries(Disk& disk) {
  const auto file = disk.open(kFile);
  TERCET_TRY(file);
  const Result<uint64_t> size = (*file)->size();
  TERCET_TRY(size);
  if (*size == 0) return Entries();
  Bytes bytes(std::min<uint64_t>(*size, kMaxFileSize), '\0');
  TERCET_TRY((*file)->read(0, bytes));
  const auto stored = decode<Stored>(ByteView(bytes));
  const auto entries = stored && checksum(stored->entries) == stored->checksum
                           ? decode<Entries>(ByteView(stored->entries))
                           : std::nullopt;
  if (!entries) return fail("it is damaged");
  return *entries;
}

Result<> write_entries(Disk& disk, const Bytes& entries) {
  const auto file = disk.open(kNextFile);
  TERCET_TRY(file);
  TERCET_TRY((*file)->truncate(0));
  TERCET_TRY((*file)->write(0, encode(Stored{entries, checksum(entries)})));
  TERCET_TRY((*file)->sync());
  TERCET_TRY(disk.rename(kNextFile, kFile));
  return disk.sync_names();
}

}  // namespace

LineageMemory::LineageMemory(const Context& context, const Mirror& mirror, std::string id,
                             std::shared_ptr<Disk> disk)
    : context_(context), mirror_(mirror), id_(std::move(id)), disk_(std::move(disk)) {
  if (disk_) load();
}

void LineageMemory::load() {
  const Result<Entries> entries = read_entries(*disk_);
  if (!entries) {
    return context_.log(fmt::format("cannot read the file {}, and so goes by etcd alone: {}", kFile,
                                    entries.error().message));
  }
  for (const RememberedGuest& entry : *entries) {
    lineages_[entry.guest] = entry.lineage;
    if (!entry.name.empty()) bearers_[entry.name] = {entry.guest, entry.born};
  }
}

std::optional<LineageMemory::Bearer> LineageMemory::bearer_of(const std::string& name) const {
  const auto found = bearers_.find(name);
  return found == bearers_.end() ? std::nullopt : std::optional(found->second);
}

void LineageMemory::tick() {
  if (!disk_ || mirror_.revision() == 0) return unread_.clear();
  for (size_t reads = 0; reads < kReadsPerTick && !unread_.empty(); ++reads) {
    read(unread_.extract(unread_.begin()).value());
  }
  const RealTime now = context_.loop.now();
  if (!is_saved_ && now >= save_at_) save();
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
    is_saved_ &= bearers_.erase(name) == 0;
    return;
  }
  const GuestId guest = listed_[key] = record->spec.id;
  const Bearer bearer{guest, record->spec.born};
  is_saved_ &= std::exchange(bearers_[name], bearer) == bearer;
  Lineage& lineage = lineages_[guest];
  if (!accounts_for(*record, lineage)) {
    ahead_.insert(guest);
    is_published_ = false;
  } else if (lineage != record->lineage) {
    lineage = record->lineage;
    is_saved_ = false;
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
  is_saved_ = true;
  save_at_ = RealTime::max();
  offload(
      context_.loop, Lane::kBulk,
      [disk = disk_, bytes = encode(entries)] { return write_entries(*disk, bytes); },
      lifetime_.guard([this](const Result<>& written) {
        save_at_ = context_.loop.now() +
                   (written ? std::ssize(lineages_) * kRestPerGuest : timings::kMemoryRetry);
        is_saved_ &= written.has_value();
        if (std::exchange(has_failed_to_save_, !written) || written) return;
        context_.log(fmt::format("cannot write the file {}: {}", kFile, written.error().message));
      }));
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
