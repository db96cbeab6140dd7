// The inputs that were delivered but not yet taken. They stay in their batches, uncopied.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "common/exchange/exchange.h"

namespace tercet::replica {

class Inbox {
 public:
  struct Batch {
    InputId next = 0;
    VirtualTime time;
    SharedBytes rest;

    TERCET_FIELDS(next, time, rest)
  };
  struct State {
    std::vector<Batch> batches;
    std::vector<Batch> aside;  // Of one input each.

    TERCET_FIELDS(batches, aside)
  };

  struct Taken {
    InputId id;
    Input input;  // Its views are into `encoded`.
    SharedBytes encoded;
  };

  explicit Inbox(const State& state);
  State state() const;

  void add(Batch batch);
  bool empty() const { return rest_.empty(); }
  // Of the batches whose time is before this.
  size_t bytes_before(VirtualTime time) const;

  // What take() will give. Null if that is nothing.
  const Input* peek() const { return next_size_ > 0 ? &next_ : nullptr; }
  size_t next_size() const { return next_size_; }
  // These need an inbox that is not empty.
  VirtualTime next_time() const { return first_.time; }
  InputId next_id() const { return first_.next; }
  // Empty if the batch is malformed from here on, in which case the rest of it is dropped.
  std::optional<Taken> take();
  // Passes over the next input, which must be well formed. It still counts in bytes_before().
  void set_aside();

  // What was set aside comes next again, in its order.
  void put_back();
  // The same for the first of it alone, which must be taken before anything else is set aside.
  void put_back_first();
  // Undoes that.
  void set_aside_first();
  bool has_aside() const { return !aside_.empty(); }
  size_t aside_bytes() const { return aside_bytes_; }
  // Of the input that has waited longest.
  std::optional<VirtualTime> oldest_time() const;

 private:
  void begin(Batch batch);
  void decode_next();

  // There is seldom more than one batch, so the first is kept here, where it costs no allocation.
  Batch first_;
  ByteView rest_;  // The part of `first_.rest` that has not been taken.
  Input next_;
  size_t next_size_ = 0;  // Zero if there is no next input, or it is malformed.
  size_t later_bytes_ = 0;
  std::deque<Batch> later_;
  std::deque<Batch> aside_;
  size_t aside_bytes_ = 0;
};

}  // namespace tercet::replica
