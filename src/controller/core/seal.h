// What a host says that it keeps can suspend a guest, and only the disks may know of what a
// restored etcd has lost. So each replica config bears the controllers' seal, which the host hands
// back with its report. A host can then claim only what it was once told.
#pragma once

#include "common/base/codec.h"
#include "common/base/hash.h"
#include "common/model/replica_config.h"

namespace tercet::controller {

inline Bytes seal_of(ByteView key, const HostId& host, const KeptReplica& replica) {
  constexpr size_t kSize = 16;
  const Bytes sealed = encode(host, replica.guest, replica.epoch, replica.version, replica.lineage);
  return to_hex(keyed_hash(key, sealed).substr(0, kSize));
}

}  // namespace tercet::controller
