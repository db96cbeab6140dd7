// The events that make up a node's trace. `tercet audit` and the simulator check the promises from
// these.
#pragma once

#include <cstdint>
#include <optional>
#include <variant>
#include <vector>

#include "common/base/ids.h"
#include "common/base/time.h"
#include "common/exchange/exchange.h"
#include "common/spec/slips.h"

namespace tercet::trace {

// An entry is identified by its index and the epoch in which it was sealed.
struct EntryId {
  Index index = 0;
  Epoch epoch;

  auto operator<=>(const EntryId&) const = default;
  TERCET_FIELDS(index, epoch)
};

// By a host: the batch is on its disk.
struct Logged {
  EntryId batch;
  TERCET_FIELDS(batch)
};

// By a host: the batch and this proposal are on its disk. Again if the proposal is raised.
struct Proposed {
  EntryId batch;
  VirtualTime time;
  TERCET_FIELDS(batch, time)
};

// By a host: it proposes the anchor in advance, from this one on, and until `grace` after the entry
// that follows the one that it has synced.
struct Offered {
  EntryId synced;
  VirtualTime from;
  TERCET_FIELDS(synced, from)
};

// By a host: its replica was given the batch. Again whenever the replica replays it.
struct Delivered {
  // In place of a time. The guest gets a parked batch at the time of the next that is not parked.
  static constexpr VirtualTime kParked = VirtualTime::max();

  EntryId batch;
  VirtualTime time;
  uint64_t inputs_checksum = 0;
  EntryId decided_in;  // The entry that carried the decision, or that parked it.
  TERCET_FIELDS(batch, time, inputs_checksum, decided_in)
};

// By a host: its replica produced this. Again whenever the replica replays it.
struct Produced {
  OutputKind kind = OutputKind::kReply;
  uint64_t id = 0;
  VirtualTime at;
  uint64_t payload_checksum = 0;
  TERCET_FIELDS(kind, id, at, payload_checksum)
};

// By a host: its replica starts over from the checkpoint before entry `from`.
struct Restarted {
  Index from = 0;
  TERCET_FIELDS(from)
};

// By a host: the entries after `last` were never saved, and are void with all that came of them.
struct Truncated {
  Index last = 0;
  TERCET_FIELDS(last)
};

// By a gateway: these seats count from now on. Repeated when recording starts.
struct Seated {
  Epoch epoch;
  Timing timing;
  std::vector<HostId> seats;
  std::optional<HostId> learner;
  // While a swap may happen at any moment: the seats that it would leave. Two of these count too.
  std::vector<HostId> next_seats;
  TERCET_FIELDS(epoch, timing, seats, learner, next_seats)
};

// By a gateway, just before a Seated that has any: see Assignment::zone_mates.
struct ZoneMates {
  std::vector<HostId> of_seats;
  std::vector<HostId> of_next_seats;
  TERCET_FIELDS(of_seats, of_next_seats)
};

// By a gateway: a seat began or ceased to vote. Repeated when recording starts.
struct Voting {
  HostId host;
  bool voting = false;
  TERCET_FIELDS(host, voting)
};

// By a gateway.
struct Sealed {
  EntryId batch;
  VirtualTime anchor;
  uint32_t inputs = 0;
  uint64_t inputs_checksum = 0;
  Duration after_tick{};  // How far into its tick the gateway came to seal it.
  Duration deadline{};    // The guest's at that moment, if it is on a schedule.
  TERCET_FIELDS(batch, anchor, inputs, inputs_checksum, after_tick, deadline)
};

// By a new gateway: it has taken this entry from a host. The checksum is of the whole entry.
struct Adopted {
  EntryId entry;
  uint64_t entry_checksum = 0;
  TERCET_FIELDS(entry, entry_checksum)
};

struct HeardProposal {
  HostId host;
  VirtualTime time;
  TERCET_FIELDS(host, time)
};

// By a gateway, with the proposals that it had.
struct Decided {
  EntryId batch;
  VirtualTime anchor;
  VirtualTime time;
  std::vector<HeardProposal> proposals;
  bool ahead = false;  // At its sealing, from offers.
  TERCET_FIELDS(batch, anchor, time, proposals, ahead)
};

// By a gateway: two seats have said that the batch is on their disks.
struct Saved {
  EntryId batch;
  TERCET_FIELDS(batch)
};

// By a gateway: a client was told that its input is saved.
struct Acknowledged {
  EntryId batch;
  InputId input = 0;
  TERCET_FIELDS(batch, input)
};

// By a gateway: a copy of an output that had not yet been voted.
struct CopyArrived {
  HostId host;
  Produced copy;
  TERCET_FIELDS(host, copy)
};

// By a gateway: an output left.
struct Released {
  Produced output;
  TERCET_FIELDS(output)
};

// By a gateway: this output has its two copies, and must also wait for the archive.
struct HeldForArchive {
  Produced output;
  TERCET_FIELDS(output)
};

// By a gateway: this replica disagreed with the others, and is to be rebuilt.
struct Diverged {
  HostId host;
  TERCET_FIELDS(host)
};

// By a gateway: a slip was charged on this tick.
struct Slipped {
  SlipKind kind = SlipKind::kLateStep;
  VirtualTime at;
  uint8_t cause = 0;  // Of a congestion.
  TERCET_FIELDS(kind, at, cause)
};

// By a gateway: the size of the last slip of this kind. These two events and the next are all that
// a guest and its clients can learn of the hosts.
struct SlipEnded {
  SlipKind kind = SlipKind::kLateStep;
  VirtualTime at;
  uint32_t size = 0;  // One of those in kSlipTypes.
  TERCET_FIELDS(kind, at, size)
};

// By a gateway: the leak meter has charged a guest that now owes enough to wait longer.
struct RanIntoDebt {
  VirtualTime at;
  VirtualTime paid_at;
  TERCET_FIELDS(at, paid_at)
};

using Event =
    std::variant<Proposed, Delivered, Produced, Restarted, Truncated, Seated, Voting, Sealed,
                 Decided, Acknowledged, CopyArrived, Released, Diverged, Logged, Offered, Saved,
                 Slipped, SlipEnded, Adopted, HeldForArchive, RanIntoDebt, ZoneMates>;

// One node's trace. It is called on the loop, and stamps the time itself.
class Sink {
 public:
  virtual ~Sink() = default;
  virtual bool follows(GuestId) const { return true; }
  virtual void record(GuestId guest, const Event& event) = 0;
};

}  // namespace tercet::trace
