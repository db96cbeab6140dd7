// Makes the state for a backup from a snapshot on disk, so that the running replica is left alone.
#pragma once

#include "host/snapshots/programs.h"
#include "host/storage/snapshot_file.h"

namespace tercet::host {

enum class ExportFault : uint8_t {
  kNotYet,     // Another host, or this one later, may have that snapshot.
  kUnsettled,  // It was taken during an upgrade or a crash, so another is needed.
  kTooLarge,
};
using Exported = tl::expected<Bytes, ExportFault>;

// Blocks, and takes as much memory again as the replica. The state must be of `spec`'s revision.
Exported export_snapshot(const storage::SnapshotReader& reader, const SharedProgram& program,
                         const GuestSpec& spec);

}  // namespace tercet::host
