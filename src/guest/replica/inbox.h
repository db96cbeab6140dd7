// The inputs that were delivered but not yet taken. They stay in their batches, uncopied.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "common/model/exchange.h"

namespace tercet::replica {

class Inbox {
 public:
  struct Batch {
    InputId next = 0;
    VirtualTime time;
    SharedBytes rest;

    TERCET_FIELDS(next, time, rest)
  };
  using State = std::vector<Batch>;

  struct Taken {
    InputId id;
    Input input;  // Its views are into `encoded`.
    SharedBytes encoded;
  };

  explicit Inbox(const State& state);
  State state() const { return {batches_.begin(), batches_.end()}; }

  void add(Batch batch);
  bool empty() const { return batches_.empty(); }
  // Of the batches whose time is before this.
  size_t bytes_before(VirtualTime time) const;

  // These need an inbox that is not empty.
  VirtualTime next_time() const { return batches_.front().time; }
  // Empty if the batch is malformed from here on, in which case the rest of it is dropped.
  std::optional<Taken> take();

 private:
  std::deque<Batch> batches_;
  size_t bytes_ = 0;
};

}  // namespace tercet::replica
