// A queue of bytes in paged memory, so that a checkpoint costs what has changed since the last, and
// not what the queue holds. All bytes outside the queue are zeros.
#pragma once

#include "common/base/fields.h"
#include "guest/memory/paged_memory.h"

namespace tercet::replica {

class ByteRing {
 public:
  struct State {
    uint64_t capacity = 0;
    uint64_t head = 0;
    uint64_t size = 0;

    TERCET_FIELDS(capacity, head, size)
  };

  // Both must outlive it.
  ByteRing(memory::PagedMemory& memory, State& state) : memory_(memory), state_(state) {
    set_capacity(state.capacity);
  }

  size_t size() const { return state_.size; }
  size_t room() const { return state_.capacity - state_.size; }
  // It does nothing while the bytes that it holds lie across the ring's end, or beyond the new one.
  void resize(size_t capacity) {
    if (capacity != state_.capacity &&
        state_.head + state_.size <= std::min<size_t>(capacity, state_.capacity))
      set_capacity(capacity);
  }

  // The view is good until the next change. `spare` holds it if it lies across the ring's end.
  ByteView read(size_t at, size_t size, Bytes& spare) const {
    TERCET_CHECK(at + size <= state_.size);
    const auto [offset, first] = locate(at, size);
    if (first == size) return memory_.read(offset, size);
    return spare.assign(memory_.read(offset, first)).append(memory_.read(0, size - first));
  }
  void push_back(ByteView bytes) {
    TERCET_CHECK(bytes.size() <= room());
    const auto [offset, first] = locate(state_.size, bytes.size());
    memory_.write(offset, bytes.substr(0, first));
    if (first < bytes.size()) memory_.write(0, bytes.substr(first));
    state_.size += bytes.size();
  }
  void pop_back(size_t size) { erase(state_.size - size, size); }
  void pop_front(size_t size) {
    const size_t head = (state_.head + size) % state_.capacity;
    erase(0, size);
    // So a queue that is often empty keeps to a few pages.
    state_.head = state_.size == 0 ? 0 : head;
  }
  void clear() {
    memory_.discard(0);
    state_ = {};
  }

 private:
  void set_capacity(size_t capacity) {
    if (capacity > memory_.capacity()) TERCET_CHECK(memory_.set_capacity(capacity).has_value());
    state_.capacity = capacity;
  }
  // Where those bytes begin, and how many lie before the ring's end.
  std::pair<size_t, size_t> locate(size_t at, size_t size) const {
    const size_t offset = (state_.head + at) % state_.capacity;
    const size_t first = std::min<size_t>(size, state_.capacity - offset);
    memory_.grow_to(offset + first);
    return {offset, first};
  }
  void erase(size_t at, size_t size) {
    TERCET_CHECK(size <= state_.size);
    const auto [offset, first] = locate(at, size);
    std::fill_n(memory_.write(offset, first), first, 0);
    if (first < size) std::fill_n(memory_.write(0, size - first), size - first, 0);
    state_.size -= size;
  }

  memory::PagedMemory& memory_;
  State& state_;
};

}  // namespace tercet::replica
