#include "gateway/requests/claimed_replies.h"

#include "common/base/check.h"

namespace tercet::gateway {

std::optional<Output> ClaimedReplies::add(Claimant claimant) {
  TERCET_CHECK(may_claim(claimant.input));
  auto voted = unclaimed_.extract(claimant.input);
  claimant.has_reply = !voted.empty();
  first_deadline_ = std::min(first_deadline_, claimant.deadline);
  const InputId input = claimant.input;
  claimants_.emplace(input, std::move(claimant));
  return voted ? std::optional(std::move(voted.mapped())) : std::nullopt;
}

bool ClaimedReplies::awaits_reply(InputId input) const {
  if (const auto found = claimants_.find(input); found != claimants_.end())
    return !found->second.has_reply;
  return open_until_ && unclaimed_bytes_ < kMaxUnclaimedBytes && !unclaimed_.contains(input);
}

bool ClaimedReplies::on_voted(const Output& reply) {
  if (const auto found = claimants_.find(reply.id); found != claimants_.end()) {
    found->second.has_reply = true;
    return true;
  }
  unclaimed_bytes_ += sizeof reply + reply.payload.size();
  unclaimed_.emplace(reply.id, reply);
  return false;
}

Respond ClaimedReplies::take(InputId input) {
  auto found = claimants_.extract(input);
  return found ? std::move(found.mapped().respond) : nullptr;
}

InputId ClaimedReplies::first_awaited(InputId own) const {
  if (open_until_) return 0;
  return claimants_.empty() ? own : std::min(own, claimants_.begin()->first);
}

std::optional<RealTime> ClaimedReplies::next_deadline() const {
  if (!claimants_.empty()) return std::min(first_deadline_, open_until_.value_or(RealTime::max()));
  return unclaimed_.empty() ? std::nullopt : open_until_;
}

std::vector<ClaimedReplies::Claimant> ClaimedReplies::take_overdue(RealTime now) {
  if (open_until_ && *open_until_ <= now) {
    open_until_.reset();
    unclaimed_.clear();
  }
  std::vector<Claimant> overdue;
  if (now < first_deadline_) return overdue;
  first_deadline_ = RealTime::max();
  for (auto next = claimants_.begin(); next != claimants_.end();) {
    if (next->second.deadline <= now) {
      overdue.push_back(std::move(next->second));
      next = claimants_.erase(next);
    } else {
      first_deadline_ = std::min(first_deadline_, next++->second.deadline);
    }
  }
  return overdue;
}

std::vector<ClaimedReplies::Claimant> ClaimedReplies::take_unadopted(Index epoch_start) {
  std::vector<Claimant> unadopted;
  for (auto next = claimants_.lower_bound(input_id(epoch_start, 0)); next != claimants_.end();
       next = claimants_.erase(next)) {
    unadopted.push_back(std::move(next->second));
  }
  return unadopted;
}

}  // namespace tercet::gateway
