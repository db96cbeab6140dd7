#include "gateway/archive/epoch_claim.h"

#include "common/base/hash.h"

namespace tercet::gateway {

void EpochClaim::ask(const ArchiverAddress& archiver, bool is_fresh) {
  if (is_granted_ || !has_granted_.emplace(archiver, false).second) return;
  if (claimant_ == 0) claimant_ = checksum(loop_.random_bytes(8)) | 1;
  const uint64_t generation = spec_.archive.value.generation;
  links_.send(archiver, spec_, epoch_,
              archive::AskHead{generation, claimant_, is_fresh && generation == 0});
}

void EpochClaim::on_answer(const ArchiverAddress& from, const archive::Head& head) {
  const auto asked = has_granted_.find(from);
  if (asked == has_granted_.end()) return;
  head_ = std::max(head_, head.end);
  asked->second = head.later_epoch == Epoch{};
  count_grants();
}

void EpochClaim::count_grants() {
  std::vector<const ArchiverAddress*> granting;
  for (const auto& [archiver, has_granted] : has_granted_) {
    if (has_granted) granting.push_back(&archiver);
  }
  is_granted_ = is_granted_ || links_.find_majority(granting);
}

}  // namespace tercet::gateway
