#include "cluster/membership/lasting_records.h"

#include "cluster/records/keys.h"

namespace tercet::cluster {
namespace {

constexpr Duration kWriteBackPeriod = 100ms;
constexpr size_t kMostWrittenBack = 24;  // Inside the store's limit on one transaction.

}  // namespace

bool LastingRecords::covers(const std::string& key) {
  return key.starts_with(keys::kRevoked) || key.starts_with(keys::kTenants) ||
         key.starts_with(keys::kWithdrawn) || key.starts_with(keys::kStopped) ||
         key.starts_with(keys::kQuotas);
}

std::optional<RecordVersion> LastingRecords::version_of(const std::string& key, ByteView value) {
  if (key.starts_with(keys::kRevoked)) return RecordVersion{};  // Only its key counts.
  const Result<VersionedRecord> record = parse_record<VersionedRecord>(value);
  return record ? std::optional(record->version) : std::nullopt;
}

void LastingRecords::keep(const std::string& key, Known record) {
  Known& known = known_[key];
  changes_ += known.value != record.value;
  known = std::move(record);
}

void LastingRecords::learn(const std::string& key, const Bytes& value, Store::Revision committed) {
  const auto version = covers(key) ? version_of(key, value) : std::nullopt;
  const auto known = known_.find(key);
  if (!version || (known != known_.end() && known->second.version.number >= version->number))
    return;
  keep(key, {*version, value, committed});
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
  const bool is_current = known == known_.end() ||
                          version->number >= known->second.version.number ||
                          (version->number == 0 && item.modified > known->second.version.revision);
  if (is_current) keep(item.key, {*version, *item.value});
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
