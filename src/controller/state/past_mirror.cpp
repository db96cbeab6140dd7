#include "controller/state/past_mirror.h"

#include <set>

#include "cluster/records/past_page.h"
#include "controller/policy/timings.h"

namespace tercet::controller {

Store::Revision PastMirror::needed() const { return state_.get(cluster::keys::kPastMark).modified; }

void PastMirror::tick() {
  const RealTime now = context_.loop.now();
  if (is_current() || !mirror_) progress_at_ = now;
  if (!mirror_ && exists())
    mirror_.emplace(context_, cluster::keys::kPast, std::bind_front(&PastMirror::follow, this));
  if (now - progress_at_ < timings::kMaxEtcdLag) return;
  progress_at_ = now;
  mirror_->refresh();
}

void PastMirror::follow(const std::vector<Store::Item>& changes) {
  progress_at_ = context_.loop.now();
  std::set<Store::Revision> by_a_leader;
  for (const Store::Item& item : changes) {
    if (item.key == cluster::keys::kMarkInPast) by_a_leader.insert(item.modified);
  }
  for (const Store::Item& item : changes) {
    if (!item.key.starts_with(cluster::keys::kPages)) continue;
    pages_.erase(item.key);
    if (item.value) pages_.emplace(item.key, SharedBytes(*item.value));
    if (!by_a_leader.contains(item.modified)) on_stray_(item);
  }
}

}  // namespace tercet::controller
