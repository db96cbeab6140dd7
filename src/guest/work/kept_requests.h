// The requests that found the guest halted, and wait for an upgrade to revive it.
//
// A replica cannot know which of them have had their 202, so it keeps them all and answers none.
// The gateway does know, and logs a Dismissal for each client that still waits. Only those get 503.
// What is left had its 202, or its client was told that the outcome is unknown.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "common/exchange/exchange.h"
#include "guest/keys/key.h"
#include "guest/work/format3_seeds.h"

namespace tercet::replica {

class KeptRequests {
 public:
  struct Kept {
    InputId id = 0;
    std::optional<Key> key;
    format3::EventStream unused_stream;
    SharedBytes encoded;
    bool is_answered = false;  // It has had 409, and must get no second reply.
    uint64_t sum = 0;          // Of the rest, for scrub(). It is no part of the state.

    TERCET_FIELDS(id, key, unused_stream, encoded, is_answered)
  };
  struct State {
    std::vector<Kept> requests;
    std::vector<Bytes> promised;  // Encoded keys.
    std::vector<Bytes> tried;     // Encoded names.

    TERCET_FIELDS(requests, promised, tried)
  };

  explicit KeptRequests(const State& state);
  State state() const;
  State state_without_requests() const;
  // Rereads the next share of the requests. False if one has changed in memory. They may take
  // hundreds of megabytes, which the guest must not stand still for.
  bool scrub(double fraction);

  bool empty() const { return requests_.empty(); }
  size_t bytes() const { return bytes_; }
  const Kept& first() const { return requests_.front(); }
  // Whether one of them is this request, under this key.
  bool has(const Key& key) const;
  std::vector<Key> keys_named(const Digest& name) const;
  // Whether take_first() has given out one with the name of this one, since this one was kept.
  // Otherwise its key is as new as when it came, whatever the key table has forgotten since.
  bool was_tried(const Key& key) const;
  // Of one that it has. A client may now be told that it will be delivered, and so remove() leaves
  // the last of its copies.
  void promise(const Key& key);
  bool is_promised(const std::optional<Key>& key) const;

  // In the order of delivery.
  void add(Kept request);
  Kept take_first();
  // Returns those that are kept from `first` to `last`.
  std::vector<Kept> remove(InputId first, InputId last);

 private:
  bool has_name(const Bytes& name) const;
  Kept take(const std::deque<Kept>::iterator& place);

  std::deque<Kept> requests_;
  std::map<Bytes, size_t> copies_;  // By the encoded key.
  std::set<Bytes> promised_;
  std::set<Bytes> tried_;
  size_t bytes_ = 0;
  size_t next_scrubbed_ = 0;
  double scrubs_owed_ = 0;
};

}  // namespace tercet::replica
