// How much of a guest's log may wait for its archive. Requests are refused while more does.
//
// Say that a guest is sent 5 MB a second, and its archivers' disks slow down to 3. If only the
// limit of 10 s on the archive's lag held it back, 50 MB would pile up, and the guest would then
// refuse everything for the 17 s that those take. So once entries take over 2 s to be confirmed,
// the window closes on what is waiting. Each byte that the archivers confirm then admits a little
// less than a byte, until entries take 2 s again. The guest serves 3 MB a second meanwhile.
//
// Archivers that are silent confirm nothing, so a hiccup leaves the window open.
#pragma once

#include <algorithm>

#include "common/base/time.h"

namespace tercet::gateway {

class ArchiveWindow {
 public:
  static constexpr size_t kWidest = 64 << 20;

  // Of the bytes that were `waiting`, the archive has `confirmed` some. The newest `took` so long.
  void on_confirmed(size_t waiting, size_t confirmed, Duration took) {
    if (took < kPrompt) size_ = kWidest;
    if (took <= kSlow) return;
    if (size_ == kWidest) size_ = std::min(waiting, kWidest);
    size_ = std::max(size_ - std::min(size_, confirmed / 8), kNarrowest);
  }
  bool is_full(size_t waiting, Duration lag) const { return lag >= kPrompt && waiting > size_; }

 private:
  static constexpr Duration kPrompt = 1s;
  static constexpr Duration kSlow = 2s;
  // To refuse a quiet guest would not relieve the archivers.
  static constexpr size_t kNarrowest = 1 << 20;

  size_t size_ = kWidest;
};

}  // namespace tercet::gateway
