// Which parties have lately asked a client thread for so little that they cannot be why the core
// thread is behind. The thread goes on reading those while it leaves the others in their sockets.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "common/base/time.h"
#include "platform/loop/priority.h"

namespace tercet::gateway {

class QuietParties {
 public:
  void count_request(net::Party party, RealTime now) {
    if (now >= tidy_at_) {
      absl::erase_if(paid_until_, [now](const auto& each) { return each.second <= now; });
      tidy_at_ = now + kMemory;
    }
    RealTime& until = paid_until_.try_emplace(party, now).first->second;
    until = std::min(std::max(until, now) + kPrice, now + kMemory);
  }

  bool contains(net::Party party, RealTime now) const {
    const auto found = paid_until_.find(party);
    return found == paid_until_.end() || found->second <= now + kBurst * kPrice;
  }

 private:
  static constexpr Duration kPrice = 5ms;  // 200 a second, which are never refused either.
  static constexpr int kBurst = 50;
  // A flood that is not being read must not seem to have ended.
  static constexpr Duration kMemory = 2s;

  absl::flat_hash_map<net::Party, RealTime> paid_until_;
  RealTime tidy_at_ = RealTime::min();
};

}  // namespace tercet::gateway
