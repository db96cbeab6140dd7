// A buffer that connections take turns with. One of its own would have left the processor's cache
// by the time that a connection needed it again, and an idle connection should hold none.
#pragma once

#include "common/base/bytes.h"

namespace tercet::net {

// Keep one for each thread and purpose.
class SharedBuffer {
 public:
  // To an empty `holder`. While it is lent, other holders have to allocate their own.
  void lend(Bytes& holder) {
    if (holder.capacity() < spare_.capacity()) holder.swap(spare_);
    holder.reserve(kSmallest);
  }
  // Leaves `holder` empty, and with no memory.
  void take_back(Bytes& holder) {
    holder.clear();
    if (holder.capacity() > spare_.capacity() && holder.capacity() <= kLargest) holder.swap(spare_);
    holder.shrink_to_fit();
  }

 private:
  static constexpr size_t kSmallest = 1000;
  static constexpr size_t kLargest = 256 << 10;

  Bytes spare_;
};

}  // namespace tercet::net
