#include "cluster/records/host_rights.h"

#include <algorithm>

#include "common/base/codec.h"

namespace tercet::cluster {
namespace {

constexpr size_t kMaxOperations = 128;
constexpr size_t kMaxRecordSize = 8 << 10;
constexpr size_t kMaxDiskIdSize = 256;
constexpr size_t kMaxAddressSize = 300;

// Others dial what a host gives, so it must not be able to add a path. An empty address would pass
// for a vacated seat.
bool is_address(ByteView text) {
  const auto is_allowed = [](unsigned char letter) {
    return std::isalnum(letter) ||
           ByteView(".-_:[]").find(static_cast<char>(letter)) != ByteView::npos;
  };
  return !text.empty() && text.size() <= kMaxAddressSize && std::ranges::all_of(text, is_allowed);
}

bool is_origin(ByteView url) {
  return std::ranges::any_of(std::array<ByteView, 2>{"http://", "https://"}, [&](ByteView scheme) {
    return url.starts_with(scheme) && is_address(url.substr(scheme.size()));
  });
}

PlacementRecord placement_in(const Store::Item& item) {
  return parse_record<PlacementRecord>(*item.value).value_or(PlacementRecord{});
}

}  // namespace

// A budget of zero is none.
Result<> check_claims(const HostRecord& record, const NodeIdentity& certified) {
  if (record.machine != certified.machine) {
    return fail("its certificate is for the machine {}", certified.machine);
  }
  if (record.zone != certified.zone && !record.zone.empty()) {
    return fail("its certificate is not for the zone {}", record.zone);
  }
  const HostOffer& most = certified.most;
  const std::tuple<const char*, uint32_t, uint32_t> claims[] = {
      {"slots", record.slots, most.slots},
      {"memory-mib", record.memory_mib, most.memory_mib},
      {"mips", record.mips, most.mips},
      {"threads", record.cores, most.cores}};
  for (const auto& [flag, claimed, allowed] : claims) {
    if (allowed != 0 && (claimed == 0 || claimed > allowed)) {
      return fail("its certificate allows --{} from 1 to {}", flag, allowed);
    }
  }
  return {};
}

HostRights::HostRights(HostId host, const NodeIdentity* certified)
    : host_(std::move(host)),
      certified_(certified ? std::optional(*certified) : std::nullopt),
      own_prefix_(keys::replica_configs(host_)) {}

bool HostRights::may_follow(const std::string& prefix) const {
  return prefix == own_prefix_ || std::ranges::count(kFollowedByAll, prefix) > 0;
}

bool HostRights::may_read_key(const std::string& key) const {
  return key == keys::kHosts + host_.value || key == keys::kRebuilding || key == keys::kAllListed;
}

// Whether a condition holds tells of its key, so each must be on a key that is written.
Result<> HostRights::check(const Store::Transaction& transaction, const Store::Listing& own) const {
  const auto& [conditions, writes] = transaction;
  if (std::max(conditions.size(), writes.size()) > kMaxOperations) return fail("it is too long");
  for (const Store::Condition& condition : conditions) {
    if (std::ranges::count(writes, condition.key, &Store::Write::key) == 0) {
      return fail("it has a condition on a key that it does not write");
    }
  }
  for (const Store::Write& write : writes) {
    if (std::ranges::count(writes, write.key, &Store::Write::key) > 1) {
      return fail("it writes a key twice");
    }
    const auto condition = std::ranges::find(conditions, write.key, &Store::Condition::key);
    TERCET_TRY(check(write, condition == conditions.end() ? -1 : condition->modified, own));
  }
  return {};
}

// `expected` is the revision that the write is conditional on, or negative.
Result<> HostRights::check(const Store::Write& write, Store::Revision expected,
                           const Store::Listing& own) const {
  const auto& [key, value] = write;
  if (key == keys::kHosts + host_.value && value) return check_record(*value);
  if (key == keys::kKept + host_.value || key == keys::own_kept(host_)) {
    if (!value) return {};
    const Result<KeptRecord> kept = parse_record<KeptRecord>(*value);
    if (kept && kept->replicas.size() <= KeptRecord::kMaxReplicas) return {};
    return fail("that is no report of kept replicas");
  }
  if (key == keys::disk_id(host_) && value) {
    if (expected == 0 && value->size() <= kMaxDiskIdSize) return {};
    return fail("a disk's id is short, and written once");
  }
  if (key.starts_with(own_prefix_) && keys::is_replica_config(key) && !value) {
    // If the key has changed since the revision that is expected, the condition fails.
    const auto item = std::ranges::find(own.items, key, &Store::Item::key);
    const bool has_changed = item == own.items.end() || item->modified != expected;
    if (expected > 0 && expected <= own.revision &&
        (has_changed || placement_in(*item).tombstone)) {
      return {};
    }
  }
  return fail("a host may write only what it says of itself, and delete only its own tombstones");
}

Result<> HostRights::check_record(ByteView value) const {
  if (value.size() > kMaxRecordSize) return fail("its record is too long");
  const Result<HostRecord> record = parse_record<HostRecord>(value);
  if (!record || record->id != host_.value || record->incarnation == 0) {
    return fail("that is not its record");
  }
  if (!is_address(record->address) || !(record->admin.empty() || is_origin(record->admin))) {
    return fail("its record has an address that is not HOST:PORT");
  }
  return certified_ ? check_claims(*record, *certified_) : Result<>();
}

}  // namespace tercet::cluster
