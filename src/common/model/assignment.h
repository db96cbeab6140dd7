// Who runs a guest. The controller writes it in etcd; gateways report what should change.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/base/format.h"
#include "common/base/ids.h"
#include "common/base/time.h"
#include "common/model/data_fill.h"
#include "common/model/known_token.h"
#include "common/model/latency.h"
#include "common/model/leak_count.h"
#include "common/model/lifecycle.h"
#include "common/spec/archive_settings.h"
#include "common/spec/revision.h"
#include "common/spec/slips.h"
#include "common/spec/spec.h"

namespace tercet {

struct Member {
  HostId host;
  Address address;  // Of its link listener.
  std::string machine;

  // A seat that is down may be cut off until its learner has taken over or been given up. It
  // keeps its disk, but is sent nothing, and so does not count in the placement rule.
  bool is_vacated() const { return address.empty(); }
  auto operator<=>(const Member&) const = default;
  TERCET_FIELDS(host, address, machine)
};

// A gateway tells the leader of a host that has given no timely answer so long after a ping.
constexpr Duration kPingPatience = 400ms;

// A replica under construction beside the seats.
struct Learner {
  Member member;
  HostId replaces;
  // The assignment's version that named it. Its host may have had the guest before, and not yet
  // have heard that it lost it. That replica must not be built on, for the host will yet delete
  // it.
  uint64_t named_in = 0;

  bool operator==(const Learner&) const = default;
  TERCET_FIELDS(member, replaces, named_in)
};

// How far a guest's log is known to be saved. Logs are ordered as these are.
struct SavedMark {
  Epoch epoch;  // Of the entry.
  Index index = 0;

  auto operator<=>(const SavedMark&) const = default;
  TERCET_FIELDS(epoch, index)
};

// What the controller tells an epoch's gateway of how the guest came to it.
struct Takeover {
  // No host or tenant can have brought it about, so the guest's debt does not grow by it.
  bool is_excused = false;
  // By the word of earlier gateways. A shorter log is adopted only in a forced recovery.
  SavedMark saved;
  // The last gateway stopped sealing there, with three seats voting. See
  // GuestReport::is_handed_over.
  bool is_clean = false;
  // How much of the longest pause is left for waiting on a seat that is slow to answer.
  Duration third_seat_wait{};
  // The move was planned, so the last gateway may finish its requests first. See cluster::LetGo.
  bool awaits_last_gateway = false;
  // As they were last reported. The last gateway may have had no time or no quorum to log them
  // all.
  uint64_t slips = 0;
  Duration slip_debt{};
  Duration leak_debt{};
  // Those that have had the guest last, oldest first. Each may still have one of its calls open.
  std::vector<GatewayId> former_gateways;
  // Of the slowest seat, if `is_clean`. It counts towards that seat's bound in the new epoch.
  // It is past that bound if one of four seats was down.
  Duration longest_lag{};
  // The last gateway is stopping, and stays for the replies that it owes. See ClaimedReplies.
  bool is_last_gateway_leaving = false;
  // The leader has followed etcd with no break since the guest last served. So the seats are its
  // present ones, and not those of an old copy.
  bool are_seats_current = false;

  bool operator==(const Takeover&) const = default;
  TERCET_FIELDS(is_excused, saved, is_clean, third_seat_wait, awaits_last_gateway, slips, slip_debt,
                leak_debt, former_gateways, longest_lag, is_last_gateway_leaving, are_seats_current)
};

inline void add_former_gateway(std::vector<GatewayId>& former, const GatewayId& gateway) {
  // A call lasts a minute at most, and a guest does not visit more gateways than this in one.
  constexpr size_t kMost = 8;
  std::erase(former, gateway);
  if (former.size() >= kMost) former.erase(former.begin());
  former.push_back(gateway);
}

struct Assignment {
  // Rises with every change to this record.
  uint64_t version = 0;
  // Rises whenever the guest is given to a gateway process, even the one that has it.
  Epoch epoch;
  GatewayId gateway;
  uint64_t gateway_incarnation = 0;  // A restarted gateway remembers nothing, so it is another.
  std::string gateway_machine;

  // While `fresh`, the controller may change these at will, with a new epoch. Afterwards they
  // change only when the gateway asks for it: see seat_change.h.
  std::vector<Member> seats;
  // The controller may set, change or clear this at any time.
  std::optional<Learner> learner;
  // A replica that is built without hurry beside three seats, to be the fourth. It `replaces`
  // nobody, unless a seat fails first and it is made the learner. A guest never has both.
  std::optional<Learner> standby;

  // No input was ever accepted, so empty disks are no loss. The gateway accepts none until it
  // sees this cleared, which the controller does when the gateway reports kStarted.
  bool fresh = true;
  // An operator allowed this epoch to recover from whichever seats answer. Data may be lost.
  bool forced = false;
  // Seats on hosts that an operator has declared gone for good. They hold no replica config, and
  // a recovery takes them for empty disks.
  std::vector<HostId> forgotten;
  // Every node knows it, so the log and the state may use it.
  Format format = kOldestFormat;
  Takeover takeover;
  // The `named_in` of a learner that other guests' learners are waiting for. It takes its seat as
  // soon as it is ready, although the leaver may yet recover.
  uint64_t hurried_learner = 0;
  // A replica that races the learner of a paused guest with three seats. A controller of format 3
  // also names one beside a standby.
  std::optional<Learner> reserve;
  std::vector<KnownToken> known_tokens;
  std::vector<ArchiverAddress> archivers;  // None if the guest is not archived.
  // One of four seats, which is to go with no successor. There is no learner meanwhile.
  std::optional<HostId> retiring;
  // The seats that share a zone with another, zone by zone: see by_zone(). Those of one zone count
  // as one towards a quorum. So no zone has the only copies of an input, and a new gateway can do
  // without any one.
  std::vector<HostId> zone_mates;
  std::vector<HostId> next_zone_mates;  // After the change that is under way, if there is one.
  // The cluster has three zones, and all seats are in one. They must still be a quorum, or none of
  // them could be moved. So it is the gateway that takes no request meanwhile.
  bool is_in_one_zone = false;

  bool has_four_seats() const { return seats.size() == kMostSeats; }
  std::vector<HostId> seat_hosts() const {
    std::vector<HostId> hosts;
    for (const Member& seat : seats) hosts.push_back(seat.host);
    return hosts;
  }
  // The learner or the standby.
  const std::optional<Learner>& extra() const { return learner ? learner : standby; }
  // The seats in order, then any learner or standby, then any reserve.
  std::vector<Member> members() const {
    std::vector<Member> all = seats;
    if (extra()) all.push_back(extra()->member);
    if (reserve) all.push_back(reserve->member);
    return all;
  }

  bool operator==(const Assignment&) const = default;

  TERCET_FIELDS(version, epoch, gateway, gateway_incarnation, gateway_machine, seats, learner,
                standby, fresh, forced, forgotten, format, takeover, hurried_learner, reserve,
                known_tokens, archivers, retiring, zone_mates, next_zone_mates, is_in_one_zone)
};

enum class ReplicaState : uint8_t {
  kVoting,
  kSlow,        // It votes, but lags.
  kCatchingUp,  // It is being brought up to date. However long that takes, leave it be.
  kStalled,     // It should be catching up, but gets nowhere. Another host would do better.
  kDown,        // Unreachable, or past the bound on the gap.
  kStandingBy,  // It has caught up, and only runs along: a reserve.
};

struct ReplicaReport {
  HostId host;
  ReplicaState state = ReplicaState::kCatchingUp;
  Duration lag{};
  // It votes, but often loses its place, or misses a deadline that its peers meet.
  bool late = false;
  bool unused = false;  // Format 3 has a field here.

  TERCET_FIELDS(host, state, lag, late, unused)
};

enum class GuestState : uint8_t {
  kRecovering,  // The gateway does not yet have the log.
  kStarted,     // Fresh, and every seat votes.
  kServing,
  kPaused,   // No input is delivered until three seats vote, or saved until two do.
  kHalted,   // The guest trapped or exited.
  kDeposed,  // A host has seen a newer epoch.
};

// Counted since the epoch began.
struct GuestCounters {
  uint64_t requests = 0;
  uint64_t replies = 0;
  uint64_t refused = 0;
  uint64_t batches = 0;
  uint64_t late_medians = 0;  // Decisions later than their anchor.
  uint64_t missed_ticks = 0;  // Outputs whose second copy came after its deadline, or its tick.
  uint64_t slips = 0;         // But for the one with which a new guest starts.
  std::vector<uint64_t> slips_by_kind = std::vector<uint64_t>(kSlipKinds);
  uint64_t divergences = 0;
  HostId last_diverged;
  uint64_t rebuilds = 0;  // Replicas rebuilt in place or swapped.
  Duration longest_pause{};
  Latencies latencies;
  Duration counted_for{};  // With this, two reports give a rate however late they were read.

  TERCET_FIELDS(requests, replies, refused, batches, late_medians, missed_ticks, slips,
                slips_by_kind, divergences, last_diverged, rebuilds, longest_pause, latencies,
                counted_for)
};

// A gateway's view of one of its guests. It states facts, not events, so any may be lost.
struct GuestReport {
  Format format = kOldestFormat;  // The log's.
  GuestId guest;
  uint64_t version = 0;  // Of the assignment that this speaks of.
  GuestState state = GuestState::kRecovering;
  Lifecycle lifecycle = Lifecycle::kReady;
  std::string reason;       // For the operator: why it is not serving, or refuses requests.
  std::string halt_reason;  // Once that has been released, whatever the state.
  std::vector<ReplicaReport> replicas;               // The seats in order, then any learner.
  ReplicaState standby = ReplicaState::kCatchingUp;  // If the assignment has one.
  uint16_t snapshot_mib = 0;                         // What a new replica would have to fetch.
  // Everything saved is on two of the seats that the pending change would leave, and will be from
  // now on. The controller may record that change if the assignment still has this version.
  bool wants_swap = false;
  // These are known only once the gateway has the log, and only of a guest on a schedule.
  uint64_t slips = 0;    // Since it was deployed, but for its start.
  Duration slip_debt{};  // How long its slips will yet take to pay off.
  Duration deadline{};   // On rung 0.
  Rung rung = 0;
  unsigned slowdown = 0;   // See slowed_mips().
  Duration slowed_for{};   // Until it has its whole speed again.
  Duration unused_debt{};  // Format 3 has a field here.
  // The shortest deadline at which it would seldom slip, by the second copies of its last steps.
  // Zero if it has had too few to tell.
  Duration deadline_needed{};
  GuestCounters counters;
  UpgradeOutcome upgrade;  // Of the last, once that has been released.
  // Every replica has a snapshot from after this upgrade.
  uint64_t settled_upgrade = 0;

  bool is_restoring = false;   // It came from a backup, and takes no input yet.
  bool has_snapshots = false;  // Every seat has stored one, so no replica will start from genesis.
  Since<Format::kSecond, uint64_t> crashes;
  Since<Format::kFourth, DataFill> data_fill;
  // The log has all of the assignment's known_tokens that were in force, on two seats.
  Since<Format::kFourth, bool> has_saved_tokens;
  Since<Format::kFourth, uint8_t> key_fill_percent;  // See OutputKind::kFill.
  Since<Format::kThird, SavedMark> saved;
  // The gateway seals no more, since the guest is to move. Its whole log is saved, and three vote.
  Since<Format::kThird, bool> is_handed_over;
  Since<Format::kThird, VirtualTime> upgraded_at;  // When `upgrade` ended.
  Since<Format::kThird, bool>
      has_acknowledged;  // Some input has had a 202, or a 504, in this epoch.
  Since<Format::kThird, ReplicaState> reserve;  // If the assignment has one.
  // A new replica would lately have had much work to repeat, since snapshots take long to write.
  Since<Format::kThird, bool> is_slow_to_repeat;
  // The gateway can build no replica, and the seat that is left has all that it can be given. So
  // a recovery that is forced loses nothing that this gateway could have kept.
  Since<Format::kThird, bool> is_stranded;
  Since<Format::kThird, Bytes> unused;  // Format 3 has a field here.
  Since<Format::kFourth, ArchiveReport> archive;
  Since<Format::kFourth, LeakCount> leak;
  Since<Format::kSixth, GuestWait> wait;
  Since<Format::kSixth, DroppedWork> dropped;
  Since<Format::kSixth, bool> keys_went_to_disk;  // See GuestFill.

  TERCET_FIELDS(format, guest, version, state, lifecycle, reason, halt_reason, replicas, standby,
                snapshot_mib, wants_swap, slips, slip_debt, deadline, rung, slowdown, slowed_for,
                unused_debt, deadline_needed, counters, is_restoring, has_snapshots, upgrade,
                settled_upgrade, crashes, data_fill, has_saved_tokens, key_fill_percent, saved,
                is_handed_over, upgraded_at, has_acknowledged, reserve, is_slow_to_repeat,
                is_stranded, unused, archive, leak, wait, dropped, keys_went_to_disk)
};

}  // namespace tercet
