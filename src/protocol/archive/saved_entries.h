// A run of a guest's saved entries, as it goes to archivers and into their files.
//
// The gateway packs it once for all of them. An archiver reads only the summary, and nothing
// unpacks the entries until a replay.
//
// Requests are much alike, but packing must make no use of that. A client could otherwise send
// guesses at another client's card number or token, and whoever sees the lengths of the frames
// would learn which guess matched. So it has only a fixed code: see text_code.h.

#pragma once

#include <span>

#include "common/base/result.h"
#include "protocol/core/entry.h"

namespace tercet::archive {

// So many packed bytes are worth a write of their own on an archiver, in place of two shared ones.
constexpr size_t kLargeBatch = 32 << 10;

struct PackedEntries {
  // Fails if any entry is damaged.
  Result<std::vector<protocol::Entry>> unpack() const;
  // Without the fixed code.
  size_t plain_size() const;

  // With the fixed code, from format 6 on. Releases up to 0.3.0 used Zstandard.
  bool is_compressed = false;
  SharedBytes bytes;
  TERCET_FIELDS(is_compressed, bytes)
};

struct LoggedUpgrade {
  Index index = 0;
  Epoch epoch_before;  // In SavedEntries, zero if it is the first of them.
  uint64_t number = 0;
  std::string module;
  TERCET_FIELDS(index, epoch_before, number, module)
};

struct SavedEntries {
  // Requires: there are some, and each follows the one before.
  static SavedEntries pack(std::span<const protocol::Entry* const> entries,
                           WallTime calendar_origin);

  Index first = 0;
  Digest previous;  // The MAC of the entry before.
  Index last = 0;
  Epoch last_epoch;
  Digest last_mac;
  VirtualTime last_anchor;
  WallTime calendar_origin;  // The calendar time of the guest's virtual time zero.
  uint64_t weight = 0;       // Unpacked.
  std::vector<LoggedUpgrade> upgrades;
  std::vector<Checkpoint> agreed;
  PackedEntries packed;
  TERCET_FIELDS(first, previous, last, last_epoch, last_mac, last_anchor, calendar_origin, weight,
                upgrades, agreed, packed)
};

}  // namespace tercet::archive
