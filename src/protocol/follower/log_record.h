// A follower's log and its own proposals, as they are written to the host's disk and read back.
#pragma once

#include <functional>
#include <optional>
#include <variant>

#include "protocol/core/entry_log.h"

namespace tercet::protocol {

// Whatever the disk held of this guest's log before is void.
struct Reset {
  TERCET_FIELDS()
};

// Sets FollowerLog::whole, in the same commit as the record before it.
struct Wholeness {
  bool whole = false;

  TERCET_FIELDS(whole)
};

// An entry also voids any earlier record of its own index or a later one. It implies that the log
// is whole, and a Reset implies that it is not.
using LogRecord = std::variant<Entry, Proposal, Reset, Wholeness>;

// Numbers the host's syncs. A record is durable once the sync of its ticket is done.
using Ticket = uint64_t;

struct FollowerNote {
  Ticket ticket = 0;
  RealTime arrived;
  std::optional<VirtualTime> proposal;
  Epoch epoch;  // The entry's.
};

struct FollowerLog : EntryLog<FollowerNote> {
  // As the entry was written to the disk. Its copy in memory may have been damaged since.
  trace::EntryId written_id(Index index) const { return {index, note(index).epoch}; }

  // As far as the follower knows, its log and snapshot cover all that it ever had. An empty disk
  // does not, until it has been filled again to where the log ended when the filling began.
  bool whole = false;
};

// Applies one record that was read back. The disk's oldest records may be gone. False if no
// follower can have written it.
[[nodiscard]] bool replay(FollowerLog& log, LogRecord record, Ticket ticket);

// Writes the records that replay to `log`, whatever came before them. Returns their ticket.
Ticket write_whole(const FollowerLog& log, const std::function<Ticket(const LogRecord&)>& write);

}  // namespace tercet::protocol
