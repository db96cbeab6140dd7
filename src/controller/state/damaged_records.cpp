#include "controller/state/damaged_records.h"

#include "cluster/records/past_page.h"
#include "cluster/records/withdrawn_record.h"
#include "common/base/codec.h"

namespace tercet::controller {
namespace {

using namespace cluster;

struct RecordKind {
  const std::string& prefix;
  Result<> (*check)(ByteView value);
  const char* remedy;
};

template <class Record>
Result<> check_parses(ByteView value) {
  return parse_record<Record>(value).map([](const Record&) {});
}

Result<> check_withdrawals(ByteView value) {
  if (!decode<WithdrawnRecord>(value)) return fail("it cannot be decoded");
  return {};
}

const RecordKind* record_kind_of(const std::string& key) {
  constexpr const char* kByItsNode = "its node writes it again: start that, or `tercet forget` it";
  constexpr const char* kByTheLeader = "the next leader writes it again";
  static const RecordKind kKinds[] = {
      {keys::kHosts, check_parses<HostRecord>, kByItsNode},
      {keys::kGateways, check_parses<GatewayRecord>, kByItsNode},
      {keys::kControllers, check_parses<ControllerRecord>, kByItsNode},
      {keys::kKept, check_parses<KeptRecord>, kByItsNode},
      {keys::kLeader, check_parses<ControllerRecord>, kByTheLeader},
      {keys::kFormat, check_parses<FormatRecord>, kByTheLeader},
      {keys::kDeadline, check_parses<DeadlineRecord>, kByTheLeader},
      {keys::kBooks, check_parses<BookRecord>, kByTheLeader},
      {keys::kShares, check_parses<SharesRecord>, kByTheLeader},
      {keys::kHeldNames, check_parses<HeldNameRecord>, "it is deleted when the hold ends"},
      {keys::kArchivers, check_parses<ArchiverRecord>, kByItsNode},
      {keys::kRegister, check_parses<RegisterRecord>, kByTheLeader},
      {keys::kSuccessions, check_parses<SuccessionRecord>,
       "that guest is rebuilt only by force, and its final backup is restored only with a review"},
      {keys::kRestores, check_parses<RestoreRecord>,
       "repeat that `tercet restore`, with --replace"},
      {keys::kTenants, check_parses<TenantRecord>,
       "the tenant has no token until `tercet token` gives it one"},
      {keys::kWithdrawn, check_withdrawals,
       "a restore may bring back what was withdrawn: `tercet caller-token` begins it anew"},
      {keys::kQuotas, check_parses<QuotaRecord>,
       "set the tenant's whole quota again with `tercet token --keep`"},
  };
  const auto* found = std::ranges::find_if(
      kKinds, [&](const RecordKind& kind) { return key.starts_with(kind.prefix); });
  return found == std::end(kKinds) ? nullptr : found;
}

}  // namespace

bool is_sound_record(const std::string& key, ByteView value) {
  if (key.starts_with(keys::kPages)) return parse_page(value).has_value();
  const RecordKind* kind = record_kind_of(key);
  return !kind || kind->check(value);
}

DamagedRecords::DamagedRecords(const Mirror& mirror) {
  for (const Store::Item& item : mirror.under(keys::kState)) on_changed(item);
}

void DamagedRecords::on_changed(const Store::Item& item) {
  by_key_.erase(item.key);
  const RecordKind* kind = record_kind_of(item.key);
  if (!kind || !item.value) return;
  if (const Result<> parsed = kind->check(*item.value); !parsed) {
    by_key_[item.key] = {item.key, parsed.error().message, kind->remedy};
  }
}

std::vector<DamagedRecord> DamagedRecords::all() const {
  std::vector<DamagedRecord> records;
  records.reserve(by_key_.size());
  for (const auto& [key, record] : by_key_) records.push_back(record);
  return records;
}

}  // namespace tercet::controller
