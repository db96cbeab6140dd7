// How fast a guest's log may grow while its archivers are slow. Requests are refused beyond that.
//
// Say that a guest is sent 5 MB a second, and its archivers' disks slow down to 3. If only the
// limit of 10 s on the archive's lag held it back, 50 MB would pile up, and the guest would then
// refuse everything for the 17 s that those take. So once entries take over 2 s to be confirmed,
// the archive's speed is measured, and the log may grow at about that speed: a little slower while
// over 2 s of work are waiting, and a little faster while less is. The guest serves 3 MB a second.
//
// The limit is a rate, and not a window on what is waiting. A slow archiver confirms seconds of log
// at once, and a window would then admit everything and nothing in turn.
//
// Archivers that are silent show no speed, so a hiccup limits nothing.
#pragma once

#include <optional>

#include "gateway/archive/recent_speed.h"

namespace tercet::gateway {

// Each `waiting` is the weight of the log that the archive has yet to confirm.
class ArchivePace {
 public:
  // The newest of the `confirmed` bytes `took` so long.
  void on_confirmed(size_t confirmed, Duration took, RealTime now);
  void on_sealed(size_t weight, size_t waiting, RealTime now);

  // The oldest of what is waiting has the age `lag`.
  bool refuses(size_t waiting, Duration lag, RealTime now) const;

 private:
  // Since the first slow confirmation.
  struct SlowSpell {
    // What has been sealed beyond the limit. It is negative while a burst would be let in.
    double excess_at(RealTime now, size_t waiting) const;

    RecentSpeed confirmed;
    RealTime sealed_at;
    double excess = 0;  // At that time.
  };

  std::optional<SlowSpell> slow_;
};

}  // namespace tercet::gateway
