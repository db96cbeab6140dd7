#include "controller/recovery/lost_records.h"

#include <algorithm>

#include "cluster/records/keys.h"
#include "common/base/hash.h"

namespace tercet::controller {

Bytes revocation_under(ByteView seal_key) {
  return fmt::format(R"({{"credentials":"{}"}})", to_hex(keyed_hash(seal_key, "revocation")));
}

bool LostRecords::still_holds(const std::string& node, ByteView revocation) const {
  if (revocation != "{}") return revocation == revocation_under(context.seal_key);
  // An earlier release named no credentials. A node that has joined already is taken for another.
  const auto is_registered = [&](const auto& kind) {
    return mirror.get(kind.second + node).value.has_value();
  };
  return std::ranges::none_of(cluster::keys::kRegisters, is_registered) &&
         !mirror.get(cluster::keys::kArchivers + node).value;
}

void LostRecords::put_back(const archive::SiteRecords& site) const {
  const std::string& revoked = cluster::keys::kRevoked;
  for (const auto& [key, value] : site.records) {
    if (!cluster::LastingRecords::covers(key) || lasting.get(key).value == value) continue;
    if (key.starts_with(revoked) && !still_holds(key.substr(revoked.size()), value)) continue;
    chain.append({});
    lasting.offer(key, value);
  }
}

}  // namespace tercet::controller
