// Bounds the requests that are sealed behind dear ones, since only unsealed ones can be refused.
//
// Say that 2,000 requests of 60 ms come in half a second, to a guest whose usual ones are cheap. No
// reply has shown their price, and no queue has stood, before all would be sealed: two minutes of
// work. But 32 ms into the first, its replicas give notice of long work, and 128 are queued behind
// it. So the rest wait at the gateway, and are sealed only as fast as the guest takes those.
//
// It hears only what has been released, so it tells nothing of any host. It goes by what the guest
// has taken, so requests that await a partner do not count.
#pragma once

#include <deque>
#include <optional>

#include "common/exchange/long_work.h"

namespace tercet::gateway {

class DearQueue {
 public:
  void on_sealed(Index batch, VirtualTime anchor, size_t requests);
  void on_long_work(VirtualTime at, const LongWork& work, RealTime now);
  void on_reply(InputId request) { last_taken_ = std::max(last_taken_, request); }

  // How many more may be sealed on this tick. Empty if there is no limit.
  std::optional<size_t> room(RealTime tick) const;

 private:
  struct Batch {
    Index index = 0;
    VirtualTime anchor;
    size_t requests = 0;
  };

  size_t count_untaken(VirtualTime delivered_by) const;

  std::deque<Batch> batches_;
  InputId last_taken_ = 0;
  size_t most_ = 0;
  RealTime limits_until_ = RealTime::min();
};

}  // namespace tercet::gateway
