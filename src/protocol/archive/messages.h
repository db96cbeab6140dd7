// What other nodes say to an archiver. Each link opens with an ArchiverHello.
//
//   gateway                     archiver
//   FeedLink           ->
//   OpenFeed           ->                     once for each guest and link
//   Roster             ->                     then, and whenever it changes
//                      <-       StoredLog     where its copy of the log ends
//                      <-       LaterEpoch    in place of that, if it knows of one
//   SavedEntries...    ->                     only entries that are saved, so none is taken back
//                      <-       StoredLog...  after each sync
//   SnapshotSuppliers  ->                     while a StoredLog asks for a snapshot
//                      <-       Fenced        the guest has a continuation
//                      <-       NoRoom        the feed is closed: open it again later
//
// On that link a frame is any number of ForGuest messages, and an empty one is a ping or its
// answer. Every other link carries one question and its answer. Until then, an empty message says
// that the archiver is at work on it.

#pragma once

#include <variant>

#include "common/base/format_rules.h"
#include "common/model/assignment.h"
#include "common/spec/spec.h"
#include "protocol/archive/saved_entries.h"

namespace tercet::archive {

// An archiver of format 4 knows no message after CloseFeed, and no question after ReadColdPages.
constexpr format_rules::Rule knows_all_messages{Format::kFifth};

template <class Message>
struct ForGuest {
  GuestId succession;
  GuestId guest;
  Epoch epoch;
  Message message;
  TERCET_FIELDS(succession, guest, epoch, message)
};

struct OpenFeed {
  GuestSpec spec;
  Index saved = 0;  // An archiver that has lost its disk may have confirmed up to here before.
  TERCET_FIELDS(spec, saved)
};

struct ReviseSpec {
  GuestSpec spec;
  TERCET_FIELDS(spec)
};

// These hosts have been told to give this archiver their snapshot.
struct SnapshotSuppliers {
  std::vector<Member> hosts;
  TERCET_FIELDS(hosts)
};

// The guest has stopped, or has left this gateway.
struct CloseFeed {
  Index saved = 0;  // Nothing later was confirmed to a client.
  TERCET_FIELDS(saved)
};

// The archivers among which the gateway counts its quorum. A restore must count among the same.
struct Roster {
  uint64_t version = 0;          // Of the guest's assignment.
  std::vector<std::string> ids;  // Empty if they are not known.
  TERCET_FIELDS(version, ids)
};

using FromGateway =
    std::variant<OpenFeed, ReviseSpec, SavedEntries, SnapshotSuppliers, CloseFeed, Roster>;

// All of it is durable.
struct StoredLog {
  Index last = 0;
  Digest last_mac;
  Index replayable = 0;      // It has a snapshot, the modules and the log to replay up to here.
  Index wants_snapshot = 0;  // Unless zero, it asks for one with at least this index.
  uint64_t prepared = 0;     // The number of the ordered upgrade, once it has that module.

  bool operator==(const StoredLog&) const = default;
  TERCET_FIELDS(last, last_mac, replayable, wants_snapshot, prepared)
};

struct Fenced {
  TERCET_FIELDS()
};

struct LaterEpoch {
  Epoch epoch;
  TERCET_FIELDS(epoch)
};

// From format 5 on. See archiver/core/tenant_room.h.
struct NoRoom {
  TERCET_FIELDS()
};

using ToGateway = std::variant<StoredLog, Fenced, LaterEpoch, NoRoom>;

// How far a succession can be replayed. A later one has all that an earlier one has.
struct ReplayPoint {
  uint64_t generation = 0;
  Epoch epoch;
  Index index = 0;

  auto operator<=>(const ReplayPoint&) const = default;
  TERCET_FIELDS(generation, epoch, index)
};

struct SuccessionSummary {
  GuestId succession;
  std::string tenant;
  WallTime born;                          // Its newest guest.
  uint64_t generation = 0;                // Older ones are refused.
  std::optional<ReplayPoint> replayable;  // Empty until this archiver has caught up.
  bool has_the_time = false;  // That AskSuccessions names. `replayable` then ends its run.
  bool is_copy = false;       // `replayable` is from S3 or a damaged journal: no witness.

  TERCET_FIELDS(succession, tenant, born, generation, replayable, has_the_time, is_copy)
};

struct FeedLink {
  TERCET_FIELDS()
};

// Each question names the type of its answer.

struct AskHealth {
  struct Answer {
    uint64_t guests = 0;
    uint64_t bytes = 0;
    TERCET_FIELDS(guests, bytes)
  };
  TERCET_FIELDS()
};

// AskHealth, and how full the disk is.
struct AskRoom {
  struct Use {
    std::string tenant;
    uint64_t bytes = 0;  // Of its modules and its stopped guests.
    TERCET_FIELDS(tenant, bytes)
  };
  struct Answer {
    AskHealth::Answer health;
    uint64_t spare = 0;  // Free bytes, less a reserve for the logs of the guests that run.
    std::vector<Use> uses;
    bool is_refilling = false;    // It may lack a stopped guest that another of its set has.
    std::vector<uint64_t> blobs;  // The checksums of their hashes, unless any module would fit.
    bool awaits_first_refill = false;  // It has been refilling ever since it started.
    TERCET_FIELDS(health, spare, uses, is_refilling, blobs, awaits_first_refill)
  };
  TERCET_FIELDS()
};

struct AskRoster {
  struct Answer {
    std::optional<ReplayPoint> replayable;
    Roster roster;
    TERCET_FIELDS(replayable, roster)
  };
  GuestId succession;
  TERCET_FIELDS(succession)
};

struct AskSuccessions {
  using Answer = std::vector<SuccessionSummary>;
  std::string name;
  std::optional<WallTime> until;

  TERCET_FIELDS(name, until)
};

// Refuse every generation before this one. An archiver grants each number once.
struct AskSeal {
  using Answer = std::optional<SuccessionSummary>;  // Empty unless granted.
  GuestId succession;
  uint64_t generation = 0;
  TERCET_FIELDS(succession, generation)
};

// What an archiver has found by rereading its copy of a guest.
enum class CopyState : uint8_t { kAbsent, kBeingRead, kDamaged, kSound };

struct CopyVerdict {
  CopyState state = CopyState::kAbsent;
  std::string damage;
  TERCET_FIELDS(state, damage)
};

// Whether the archiver can replay the log of this epoch or a later one: all that it has been sent
// or, with `to_its_end`, all that the gateway had saved when it let the guest go. It answers as
// soon as that is so, and says no after a while.
struct AskCaughtUp {
  struct Answer {
    bool has_caught_up = false;  // Only with a sound copy.
    CopyVerdict copy;
    TERCET_FIELDS(has_caught_up, copy)
  };
  GuestId succession;
  GuestId guest;
  Epoch epoch;
  bool to_its_end = false;
  TERCET_FIELDS(succession, guest, epoch, to_its_end)
};

// Replay the succession, and keep the exported state as a blob.
struct AskReplay {
  struct Answer {
    std::string failure;
    GuestSpec spec;  // As it then stood, with the blob as its `origin`.
    TERCET_FIELDS(failure, spec)
  };
  GuestId succession;
  ReplayPoint at_least;           // Unless the log goes on past `until`.
  std::optional<WallTime> until;  // For a fork.
  TERCET_FIELDS(succession, at_least, until)
};

// Let these hosts read these blobs for a while, though etcd lists no guest of theirs that needs
// them.
struct AskToGive {
  using Answer = uint64_t;  // Their size.
  std::vector<std::string> blobs;
  std::vector<HostId> hosts;
  TERCET_FIELDS(blobs, hosts)
};

// What a cluster had beside its guests' states.
struct SiteRecords {
  struct Record {
    std::string key;  // In etcd.
    Bytes value;
    bool operator==(const Record&) const = default;
    TERCET_FIELDS(key, value)
  };
  struct Guest {
    std::string name;
    GuestId succession;
    bool operator==(const Guest&) const = default;
    TERCET_FIELDS(name, succession)
  };

  std::string site;  // Drawn once for each etcd.
  int64_t revision = 0;
  WallTime written;
  std::vector<Record> records;  // Quotas, and cluster::LastingRecords.
  std::vector<Guest> guests;    // Less those that a later site has taken over.
  TERCET_FIELDS(site, revision, written, records, guests)
};

// The guest has left etcd at that revision. The answer awaits the copy in S3, for some seconds.
struct StopNotice {
  using Answer = bool;  // Whether the copy, if there is one, has it too.
  GuestId succession;
  GuestId guest;
  int64_t revision = 0;
  TERCET_FIELDS(succession, guest, revision)
};

// Of the clusters that the archiver served before its present one.
struct AskFormerSites {
  using Answer = std::vector<SiteRecords>;
  TERCET_FIELDS()
};

// A module or an exported state. The answer is its pieces and then an empty message. The reader
// acknowledges each piece with any message.
struct ReadBlob {
  std::string hash;
  TERCET_FIELDS(hash)
};

// Those that an exported state names, by host/cold/tree_exchange.h.
struct ReadColdPages {
  std::string origin;

  TERCET_FIELDS(origin)
};

// The archivers of a set ask each other the next four: see archiver/core/refiller.h.

struct CopySummary {
  GuestId succession;
  uint64_t generation = 0;  // Older ones are refused.
  ReplayPoint replayable;
  bool is_copy = false;  // As in SuccessionSummary.
  Roster roster;
  bool is_stopped = false;
  Duration stopped_for{};
  WallTime oldest;  // Of its snapshots.
  uint64_t bytes = 0;
  bool has_damaged_runs = false;
  bool has_damaged_module = false;

  bool is_damaged() const { return has_damaged_runs || has_damaged_module; }
  TERCET_FIELDS(succession, generation, replayable, is_copy, roster, is_stopped, stopped_for,
                oldest, bytes, has_damaged_runs, has_damaged_module)
};

// The successions that no site lists, and no gateway feeds.
struct AskUnlisted {
  using Answer = std::vector<CopySummary>;
  TERCET_FIELDS()
};

// The answer is a StoredRuns. Any number of ReadFile may follow on its link.
struct ReadRuns {
  GuestId succession;
  TERCET_FIELDS(succession)
};

// A piece of a closed file, as it is on the disk.
struct ReadFile {
  struct Answer {
    Bytes bytes;
    bool is_last = true;
    TERCET_FIELDS(bytes, is_last)
  };
  std::string name;
  uint64_t offset = 0;
  TERCET_FIELDS(name, offset)
};

// By host/cold/tree_exchange.h.
struct ReadStoredPages {
  GuestId succession;
  TERCET_FIELDS(succession)
};

struct ArchiverHello {
  std::string to;  // Addresses are reused, and one disk must never be counted as two.
  std::variant<FeedLink, AskHealth, AskSuccessions, AskSeal, AskReplay, AskFormerSites, ReadBlob,
               AskCaughtUp, ReadColdPages, AskRoom, AskRoster, AskUnlisted, ReadRuns, ReadFile,
               ReadStoredPages, StopNotice, AskToGive>
      purpose;
  TERCET_FIELDS(to, purpose)
};

}  // namespace tercet::archive
