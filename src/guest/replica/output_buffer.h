// Gathers the outputs of one run in one buffer, so that an output costs no allocation of its own.
#pragma once

#include <vector>

#include "common/model/exchange.h"

namespace tercet::replica {

class OutputBuffer {
 public:
  void add(OutputKind kind, uint64_t id, VirtualTime at, ByteView payload) {
    if (buffer_.empty()) buffer_.reserve(kFirstCapacity);
    entries_.push_back({kind, id, at, payload.size()});
    buffer_ += payload;
  }

  void move_to(std::vector<Output>& outputs) {
    if (entries_.empty()) return;
    const SharedBytes shared(std::exchange(buffer_, {}));
    ByteView rest = shared.view();
    for (const auto& [kind, id, at, size] : entries_) {
      outputs.push_back({kind, id, at, shared.slice(rest.substr(0, size))});
      rest.remove_prefix(size);
    }
    entries_.clear();
  }

 private:
  static constexpr size_t kFirstCapacity = 1000;  // About ten short replies.

  struct Entry {
    OutputKind kind;
    uint64_t id;
    VirtualTime at;
    size_t size;
  };

  Bytes buffer_;
  std::vector<Entry> entries_;
};

}  // namespace tercet::replica
