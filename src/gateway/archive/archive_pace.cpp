#include "gateway/archive/archive_pace.h"

#include <algorithm>
#include <cmath>

namespace tercet::gateway {
namespace {

constexpr Duration kPromptArchive = 1s;
constexpr Duration kSlowArchive = 2s;
// To refuse a quiet guest would not relieve the archivers. Each guest may have this much more
// waiting, which also moves busy guests towards equal shares.
constexpr size_t kAlwaysWaits = 1 << 20;
// Of the limit. Clients that come in bursts would otherwise get far less than it allows.
constexpr Duration kPacedBurst = 250ms;

}  // namespace

void ArchivePace::on_confirmed(size_t confirmed, Duration took, RealTime now) {
  if (took < kPromptArchive) return slow_.reset();
  if (slow_) return slow_->confirmed.add(confirmed, now);
  // These bytes may have waited out a hiccup, which is no part of the archive's speed.
  if (took > kSlowArchive) slow_ = SlowSpell{RecentSpeed(now)};
}

// The cube root keeps the limit above half of the speed until eight times too much is waiting.
double ArchivePace::SlowSpell::excess_at(RealTime now, size_t waiting) const {
  const double speed = confirmed.per_second();
  if (speed == 0) return 0;
  const double may_wait = speed * to_seconds(kSlowArchive) + kAlwaysWaits;
  const double limit = speed * std::cbrt(may_wait / std::max(waiting, kAlwaysWaits));
  return std::max(excess - limit * to_seconds(now - sealed_at), -limit * to_seconds(kPacedBurst));
}

void ArchivePace::on_sealed(size_t weight, size_t waiting, RealTime now) {
  if (!slow_) return;
  slow_->excess = slow_->excess_at(now, waiting) + weight;
  slow_->sealed_at = now;
}

bool ArchivePace::refuses(size_t waiting, Duration lag, RealTime now) const {
  return slow_ && lag >= kPromptArchive && waiting > kAlwaysWaits &&
         slow_->excess_at(now, waiting) > 0;
}

}  // namespace tercet::gateway
