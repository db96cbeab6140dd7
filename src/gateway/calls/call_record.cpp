#include "gateway/calls/call_record.h"

#include <algorithm>

#include "common/base/codec.h"

namespace tercet::gateway {

void CallRecord::end(VirtualTime inherited_until) {
  if (!has_ended()) epoch_ = {epoch(), true, inherited_until};
  for (const uint64_t number : room_.occupants()) {
    if (!unsaved_.contains(number)) room_.release(number);
  }
  room_.stop_waiting();
}

void CallRecord::on_sending(const CallId& call) {
  TERCET_CHECK(!has_ended());
  sent_.insert(call.number);
  unsaved_[call.number] = {call.checksum};
}

// Even one that was never sent joins the set, or each would leave a gap in it for good.
void CallRecord::forget(uint64_t number) {
  sent_.insert(number);
  unsaved_.erase(number);
}

void CallRecord::on_sealed(uint64_t number) {
  if (const auto found = unsaved_.find(number); found != unsaved_.end())
    found->second.is_sealed = true;
}

bool CallRecord::is_sole_witness() const {
  return std::ranges::any_of(unsaved_, [](const auto& each) {
    return !each.second.is_sealed && !each.second.is_handed_over;
  });
}

void CallRecord::forget_handed_over() {
  std::erase_if(unsaved_, [](const auto& each) { return each.second.is_handed_over; });
}

size_t CallRecord::bytes() const {
  size_t total = 0;
  for (const auto& [number, sent] : unsaved_) total += sent.result.size();
  return total;
}

void CallRecord::on_result(uint64_t number, SharedBytes result) {
  const size_t size = result.size();
  const auto found = unsaved_.find(number);
  const bool is_kept = found != unsaved_.end();
  if (is_kept) found->second.result = std::move(result);
  room_.occupy(number, size);
  if (has_ended() && !is_kept) room_.release(number);
}

void CallRecord::add_news(const CallId& call, CallNews& news) {
  was_asked_ = true;
  if (!sent_.contains(call.number)) return news.unsent_in.push_back(epoch_);
  const auto found = unsaved_.find(call.number);
  if (found == unsaved_.end() || found->second.checksum != call.checksum) return;
  if (found->second.result.empty()) {
    news.is_under_way = true;
    return;
  }
  news.result = std::get<CallResult>(decode<Input>(found->second.result.view()).value()).response;
  news.alone_through = epoch();
  if (!has_ended()) return;
  found->second.is_handed_over = true;
  room_.release(call.number);
}

void FormerEpochs::keep(GuestId guest, std::shared_ptr<CallRecord> record, RealTime now) {
  TERCET_CHECK(record->has_ended());
  by_age_.emplace_back(now, records_.emplace(guest, std::move(record)));
  prune(now);
}

// Results go on coming after an epoch's end, so the bytes are counted afresh.
void FormerEpochs::prune(RealTime now) {
  if (empty() || now - pruned_at_ < 1s) return;
  pruned_at_ = now;
  std::erase_if(by_age_, [&](const auto& each) {
    const auto& [ended, record] = each;
    if (now - ended <= kLifetime ||
        (now - ended <= kLifetimeOfSoleWitness && record->second->is_sole_witness()))
      return false;
    records_.erase(record);
    return true;
  });
  size_t bytes = 0;
  for (const auto& [guest, record] : records_) bytes += record->bytes();
  // Those are needed again only if their guest moves on before it has saved them.
  for (const auto& [ended, record] : by_age_) {
    if (bytes <= kMaxBytes) break;
    bytes -= record->second->bytes();
    record->second->forget_handed_over();
    bytes += record->second->bytes();
  }
  while (bytes > kMaxBytes || by_age_.size() > kMaxRecords) {
    // One guest's downloads must not push another's approvals out.
    const auto victim = bytes <= kMaxBytes
                            ? by_age_.begin()
                            : std::ranges::max_element(by_age_, {}, [](const auto& each) {
                                return each.second->second->room().used();
                              });
    bytes -= victim->second->second->bytes();
    records_.erase(victim->second);
    by_age_.erase(victim);
  }
}

bool FormerEpochs::any_awaits_a_successor(RealTime since) const {
  return std::ranges::any_of(by_age_, [since](const auto& each) {
    return each.first >= since && each.second->second->awaits_a_successor();
  });
}

bool FormerEpochs::any_is_sole_witness(RealTime since,
                                       const std::function<bool(GuestId)>& has_successor) const {
  return std::ranges::any_of(by_age_, [&](const auto& each) {
    const auto& [guest, record] = *each.second;
    return each.first >= since && has_successor(guest) && record->is_sole_witness();
  });
}

void FormerEpochs::add_news(const CallId& call, CallNews& news) const {
  for (auto [each, end] = records_.equal_range(call.guest); each != end; ++each)
    each->second->add_news(call, news);
}

}  // namespace tercet::gateway
