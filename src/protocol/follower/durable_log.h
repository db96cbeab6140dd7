// A follower's write-ahead log: its entries, the snapshot that they start from, how much of them
// is synced, and whether they can be vouched for after a restart.
#pragma once

#include <optional>

#include "protocol/core/messages.h"
#include "protocol/core/spare_log.h"
#include "protocol/follower/log_record.h"

namespace tercet::protocol {

// The host's one log, which all of its followers share.
class LogWriter {
 public:
  virtual Ticket write(const LogRecord& record) = 0;

 protected:
  ~LogWriter() = default;
};

class DurableLog {
 public:
  // `found` is what the disk held. It is of no use until start_from() gives it a snapshot.
  DurableLog(FollowerLog found, LogWriter& writer);

  const FollowerLog& entries() const { return entries_; }
  const std::optional<Checkpoint>& snapshot() const { return snapshot_; }
  // The last entry that is on the disk.
  Index synced() const { return synced_; }
  bool is_synced(Ticket ticket) const { return ticket <= synced_ticket_; }

  LogStatus status() const;
  // As many entries as one message should carry.
  Fetched read_from(Index first) const;
  // Fewer, which end just before that one. They may be from before the snapshot.
  Fetched read_before(Index before) const;
  // Of all that it keeps on the disk.
  size_t weight() const { return entries_.weight() + spare_.entries().weight(); }

  // That entry is damaged. The log is now neither intact nor whole, like that of a damaged disk.
  void lose_entries_from(Index damaged);

  // No checksum covers the number at which the log starts, but its first entry repeats that, and so
  // does its snapshot. False if it was damaged: it is right again, and the log is no longer intact.
  [[nodiscard]] bool check_numbering();

  // Whether the log can go on from entry `keep`.
  bool can_follow(Index keep) const;
  // Drops the entries after `keep`. The sequencer's own log ends at `end`.
  void follow(Index keep, Index end);
  void append(Entry entry, RealTime arrived);
  Ticket write_proposal(const Proposal& proposal);
  void on_synced(Ticket ticket);
  // The log now has all that this follower ever said it had. A restart forgets that.
  void mark_intact() { intact_ = true; }

  // Cuts the log at a snapshot that is on the disk, or empties it if it has no such entry.
  void start_from(const Checkpoint& snapshot);
  // See DropSpare.
  void drop_spare_before(Index index);
  void lose_snapshot() { snapshot_.reset(); }
  // The sequencer has ruled the snapshot out, and will have it replaced by another host's.
  void give_up();

  // The oldest write that is still needed.
  std::optional<Ticket> oldest_ticket() const;
  // Writes all that is needed again, so that older writes are not.
  void rewrite();

 private:
  LogWriter& writer_;
  FollowerLog entries_;           // They start at `snapshot_`, when there is one.
  SpareLog<FollowerNote> spare_;  // What has been cut, and another seat may lack.
  Index first_lacked_ = 0;
  std::optional<Checkpoint> snapshot_;
  bool intact_ = false;
  Index whole_at_ = 0;  // A log that is not whole becomes so with this entry.
  Index synced_;
  Ticket synced_ticket_ = 0;
  Ticket rewritten_ = 0;
};

}  // namespace tercet::protocol
