#include "guest/work/kept_requests.h"

#include <algorithm>

#include "common/base/codec.h"
#include "common/base/hash.h"

namespace tercet::replica {
namespace {

uint64_t sum_of_kept(KeptRequests::Kept request) {
  const SharedBytes body = std::exchange(request.encoded, {});
  return checksum(encode(request, checksum(body.view())));
}

}  // namespace

KeptRequests::KeptRequests(const State& state)
    : promised_(state.promised.begin(), state.promised.end()),
      tried_(state.tried.begin(), state.tried.end()) {
  for (const Kept& request : state.requests) add(request);
}

KeptRequests::State KeptRequests::state() const {
  State state = state_without_requests();
  state.requests.assign(requests_.begin(), requests_.end());
  return state;
}

KeptRequests::State KeptRequests::state_without_requests() const {
  return {.promised = {promised_.begin(), promised_.end()},
          .tried = {tried_.begin(), tried_.end()}};
}

bool KeptRequests::scrub(double fraction) {
  if (empty()) return true;
  scrubs_owed_ += fraction * static_cast<double>(requests_.size());
  while (scrubs_owed_ >= 1) {
    scrubs_owed_ -= 1;
    const Kept& request = requests_[next_scrubbed_++ % requests_.size()];
    if (sum_of_kept(request) != request.sum) return false;
  }
  return true;
}

bool KeptRequests::has(const Key& key) const { return copies_.contains(encode(key)); }

// An encoded key begins with its name.
bool KeptRequests::has_name(const Bytes& name) const {
  const auto next = copies_.lower_bound(name);
  return next != copies_.end() && next->first.starts_with(name);
}

std::vector<Key> KeptRequests::keys_named(const Digest& name) const {
  if (copies_.empty()) return {};
  const Bytes prefix = encode(name);
  std::vector<Key> keys;
  for (auto at = copies_.lower_bound(prefix); at != copies_.end() && at->first.starts_with(prefix);
       ++at) {
    keys.push_back(decode<Key>(at->first).value());
  }
  return keys;
}

bool KeptRequests::was_tried(const Key& key) const { return tried_.contains(encode(key.name)); }

void KeptRequests::promise(const Key& key) { promised_.insert(encode(key)); }

bool KeptRequests::is_promised(const std::optional<Key>& key) const {
  return key && promised_.contains(encode(*key));
}

void KeptRequests::add(Kept request) {
  // A copy, so that it does not keep its whole batch alive.
  request.encoded = SharedBytes(Bytes(request.encoded.view()));
  request.sum = sum_of_kept(request);
  bytes_ += request.encoded.size();
  if (request.key) ++copies_[encode(*request.key)];
  requests_.push_back(std::move(request));
}

KeptRequests::Kept KeptRequests::take_first() {
  if (first().key) tried_.insert(encode(first().key->name));
  return take(requests_.begin());
}

// Those that came with a backup are in no order of ids, but come before all that a gateway names.
std::vector<KeptRequests::Kept> KeptRequests::remove(InputId first, InputId last) {
  const auto is_before = [&](const Kept& each) { return each.id < first; };
  std::vector<Kept> removed;
  for (auto at = std::ranges::partition_point(requests_, is_before) - requests_.begin();
       at < std::ssize(requests_) && requests_[at].id <= last;) {
    const std::optional<Key>& key = requests_[at].key;
    const bool stays = is_promised(key) && copies_.at(encode(*key)) == 1;
    if (stays) {
      requests_[at].is_answered = true;
      requests_[at].sum = sum_of_kept(requests_[at]);
    }
    removed.push_back(stays ? requests_[at++] : take(requests_.begin() + at));
  }
  return removed;
}

KeptRequests::Kept KeptRequests::take(const std::deque<Kept>::iterator& place) {
  Kept request = std::move(*place);
  requests_.erase(place);
  bytes_ -= request.encoded.size();
  if (request.key) {
    const auto copies = copies_.find(encode(*request.key));
    if (--copies->second == 0) promised_.erase(copies_.extract(copies).key());
    if (const Bytes name = encode(request.key->name); !has_name(name)) tried_.erase(name);
  }
  return request;
}

}  // namespace tercet::replica
