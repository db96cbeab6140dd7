// Whose requests a gateway refuses when it is itself out of CPU.
//
// The sign is a standing queue of clients whose requests have not been read. First the busiest
// guests' clients are made to queue apart. Then as much is refused as it takes to keep the queue
// short. That is taken off the top: the busiest are cut down to one level, and a guest below it
// is not refused. No host has a say in any of this.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/ids.h"
#include "gateway/answer.h"
#include "protocol/overload.h"

namespace tercet::gateway {

class Triage {
 public:
  // Of connections whose requests have not been read.
  struct Queue {
    Duration wait{};
    size_t connections = 0;
  };

  Admission admit(GuestId guest, size_t bytes, Queue queue, RealTime now);

 private:
  // Loads are counted in small requests.
  struct Account {
    double load = 0;    // Lately, refused or not.
    double excess = 0;  // The part of it that is to be refused.
    double debt = 0;    // Refusals that are called for and not yet made.
    double use = 0;     // Of the allowance that every guest has. It drains with time.
    RealTime used_at;
    bool refusing = false;
    bool heavy = false;
  };

  static bool is_within_allowance(Account& account, double cost, RealTime now);
  void review(Queue queue);
  double part_to_refuse(Queue queue);

  protocol::Overload overload_;
  absl::flat_hash_map<uint64_t, Account> accounts_;  // Empty unless the queue stands.
  RealTime review_at_;
  double steady_part_ = 0;  // What has to be refused to hold the queue at its target.
};

}  // namespace tercet::gateway
