// The log that all of a host's followers share: one sync for whatever is waiting.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>

#include "common/model/assignment.h"
#include "common/model/holding.h"
#include "common/runtime/lifetime.h"
#include "common/runtime/loop.h"
#include "host/cold/disk_scrubber.h"
#include "host/storage/replica_key.h"
#include "host/storage/write_ahead_log.h"
#include "protocol/follower/log_record.h"

namespace tercet::host {

class GroupLog {
 public:
  using Ticket = protocol::Ticket;

  struct Handler {
    std::function<void(Ticket)> on_synced;
    std::function<void(const Error&)> on_failure;
  };

  // What the log holds of one guest.
  struct Records {
    std::optional<ReplicaConfig> config;  // The last that was written.
    std::optional<SwapNotice> notice;     // Likewise.
    std::vector<Member> peers;            // Likewise.
    protocol::FollowerLog log;
  };

  GroupLog(Loop& loop, size_t segment_size, Handler handler)
      : loop_(loop), segment_size_(segment_size), handler_(std::move(handler)) {}

  using Accept = std::function<Result<>(const std::map<GuestId, Records>&)>;
  // Blocks. If `accept` refuses what was read, the log is left as it was.
  Result<std::map<GuestId, Records>> open(Disk& disk, const Accept& accept = nullptr);

  // From now on the guest's records are encrypted. Its key is drawn if it has none, and is stored
  // by the next commit.
  storage::SharedKey encrypt(GuestId guest);
  storage::SharedKey key_of(GuestId guest) const;

  Ticket write(GuestId guest, const protocol::LogRecord& record);
  Ticket write_config(const ReplicaConfig& config);
  Ticket write_notice(GuestId guest, const SwapNotice& notice);
  Ticket write_peers(GuestId guest, const std::vector<Member>& peers);
  // Voids all that was written of this guest. The caller destroys its key.
  Ticket write_erasure(GuestId guest);
  // Of the last write so far.
  Ticket latest_ticket() const { return block_.empty() ? ticket_ - 1 : ticket_; }
  bool is_durable(Ticket ticket) const { return ticket < ticket_ - committing_; }

  bool is_syncing() const { return committing_; }
  bool can_commit() const { return !committing_ && (!block_.empty() || is_damaged()); }
  // Starts a sync, after which everything older than `oldest_needed` may go.
  void commit(Ticket oldest_needed);
  // Whether the last commit began one.
  bool has_new_segment() const {
    return segments_.empty() || segments_.back().first + 1 == ticket_;
  }
  // The oldest write that such a commit would leave on the disk.
  Ticket first_retained(Ticket oldest_needed) const;

  // Writes older than this pin far more of the disk than the `live_bytes` that the followers need.
  Ticket overdue_before(size_t live_bytes) const;

  // One for each segment. A restart would lose all that comes after a damaged block. So damage
  // makes the next commit begin a segment, and every write before that overdue.
  std::vector<DiskScrubber::Step> scrubs(const Task& on_damage);
  // Until the damaged segment is discarded.
  bool is_damaged() const { return !segments_.empty() && segments_.front().segment <= damaged_; }

  uint64_t syncs() const { return syncs_; }
  uint64_t bytes_written() const { return bytes_written_; }

 private:
  Bytes& begun_block();
  struct SegmentStart {
    storage::Segment segment;
    Ticket first;
    RealTime begun;
    uint64_t size = 0;  // Of the blocks that this process has written there.
  };

  template <class RecordKind, class Record>
  Ticket append(GuestId guest, RecordKind kind, const Record& record);
  void discard_before(storage::Segment first_needed);
  void scrub(const std::shared_ptr<storage::SegmentScrub>& scrub, const Task& on_damage,
             const DiskScrubber::Done& done);
  std::optional<uint64_t> size_if_too_young_to_scrub(storage::Segment segment) const;
  void note_segment(storage::Segment segment, Ticket ticket);

  Loop& loop_;
  const size_t segment_size_;
  const Handler handler_;
  std::shared_ptr<storage::WriteAheadLog> log_;
  std::deque<SegmentStart> segments_;
  storage::Segment damaged_ = 0;  // The newest that was found so.

  Disk* disk_ = nullptr;
  storage::ReplicaKey::OnDisk keys_;
  std::vector<storage::SharedKey> unstored_keys_;
  Bytes nonce_;  // Drawn when first needed, and then counted up.

  Bytes block_;  // Empty, or as WriteAheadLog::commit_in_place() takes it.
  std::shared_ptr<Bytes> committed_ = std::make_shared<Bytes>();
  Ticket ticket_ = 1;  // Of `block_`.
  bool committing_ = false;

  uint64_t syncs_ = 0;
  uint64_t bytes_written_ = 0;
  Lifetime lifetime_;
};

}  // namespace tercet::host
