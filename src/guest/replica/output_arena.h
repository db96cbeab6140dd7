// Keeps the payloads of outputs side by side in shared chunks, so that few of them cost an
// allocation. A chunk is freed once it is full and its last output has gone.
#pragma once

#include <algorithm>
#include <span>

#include "common/base/bytes.h"
#include "guest/memory/working_set.h"

namespace tercet::replica {

class OutputArena {
 public:
  SharedBytes copy(ByteView payload) {
    if (payload.size() > room_.size()) [[unlikely]] {
      if (payload.size() > kLongestShared) return SharedBytes(Bytes(payload));
      begin_chunk();
    }
    payload.copy(room_.data(), payload.size());  // GCC 12's std::ranges::copy goes byte by byte.
    const ByteView kept(room_.data(), payload.size());
    room_ = room_.subspan(payload.size());
    return chunk_.slice(kept);
  }

  void prefetch() const { memory::prefetch(room_.data()); }

 private:
  static constexpr size_t kChunkSize = 4000;
  static constexpr size_t kLongestShared = kChunkSize / 4;

  [[gnu::noinline]] void begin_chunk() {
    Bytes chunk(kChunkSize, '\0');
    room_ = chunk;  // Moving a long string does not move its bytes.
    chunk_ = SharedBytes(std::move(chunk));
  }

  SharedBytes chunk_;
  std::span<char> room_;  // The end of the chunk, which nobody else has been shown.
};

}  // namespace tercet::replica
