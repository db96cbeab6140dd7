#include "cluster/records/format5_records.h"

#include "cluster/records/withdrawn_record.h"
#include "common/base/codec.h"

namespace tercet::cluster::format5 {

bool is_lasting(const std::string& key) {
  return key.starts_with(keys::kRevoked) || key.starts_with(keys::kTenants) ||
         key.starts_with(keys::kWithdrawn) || key.starts_with(keys::kQuotas) ||
         key.starts_with(keys::kHeldNames) || key.starts_with(kStopped) ||
         key.starts_with(kRecentBackups);
}

std::optional<int64_t> version_of(const std::string& key, ByteView value) {
  if (key.starts_with(keys::kRevoked)) return 0;  // Only its key counts.
  if (key.starts_with(keys::kWithdrawn)) {
    const auto withdrawn = decode<WithdrawnRecord>(value);
    return withdrawn ? std::optional<int64_t>(withdrawn->newest_version()) : std::nullopt;
  }
  const Result<VersionedRecord> record = parse_record<VersionedRecord>(value);
  return record ? std::optional(record->version.number) : std::nullopt;
}

Bytes merge(const std::string& key, const std::optional<Bytes>& present, const Bytes& other) {
  if (!present || !version_of(key, *present)) return other;
  if (!key.starts_with(keys::kWithdrawn))
    return version_of(key, other) > version_of(key, *present) ? other : *present;
  WithdrawnRecord both = *decode<WithdrawnRecord>(ByteView(*present));
  both.merge(*decode<WithdrawnRecord>(ByteView(other)));
  return encode(both);
}

}  // namespace tercet::cluster::format5
