// The stops that an etcd of format 5 has dropped, since it keeps only each tenant's last 300.
//
// A leader numbers its guests one after another. So these are kept as ranges of ids, of which there
// are about as many as guests that still run and leaders that have been, however many have stopped.
#pragma once

#include <optional>
#include <vector>

#include "common/base/fields.h"
#include "common/base/ids.h"

namespace tercet::cluster::format5 {

struct PrunedStops {
  struct Range {
    uint64_t first = 0;
    uint64_t last = 0;
    uint64_t forced_recoveries = 0;  // See StoppedRecord.

    TERCET_FIELDS(first, last, forced_recoveries)
  };

  void add(GuestId guest, uint64_t forced_recoveries);
  // The most that the guest had when it was stopped. Empty if no such stop is known.
  std::optional<uint64_t> forced_recoveries_of(GuestId guest) const;

  std::vector<Range> ranges;

  TERCET_FIELDS(ranges)
};

}  // namespace tercet::cluster::format5
