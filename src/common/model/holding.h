// What a host's disk says of a guest, so that the guest can be found again when etcd is lost.
// docs/backups.md says what follows from it.
#pragma once

#include <optional>
#include <vector>

#include "common/model/replica_config.h"

namespace tercet {

// A gateway's word that it is about to ask for a swap. A host may miss what etcd then records, but
// the gateway does not ask until this is on the disks.
struct SwapNotice {
  Epoch epoch;
  uint64_t version = 0;  // Of the assignment. If there is a swap, it makes the very next one.
  std::vector<HostId> seats;
  // Either is empty if the change has none: see seat_change.h.
  HostId leaver;
  HostId learner;

  TERCET_FIELDS(epoch, version, seats, leaver, learner)
};

// A replica that is kept. No gateway can add to it.
struct ReplicaOnDisk {
  ReplicaConfig config;
  std::optional<SwapNotice> notice;  // The last that it was given.
  Epoch last_epoch;                  // Of the last entry in its log,
  Index last = 0;                    // and that entry. Zero if there is none.
  bool whole = false;                // See FollowerLog::whole.
  uint64_t last_upgrade = 0;         // The number of the last in its log, if there is one.

  TERCET_FIELDS(config, notice, last_epoch, last, whole, last_upgrade)
};

}  // namespace tercet
