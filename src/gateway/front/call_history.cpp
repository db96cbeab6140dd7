#include "gateway/front/call_history.h"

#include <algorithm>

#include "common/base/codec.h"

namespace tercet::front {

void CallHistory::add(const gateway::CallNews& news) {
  is_under_way_ |= news.is_under_way;
  if (news.result) results_[news.alone_through] = encode(*news.result);
  for (const auto& [epoch, has_ended, inherited_until] : news.unsent_in) {
    if (epoch >= epoch_) continue;
    if (has_ended) unsent_in_[epoch] = inherited_until;
    may_yet_be_sent_ |= !has_ended;
  }
}

Epoch CallHistory::last_unaccounted() const {
  Epoch last{epoch_.value - 1};
  while (last != Epoch{} && unsent_in_.contains(last)) --last.value;
  return last;
}

std::optional<Response> CallHistory::result() const {
  for (const auto& [epoch, encoded] : results_) {
    const Response result = decode<Response>(encoded).value();
    if ((result.status != 0 && result.status < 400) || epoch >= last_unaccounted()) return result;
  }
  return std::nullopt;
}

bool CallHistory::was_never_sent() const {
  if (is_under_way_ || !results_.empty()) return false;
  return std::any_of(unsent_in_.upper_bound(last_unaccounted()), unsent_in_.end(),
                     [this](const auto& each) { return each.second < made_; });
}

}  // namespace tercet::front
