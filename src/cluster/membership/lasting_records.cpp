#include "cluster/membership/lasting_records.h"

#include <absl/strings/numbers.h>

#include "cluster/records/keys.h"
#include "cluster/records/withdrawn_record.h"
#include "common/base/codec.h"

namespace tercet::cluster {
namespace {

constexpr Duration kWriteBackPeriod = 100ms;
constexpr size_t kMostWrittenBack = 16;  // Inside the store's limit on one transaction.

}  // namespace

bool LastingRecords::covers(const std::string& key) {
  return key.starts_with(keys::kRevoked) || key.starts_with(keys::kTenants) ||
         key.starts_with(keys::kWithdrawn) || key.starts_with(keys::kStopped) ||
         key.starts_with(keys::kQuotas) || key.starts_with(keys::kRecentBackups) ||
         key.starts_with(kFolderMarks) || key.starts_with(keys::kHeldNames);
}

std::optional<RecordVersion> LastingRecords::version_of(const std::string& key, ByteView value) {
  if (key.starts_with(keys::kRevoked)) return RecordVersion{};  // Only its key counts.
  if (RecordVersion mark; key.starts_with(kFolderMarks))
    return absl::SimpleAtoi(std::string(value), &mark.number) ? std::optional(mark) : std::nullopt;
  if (key.starts_with(keys::kWithdrawn)) {
    const auto withdrawn = decode<WithdrawnRecord>(value);
    if (!withdrawn) return std::nullopt;
    return RecordVersion{static_cast<int64_t>(withdrawn->newest_version())};
  }
  const Result<VersionedRecord> record = parse_record<VersionedRecord>(value);
  return record ? std::optional(record->version) : std::nullopt;
}

Bytes LastingRecords::merge(const std::string& key, const Bytes& present, const Bytes& other) {
  if (!key.starts_with(keys::kWithdrawn))
    return version_of(key, other)->number > version_of(key, present)->number ? other : present;
  WithdrawnRecord both = *decode<WithdrawnRecord>(ByteView(present));
  both.merge(*decode<WithdrawnRecord>(ByteView(other)));
  return encode(both);
}

void LastingRecords::keep(const std::string& key, Known record) {
  Known& known = known_[key];
  changes_ += known.value != record.value;
  known = std::move(record);
}

void LastingRecords::learn(const std::string& key, const Bytes& value, Store::Revision committed) {
  if (!covers(key) || !version_of(key, value)) return;
  const auto known = known_.find(key);
  const Bytes merged = known == known_.end() ? value : merge(key, known->second.value, value);
  if (known != known_.end() && merged == known->second.value) return;
  keep(key, {*version_of(key, merged), merged, committed});
  unconfirmed_.insert(key);
}

void LastingRecords::follow(const Store::Item& item) {
  if (!covers(item.key)) return;
  unconfirmed_.insert(item.key);
  if (!item.value) {
    if (!item.key.starts_with(keys::kRevoked)) changes_ += known_.erase(item.key);
    return;
  }
  const auto version = version_of(item.key, *item.value);
  if (!version) return;
  const auto known = known_.find(item.key);
  // In the midst of a roll a leader of an earlier release may write it, with no version.
  const bool stands_alone =
      known == known_.end() || (version->number == 0 && known->second.version.revision != 0 &&
                                item.modified > known->second.version.revision);
  const Bytes merged =
      stands_alone ? *item.value : merge(item.key, *item.value, known->second.value);
  keep(item.key, {*version_of(item.key, merged), merged});
}

// What is known may itself be out of date. So a tenant that has no token that works is given none.
Store::Item LastingRecords::get(const std::string& key) const {
  Store::Item item = mirror_.get(key);
  const auto known = known_.find(key);
  if (known == known_.end() || item.value == known->second.value) return item;
  const bool is_token = key.starts_with(keys::kTenants);
  const bool is_grant = is_token || key.starts_with(keys::kQuotas);
  const bool grants_nothing = item.value ? is_grant && !version_of(key, *item.value) : is_token;
  if (!grants_nothing || known->second.committed > mirror_.revision())
    item.value = known->second.value;
  return item;
}

void LastingRecords::write_back() {
  if (mirror_.revision() == 0 || context_.loop.now() < next_write_) return;
  Store::Transaction transaction;
  for (auto next = unconfirmed_.begin();
       next != unconfirmed_.end() && transaction.writes.size() < kMostWrittenBack;) {
    const auto key = next++;
    const Store::Item wanted = get(*key);
    if (wanted.value == mirror_.get(*key).value) {
      unconfirmed_.erase(key);
      continue;
    }
    if (known_.at(*key).committed > mirror_.revision()) continue;
    transaction.conditions.push_back({wanted.key, wanted.modified});
    transaction.writes.push_back({wanted.key, wanted.value});
  }
  if (transaction.writes.empty()) return;
  next_write_ = context_.loop.now() + kWriteBackPeriod;
  context_.store.commit(std::move(transaction), [](const auto&) {});
}

}  // namespace tercet::cluster
