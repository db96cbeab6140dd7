// How fast snapshots may travel to and from this host, so that a machine's logs keep most of its
// network and disk. What a transfer sends it has read, and what it receives it writes, so one rate
// bounds both.
//
// The budget is the whole machine's, for both directions together. Each transfer has a weight. The
// host tells the leading controller the sum of its own, and hears the sum for the other hosts of
// its machine. With 200 MiB/s, two urgent transfers on one machine get 100 each, whichever hosts
// they are on. One that nobody waits for gets a quarter of its share: 50 if it is alone. But a
// large snapshot is a standby's, without which its guest is unprotected, so its rest gets the whole
// share.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>

#include "common/runtime/loop.h"

namespace tercet::host {

class TransferBudget {
 public:
  // One end of one transfer.
  class Share {
   public:
    explicit Share(TransferBudget& budget);
    Share(const Share&) = delete;
    ~Share();

    bool is_urgent() const { return is_urgent_; }
    void set_urgent(bool is_urgent);
    // Returns when the transfer may go on.
    RealTime spend(size_t bytes);
    // How long that would hold it up, from a standing start.
    Duration cost_of(size_t bytes) const;

   private:
    uint32_t weight() const;

    TransferBudget& budget_;
    bool is_urgent_ = false;
    uint64_t spent_ = 0;
    RealTime paid_until_;
  };

  // A rate of zero sets no limit. `announce` is given this host's weight when that has changed, and
  // every second while it is not zero. The budget must outlive its shares.
  TransferBudget(Loop& loop, uint64_t bytes_per_second, std::function<void(uint32_t)> announce);

  void set_others_weight(uint32_t weight) { others_weight_ = weight; }

 private:
  void reweigh(uint32_t from, uint32_t to);
  void announce();

  Loop& loop_;
  const uint64_t bytes_per_second_;
  const std::function<void(uint32_t)> announce_;
  const std::unique_ptr<Timer> timer_;
  uint32_t own_weight_ = 0;
  uint32_t others_weight_ = 0;
};

}  // namespace tercet::host
