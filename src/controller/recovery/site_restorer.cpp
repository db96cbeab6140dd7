#include "controller/recovery/site_restorer.h"

#include "cluster/records/keys.h"
#include "controller/policy/timings.h"

namespace tercet::controller {

SiteRestorer::SiteRestorer(const cluster::Context& context, const cluster::Mirror& mirror,
                           CommitChain& chain, const Successions& successions)
    : context_(context),
      chain_(chain),
      successions_(successions),
      is_marked_(mirror.get(cluster::keys::kRestoringSite).value.has_value()),
      active_at_(context.loop.now()) {}

std::vector<ArchivedGuest> SiteRestorer::list_missing() {
  on_news();
  std::vector<ArchivedGuest> guests;
  for (const GuestId id : successions_.missing())
    guests.push_back({successions_.find(id)->name, id});
  return guests;
}

void SiteRestorer::tick(bool is_restoring) {
  const RealTime now = context_.loop.now();
  if (std::exchange(may_miss_any_, false) || is_restoring) active_at_ = now;
  if (!is_marked_ && active_at_ != now) return;
  const bool is_awaited =
      now - active_at_ < timings::kRebuildOpen && !successions_.missing().empty();
  if (std::exchange(is_marked_, is_awaited) == is_awaited) return;
  chain_.append(
      {{cluster::keys::kRestoringSite, is_awaited ? std::optional<Bytes>("{}") : std::nullopt}});
}

}  // namespace tercet::controller
