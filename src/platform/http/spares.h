// Objects that requests take turns with. The one that was given back last is taken first, so it is
// still in the processor's cache, and has the buffers that the last request needed.
#pragma once

#include <memory>
#include <vector>

#include "common/base/bytes.h"
#include "common/base/sanitizer.h"

namespace tercet::http {

// Keep one for each thread. `T::clear()` must make it as good as new.
template <class T, size_t kMost>
class Spares {
 public:
  std::unique_ptr<T> take() {
    if (spares_.empty()) return std::make_unique<T>();
    std::unique_ptr<T> taken = std::move(spares_.back());
    spares_.pop_back();
    return taken;
  }
  void give_back(std::unique_ptr<T> used) {
    // A sanitizer can see a late use only of what has been freed.
    if (kIsSanitized || spares_.size() == kMost) return;
    used->clear();
    spares_.push_back(std::move(used));
  }

 private:
  std::vector<std::unique_ptr<T>> spares_;
};

// Empties a spare's buffer, and frees it unless it has a usual size.
inline void clear_buffer(Bytes& buffer, size_t most_kept) {
  buffer.capacity() > most_kept ? Bytes().swap(buffer) : buffer.clear();
}

}  // namespace tercet::http
