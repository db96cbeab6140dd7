// The protocol's fixed bounds. What a tenant may choose is in common/spec/spec.h.
#pragma once

#include <cstddef>

#include "common/base/time.h"

namespace tercet::protocol {

// A replica this far behind the second-fastest should be replaced,
constexpr Duration kSlowLag = 150ms;
// and one this far behind is down.
constexpr Duration kMaxGap = 2s;
// No honest proposal is further ahead of the clock than this.
constexpr Duration kMaxProposalLead = 3 * kMaxGap;

// Back-pressure: no new input is taken while the second-fastest replica is this far behind,
constexpr Duration kMaxQuorumLag = 1s;
// or the guest has left an input untaken for this long, or this much of them,
constexpr Duration kMaxInputAge = 2s;
constexpr size_t kMaxUntakenBytes = 16 << 20;
constexpr Duration kBacklogSamplePeriod = 100ms;
// or the gateway holds this much log that no checkpoint covers, or this much is parked.
constexpr size_t kMaxTailBytes = 96 << 20;
// Log that a checkpoint covers is kept for a replica that still needs it: half as much as that, or
// as much as the snapshot that the replica would otherwise have to fetch, up to this.
constexpr size_t kMaxKeptBytes = 256 << 20;

// A guest that sleeps beyond this has no plans. A gateway's timer for a later time would overflow.
constexpr VirtualTime kEndOfTime{std::chrono::years(100)};

// How much log one seat may have been sent and not yet have run.
constexpr size_t kWindowBytes = 8 << 20;
// A laggard is fed a little at a time. All at once would keep the gateway from its clients for
// milliseconds, and the guest would see that in when its inputs arrive. The next helping comes with
// the laggard's next report, or on the first tick after this period: a far one reports too seldom.
constexpr size_t kFeedBytes = 128 << 10;
constexpr Duration kFeedPeriod = 1ms;

// A checkpoint follows any activity by at most this long, which bounds the time that a divergence
// can hide,
constexpr Duration kCheckpointAge = 4s;
// and one with a snapshot by this long, so that an idle guest's log is let go.
constexpr Duration kSnapshotAge = 30s;
// Sooner than that, a checkpoint has a snapshot only if the log has grown by the snapshot's size,
// and by this much,
constexpr size_t kLeastLogPerSnapshot = 256 << 10;
// or if the guest's work since the last one would take long to repeat: a quarter of a second at
// worst.
constexpr uint64_t kLongReplayInstructions = 200'000'000;
// That also brings it forward, but no nearer to the last than this, or than it takes to write it at
// this many bytes a second.
constexpr Duration kLeastSnapshotGap = 500ms;
constexpr size_t kSnapshotBytesPerSecond = 16 << 20;
// Much log brings a snapshot forward: this much, or up to twice as much if the snapshot is large.
constexpr size_t kCheckpointBytes = 12 << 20;

}  // namespace tercet::protocol
