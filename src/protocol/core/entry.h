// A guest's log. Its gateway seals at most one entry per tick, and every seat keeps a copy.
#pragma once

#include <optional>
#include <vector>

#include "common/base/bytes.h"
#include "common/base/format.h"
#include "common/base/ids.h"
#include "common/base/time.h"
#include "common/model/clock_setting.h"
#include "common/model/held_span.h"
#include "common/model/snapshot.h"
#include "common/model/trace.h"
#include "common/spec/ladder.h"

namespace tercet::protocol {

// When one seat would have a batch delivered.
struct Proposal {
  Index batch = 0;
  VirtualTime time;

  TERCET_FIELDS(batch, time)
};

// When every seat delivers it.
struct Decision {
  Index batch = 0;
  VirtualTime time;

  TERCET_FIELDS(batch, time)
};

// It never returns to kNone or kAwaited. Unless it is kNone, archivers may have the log, so calls
// wait for them, even if an old or rebuilt etcd names none.
enum class ArchiveStage : uint8_t {
  kNone = 0,
  kAwaited = 2,  // The guest is new, and takes no input until its archivers can replay it.
  kFed = 1,
  kQuorate = 3,  // Most of a full set have had it, so it serves only with them. From format 6.
};

// Two logs that hold an entry of the same index and epoch are the same up to it.
struct Entry {
  // It never falls. Replicas take it for their state at a checkpoint.
  Format format = kOldestFormat;
  Index index = 0;
  Epoch epoch;
  // No proposal for this entry is earlier, and the next entry's anchor is at least a tick later.
  // So even an entry that holds nothing moves the horizon.
  VirtualTime anchor;
  SharedBytes inputs;               // An entry that has any is a batch, and needs a decision.
  std::vector<Decision> decisions;  // In order, and at most up to its own. One may be repeated.
  bool skips = false;               // The clock jumps to the anchor, and the guest does not run.
  bool withholds = false;           // It jumps to the end of this entry's own tick.
  bool checkpoint = false;          // Replicas hash their state at the anchor.
  bool compares_only = false;       // They store no snapshot of that checkpoint.
  // The weight of the batches that are parked. Unless it is zero or the entry `recalls`, every
  // batch up to this one that has no decision by now is parked, and never gets one. See
  // ParkingWatch.
  Since<Format::kThird, uint32_t> parked;
  // It is a batch even with no inputs, and all that is parked is delivered with it.
  Since<Format::kThird, bool> recalls;
  // In order, and within the time that this entry adds to the horizon. Usually empty.
  Since<Format::kFourth, std::vector<HeldSpan>> held;
  Since<Format::kFourth, ArchiveStage> archive;
  // From the anchor on, the guest's random bytes depend on this too. See Reseeder.
  Since<Format::kFifth, std::optional<Digest>> entropy;
  std::optional<Checkpoint> agreed;    // Two replicas gave an earlier checkpoint this hash.
  std::optional<ClockSetting> clocks;  // It holds from the anchor on.
  LadderState ladder;
  SharedBytes upgrade;  // An encoded Upgrade, which begins at the anchor. Usually empty.
  // These three are set last, by LogAuthenticator.
  Digest previous;  // The MAC of the entry before.
  Digest mac;
  uint64_t checksum = 0;

  bool is_batch() const { return !inputs.empty() || recalls.value; }
  bool is_archived() const { return archive.value != ArchiveStage::kNone; }
  bool parks() const { return parked.value > 0 && !recalls.value; }
  bool decides_itself() const { return !decisions.empty() && decisions.back().batch == index; }
  trace::EntryId id() const { return {index, epoch}; }
  // Roughly the memory that it takes.
  size_t weight() const { return sizeof(Entry) + inputs.size() + upgrade.size(); }

  TERCET_FIELDS(format, index, epoch, anchor, inputs, decisions, skips, withholds, checkpoint,
                compares_only, agreed, clocks, ladder, upgrade, parked, recalls, held, archive,
                entropy, previous, mac, checksum)
};

}  // namespace tercet::protocol
