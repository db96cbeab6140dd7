#include "gateway/calls/call_record.h"

#include <algorithm>

#include "common/base/codec.h"

namespace tercet::gateway {

void CallRecord::end(VirtualTime inherited_until) {
  if (!has_ended()) epoch_ = {epoch(), true, inherited_until};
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

void CallRecord::on_result(uint64_t number, SharedBytes result) {
  if (const auto found = unsaved_.find(number); found != unsaved_.end())
    found->second.result = std::move(result);
}

void CallRecord::add_news(const CallId& call, CallNews& news) const {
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
  size_t bytes = 0;
  for (const auto& [guest, record] : records_) bytes += record->room().used();
  while (!empty() && (bytes > kMaxBytes || by_age_.size() > kMaxRecords ||
                      now - by_age_.front().first > kLifetime)) {
    const Records::iterator oldest = by_age_.front().second;
    bytes -= oldest->second->room().used();
    records_.erase(oldest);
    by_age_.pop_front();
  }
}

bool FormerEpochs::any_awaits_a_successor(RealTime since) const {
  return std::ranges::any_of(by_age_, [since](const auto& each) {
    return each.first >= since && each.second->second->awaits_a_successor();
  });
}

void FormerEpochs::add_news(const CallId& call, CallNews& news) const {
  for (auto [each, end] = records_.equal_range(call.guest); each != end; ++each)
    each->second->add_news(call, news);
}

}  // namespace tercet::gateway
