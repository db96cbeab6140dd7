// What a gateway and a seat say to each other about one guest. docs/protocol.md tells the story:
//
//   gateway                     seat
//   Fence              ->       refuses older epochs from now on
//                      <-       NoSnapshot    if it has a log and has lost its snapshot
//                      <-       LogStatus
//   Fetch              <->      Fetched       only while a new gateway looks for the log
//   FetchEarlier       <->      Fetched       later, if a seat is down
//   DropSpare          ->       keeps no more of what it has cut from its log
//   Rebuild            ->       gets a snapshot from another host, then says Lost
//   Supply             ->       lets that host have its snapshot
//   Follow, Append...  ->
//                      <-       Progress...
//                      <-       Work...       until it has caught up
//   StandBy            ->       it has caught up, and only runs along
//   Admit              ->       it has caught up, and counts
//   Rewind             ->       its replica is wrong, and starts over
//   SwapNotice         ->       puts on its disk who may be about to take a seat
//                      <-       Noted
//   Peers              ->       puts on its disk where the other seats are
//   SnapshotSize       ->       knows how much to expect of the Rebuild that follows
//
// Each Fence opens a session, which ends with the link, with Lost, or with the next Fence. Within a
// session nothing is lost or reordered.
#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "common/exchange/exchange.h"
#include "common/model/assignment.h"
#include "common/model/holding.h"
#include "protocol/core/entry.h"
#include "protocol/core/limits.h"

namespace tercet::protocol {

struct Session {
  Epoch epoch;
  uint64_t number = 0;

  auto operator<=>(const Session&) const = default;
  TERCET_FIELDS(epoch, number)
};

struct Fence {
  uint64_t named_in = 0;  // Of a learner. An older replica config must not answer.

  TERCET_FIELDS(named_in)
};

struct Fetch {
  Index from = 0;

  TERCET_FIELDS(from)
};

// The seat cannot go on from what it has. If nobody can supply a snapshot, genesis may do.
struct Rebuild {
  Index at_least = 0;  // The oldest checkpoint that is of use.
  std::vector<Member> suppliers;
  bool is_urgent = false;  // The guest waits for it, or soon will: see host::TransferBudget.

  TERCET_FIELDS(at_least, suppliers, is_urgent)
};

// To each of those suppliers. A host gives a snapshot to nobody else. It belongs to no session.
struct Supply {
  HostId to;

  TERCET_FIELDS(to)
};

struct Follow {
  Index keep = 0;           // The seat's log is right up to here, and no further.
  Duration clock_offset{};  // The guest's virtual time, less the gateway's real time.
  Index end = 0;            // Of the gateway's log. It covers whatever the seat may have lost.

  TERCET_FIELDS(keep, clock_offset, end)
};

struct Append {
  Entry entry;
  InputId first_awaited = 0;  // Nobody waits for the reply to an earlier input.
  bool prompt = false;        // A client waits to hear that it is saved, so say so at once.

  TERCET_FIELDS(entry, first_awaited, prompt)
};

// A learner is admitted twice: when it has caught up, and again, to propose, when it is seated.
struct Admit {
  bool proposes = false;
  Index first_undecided = 0;
  VirtualTime last_decision;  // No proposal may be earlier.

  TERCET_FIELDS(proposes, first_undecided, last_decision)
};

// To a reserve, in place of Admit. It sends no outputs, hashes or
// proposals in this session.
struct StandBy {
  TERCET_FIELDS()
};

// Its output was outvoted, or no two replicas agree: start over from the last agreed checkpoint.
struct Rewind {
  TERCET_FIELDS()
};

// A host mends its snapshot from these, even with no gateway.
struct Peers {
  std::vector<Member> seats;

  TERCET_FIELDS(seats)
};

// By the word of two seats, rounded down.
struct SnapshotSize {
  uint16_t mib = 0;

  TERCET_FIELDS(mib)
};

// For some of the entries just before this one: see SpareFetcher.
struct FetchEarlier {
  Index before = 0;

  TERCET_FIELDS(before)
};

// No seat that is down lacks the entries before this one: see SpareLog.
struct DropSpare {
  Index before = 0;

  TERCET_FIELDS(before)
};

using ToFollower = std::variant<Fence, Fetch, Rebuild, Follow, Append, Admit, Rewind, SwapNotice,
                                Supply, StandBy, Peers, SnapshotSize, FetchEarlier, DropSpare>;

// A guest's virtual time, as a host's monotonic clock has carried it on from one epoch's gateway.
struct ClockReading {
  Epoch epoch;
  VirtualTime time;

  TERCET_FIELDS(epoch, time)
};

struct LogStatus {
  std::optional<Checkpoint> stored;  // Empty if the snapshot that its log starts from is lost.
  std::vector<trace::EntryId> runs;  // The first entry of each epoch in its log.
  Index last = 0;
  // It has not restarted since it caught up, so it still has all that it ever said it had synced.
  bool intact = false;
  bool whole = false;                 // See FollowerLog::whole. An old copy of a disk says so too.
  std::optional<ClockReading> clock;  // Empty if it has followed no gateway since it restarted.

  bool blank() const { return runs.empty(); }
  TERCET_FIELDS(stored, runs, last, intact, whole, clock)
};

struct Fetched {
  std::vector<Entry> entries;

  TERCET_FIELDS(entries)
};

// Whether the guest was leaving its inputs untaken, at the last multiples of kBacklogSamplePeriod.
struct BacklogSample {
  static constexpr int64_t kKept = 64;

  VirtualTime at;  // Of the newest.
  // One bit for each, the newest lowest: whether it had too many that it had not taken,
  uint64_t full = 0;
  // and too many that it had not even looked at. One that waits for a call's result sets requests
  // aside, and so is never that.
  uint64_t unread = 0;
  // Whether it was taking inputs, but had more left than it had taken since the sample before,
  uint64_t queued = 0;
  // and whether that queue had hardly shrunk since then.
  uint64_t standing = 0;

  void add(VirtualTime time, bool is_full, bool is_unread = false, bool is_queued = false,
           bool is_standing = false) {
    const auto push = [](uint64_t bits, bool bit) { return bits << 1 | (bit ? 1 : 0); };
    *this = {time, push(full, is_full), push(unread, is_unread), push(queued, is_queued),
             push(standing, is_standing)};
  }
  bool was_full(int64_t periods_ago = 0) const { return (full >> periods_ago & 1) != 0; }
  bool was_unread(int64_t periods_ago = 0) const { return (unread >> periods_ago & 1) != 0; }
  bool was_queued() const { return (queued & 1) != 0; }
  // As it stood at an earlier sample. Those that are no longer kept may have been full.
  BacklogSample as_of(VirtualTime time) const {
    const int64_t age = (at - time) / kBacklogSamplePeriod;
    const auto older = [age](uint64_t bits) { return age < kKept ? ~(~bits >> age) : UINT64_MAX; };
    const auto known = [age](uint64_t bits) { return age < kKept ? bits >> age : 0; };
    return {time, older(full), older(unread), known(queued), known(standing)};
  }
  TERCET_FIELDS(at, full, unread, queued, standing)
};

// How the guest stood at some horizon. It is the same on every replica that is right.
struct GuestDemand {
  std::optional<VirtualTime> next_activity;  // When it needs its horizon moved.
  BacklogSample backlog;
  bool has_run = false;  // Since its last checkpoint. A seat that needs a new snapshot says so too.
  Lifecycle lifecycle = Lifecycle::kStartingUp;
  bool replay_is_long = false;  // From its last snapshot.
  // What a snapshot at its last checkpoint had, or would have had. A replica that has been restored
  // since then says 0.
  uint32_t snapshot_pages = 0;
  Since<Format::kSecond, uint64_t> crashes;
  Since<Format::kThird, Bytes> unused;  // Format 3 has a field here.

  TERCET_FIELDS(next_activity, backlog, has_run, lifecycle, replay_is_long, snapshot_pages, crashes,
                unused)
};

// Whatever it carries rests on synced entries alone, but for the offer. That need not outlive the
// session, since a decision that rests on it is logged in one piece with its batch.
struct Progress {
  Format format = kOldestFormat;  // That of the follower's last entry.
  Index synced = 0;
  Index executed = 0;       // The replica has reached the horizon that this entry gives.
  Index stored = 0;         // The checkpoint on its disk,
  uint16_t stored_mib = 0;  // and that snapshot's size, with its cold pages.
  // It has made all outputs before this time. That may be in the middle of a later entry.
  VirtualTime reached;
  GuestDemand demand;  // As of `executed`, but for the backlog, which is as of `reached`.
  std::vector<Proposal> proposals;
  // It proposes the anchor for any batch that is decided at its sealing, from this anchor on, and
  // until `grace` after the entry that follows `synced`. So an idle guest's offers stand.
  std::optional<VirtualTime> offer;
  std::vector<Output> outputs;
  std::vector<Checkpoint> hashes;
  bool owes_outputs = false;               // Some that it has made are yet to be sent.
  std::optional<VirtualTime> unused_time;  // Format 3 has two fields here.
  bool unused_flag = false;
  uint64_t prepared = 0;  // The last upgrade whose module its host has loaded.
  // Old versions of cold pages fill its disk, and only a new snapshot frees them.
  Since<Format::kFifth, bool> needs_room;

  TERCET_FIELDS(format, synced, executed, stored, stored_mib, reached, demand, proposals, offer,
                outputs, hashes, owes_outputs, unused_time, unused_flag, prepared, needs_room)
};

// What a host has done towards a replica since that was last admitted. See CatchUpMonitor.
struct Work {
  uint64_t bytes_fetched = 0;  // Of its module and of snapshots.
  Duration cpu_time{};         // Given to loading, restoring and running it.

  TERCET_FIELDS(bytes_fetched, cpu_time)
};

struct Lost {
  enum class Cause : uint8_t {
    kUnknown,       // The host knows of no such guest, or no such session.
    kDeposed,       // It has seen a newer epoch.
    kDiverged,      // Its replica proved to be wrong.
    kRebuilt,       // It has the snapshot that it was told to get.
    kSnapshotLost,  // It cannot read its snapshot. What its replica has said stands.
  };
  Cause cause = Cause::kUnknown;

  TERCET_FIELDS(cause)
};

// The SwapNotice of this version is durable.
struct Noted {
  uint64_t version = 0;

  TERCET_FIELDS(version)
};

// The LogStatus that follows names no snapshot because the disk has none
// for that log, and none is on its way. It has not only been set aside.
struct NoSnapshot {
  TERCET_FIELDS()
};

using ToSequencer = std::variant<LogStatus, Fetched, Progress, Work, Lost, Noted, NoSnapshot>;

}  // namespace tercet::protocol
