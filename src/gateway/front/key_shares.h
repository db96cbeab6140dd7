// Tells the clients that fill a guest's room for ordinary keys from those that do not.
//
// No such key may be forgotten early, so one client could fill that room in minutes, and shut all
// others out for a day. It may still have all of it, since it may be the guest's only caller. But
// there is some spare room beyond, for each source that has brought under 1/64 of the room lately.
// See KeyTable::has_spare_room().
//
// The counts are approximate, and err upwards: sources may share counters, and repeats count too.
#pragma once

#include <absl/hash/hash.h>

#include <algorithm>
#include <array>
#include <atomic>

#include "common/spec/key_room.h"
#include "platform/streams/source.h"

namespace tercet::front {

// For any number of threads. Two that race may lose a count.
class KeyShares {
 public:
  // Counts a request with an ordinary key. False if its source has had its share.
  bool take(const GuestSpec& spec, net::ClientSource source, RealTime now) {
    const uint64_t share = (uint64_t{spec.key_limit} + key_room(spec.key_history)) / 64;
    if (share == 0) return false;
    const Duration price = spec.key_lifetime / static_cast<int64_t>(share);
    // A tenant chooses the lifetime, and must not run up a neighbour's counter for years.
    const Duration most = std::min<Duration>(spec.key_lifetime, 24h);
    const std::array counters{&counter(spec.id, source, 0), &counter(spec.id, source, 1)};
    const RealTime owed = std::max(now, std::min(counters[0]->load(), counters[1]->load())) + price;
    for (std::atomic<RealTime>* each : counters)
      each->store(std::max(each->load(), std::min(owed, now + 2 * most)),
                  std::memory_order_relaxed);
    return owed <= now + most;
  }

 private:
  std::atomic<RealTime>& counter(GuestId guest, net::ClientSource source, int which) {
    return paid_at_[absl::HashOf(guest.value, source, which) % paid_at_.size()];
  }

  // When the keys that were counted will have been earned.
  std::array<std::atomic<RealTime>, 1 << 16> paid_at_{};
};

}  // namespace tercet::front
