// The requests that found the guest halted, and wait for an upgrade to revive it.
//
// A replica cannot know which of them have had their 202, so it keeps them all and answers none.
// The gateway does know, and logs a Dismissal for each client that still waits. Only those get 503.
// What is left had its 202, or its client was told that the outcome is unknown.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "common/model/exchange.h"
#include "guest/replica/key.h"
#include "guest/replica/random_streams.h"

namespace tercet::replica {

class KeptRequests {
 public:
  struct Kept {
    InputId id = 0;
    std::optional<Key> key;
    RandomStreams::Stream stream;
    SharedBytes encoded;

    TERCET_FIELDS(id, key, stream, encoded)
  };
  using State = std::vector<Kept>;

  explicit KeptRequests(const State& state);
  State state() const { return {requests_.begin(), requests_.end()}; }

  bool empty() const { return requests_.empty(); }
  size_t bytes() const { return bytes_; }
  // Whether one of them is this request, under this key.
  bool has(const Key& key) const;

  // In the order of delivery.
  void add(Kept request);
  Kept take_first() { return take(requests_.begin()); }
  // Empty if it is not kept.
  std::optional<Kept> remove(InputId id);

 private:
  Kept take(const std::deque<Kept>::iterator& place);

  std::deque<Kept> requests_;
  std::map<Bytes, size_t> copies_;  // By the encoded key.
  size_t bytes_ = 0;
};

}  // namespace tercet::replica
