#include "archiver/core/tenant_room.h"

namespace tercet::archive {
namespace {

constexpr uint64_t kUsedPerFreeByte = 16;
constexpr uint64_t kJournalHeadroom = 16 << 20;  // The journal grows by 8 MiB at a time.
constexpr Duration kMeasuringPeriod = 1s;
// A snapshot that does not fit is fetched in vain no more often.
constexpr Duration kShutOutFor = 5s;

}  // namespace

bool TenantRoom::take(const std::string& tenant, uint64_t bytes) {
  if (is_shut_out(tenant)) return false;
  if (take_if_free(tenant, bytes)) return true;
  warn_(fmt::format("the disk has no room for more of {}'s guests, which go unarchived here",
                    tenant.empty() ? "the operator" : tenant));
  shut_out_until_[tenant] = loop_.now() + kShutOutFor;
  return false;
}

bool TenantRoom::take_if_free(const std::string& tenant, uint64_t bytes) {
  if (loop_.now() >= next_measure_) measure();
  uint64_t& used = used_[tenant];
  const uint64_t left_free = std::min(used, kJournalHeadroom) + used / kUsedPerFreeByte;
  if (bytes + left_free > free_) return false;
  used += bytes;
  free_ -= bytes;
  return true;
}

bool TenantRoom::is_shut_out(const std::string& tenant) const {
  const auto found = shut_out_until_.find(tenant);
  return found != shut_out_until_.end() && loop_.now() < found->second;
}

void TenantRoom::measure() {
  next_measure_ = loop_.now() + kMeasuringPeriod;
  std::erase_if(shut_out_until_, [&](const auto& each) { return each.second <= loop_.now(); });
  free_ = free_bytes_();
  used_.clear();
  for (const auto& [tenant, use] : store_.catalog().bundles().tenants()) used_[tenant] = use.files;
  for (const auto& [id, succession] : store_.catalog().successions()) {
    if (succession.runs.empty()) continue;
    uint64_t& used = used_[succession.runs.back().spec.tenant];
    used += succession.bytes_of_files() + cold_.bytes_in_use(id);
    for (const LogRun& run : succession.runs) {
      used += run.open.size;
      // A closing writes these again. After a restart that holds for the filed ones too.
      free_ -= std::min(free_, run.open.size);
    }
  }
  // A module has no succession.
  for (const auto& [hash, blob] : store_.catalog().blobs()) {
    const auto owner = store_.catalog().successions().find(blob.succession);
    if (owner != store_.catalog().successions().end() && !owner->second.runs.empty())
      used_[owner->second.runs.back().spec.tenant] += blob.size;
  }
}

}  // namespace tercet::archive
