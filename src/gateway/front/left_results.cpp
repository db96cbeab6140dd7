#include "gateway/front/left_results.h"

#include "common/base/codec.h"

namespace tercet::front {
namespace {

size_t cost_of(const Bytes& result) { return result.size() + 160; }

}  // namespace

void LeftResults::keep(const gateway::CallId& id, const Response& result, Epoch alone_through,
                       RealTime now) {
  const auto [kept, is_new] =
      results_.try_emplace(id, encode(gateway::CallNews{false, result, alone_through}));
  if (!is_new) return;
  bytes_ += cost_of(kept->second);
  by_age_.emplace_back(now, id);
  for (; bytes_ > kMaxBytes || now - by_age_.front().first > kLifetime; by_age_.pop_front()) {
    bytes_ -= cost_of(results_.extract(by_age_.front().second).mapped());
  }
}

gateway::CallNews LeftResults::find(const gateway::CallId& id) const {
  const auto found = results_.find(id);
  if (found == results_.end()) return {};
  return decode<gateway::CallNews>(found->second).value();
}

}  // namespace tercet::front
