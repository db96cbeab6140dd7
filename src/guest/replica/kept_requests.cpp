#include "guest/replica/kept_requests.h"

#include <algorithm>

#include "common/base/codec.h"

namespace tercet::replica {

KeptRequests::KeptRequests(const State& state) {
  for (const Kept& request : state) add(request);
}

bool KeptRequests::has(const Key& key) const { return copies_.contains(encode(key)); }

void KeptRequests::add(Kept request) {
  // A copy, so that it does not keep its whole batch alive.
  request.encoded = SharedBytes(Bytes(request.encoded.view()));
  bytes_ += request.encoded.size();
  if (request.key) ++copies_[encode(*request.key)];
  requests_.push_back(std::move(request));
}

// Those that came with a backup are in no order of ids, but come before all that a gateway names.
std::optional<KeptRequests::Kept> KeptRequests::remove(InputId id) {
  const auto place =
      std::ranges::partition_point(requests_, [&](const Kept& each) { return each.id < id; });
  if (place == requests_.end() || place->id != id) return std::nullopt;
  return take(place);
}

KeptRequests::Kept KeptRequests::take(const std::deque<Kept>::iterator& place) {
  Kept request = std::move(*place);
  requests_.erase(place);
  bytes_ -= request.encoded.size();
  if (request.key) {
    const auto copies = copies_.find(encode(*request.key));
    if (--copies->second == 0) copies_.erase(copies);
  }
  return request;
}

}  // namespace tercet::replica
