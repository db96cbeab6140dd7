// Sends one guest's log to its archivers, and knows how far they can replay it.
//
// Only saved entries are sent. So every archiver holds a part of the one true log, and the longest
// copy is always right. Entries go in batches, unless an output waits for them.
//
// The feed keeps its own list of the entries that an archiver still lacks, since the sequencer cuts
// its log at each snapshot. That list is bounded. An archiver that falls off its end starts again
// from a new snapshot, and counts for nothing until it has that.
//
// Replies do not wait for the archive, so they must not get ahead of it by more than a batch. A
// replay needs a snapshot and modules besides the log, and fetching those can take seconds. So a
// new guest takes no input, and an upgrade does not begin, until a quorum of archivers has them.

#pragma once

#include "gateway/archive/archive_links.h"
#include "gateway/requests/pending_requests.h"
#include "protocol/follower/apply_cursor.h"
#include "protocol/sequencer/sequencer.h"

namespace tercet::gateway {

class ArchiveFeed final : private ArchiveLinks::Subscriber {
 public:
  struct Handler {
    // Lets that archiver fetch a snapshot from the seats.
    std::function<void(const Member& seat, const std::string& archiver)> allow_supply;
    Task request_poll;
  };

  // `spec` follows the guest's settings. All references must outlive the feed.
  ArchiveFeed(const GuestSpec& spec, const Assignment& assignment, Loop& loop, ArchiveLinks& links,
              protocol::Sequencer& sequencer, Handler handler);
  ~ArchiveFeed();

  // The assignment or the spec may have changed.
  void reassign(const Assignment& assignment);
  // Call it whenever the sequencer may have sealed or saved an entry.
  void poll();
  // A tick's frames have left for the hosts. Until they answer, packing delays no seal or reply.
  void on_frames_sent();

  // Whether replies to clients wait for the archive, and 202s with them.
  bool holds_replies() const { return spec_.archive.value.holds_replies && is_archived(); }
  // Calls always wait. So do replies to siblings, whose archives are to know of nothing that this
  // guest's lacks.
  bool holds(const Output& output, const PendingRequests& pending) const;
  // If it must wait, its entries are sent now, while its deadline is yet to come.
  void on_voted(const Output& output, const PendingRequests& pending);
  // The entry up to which a replay must go to make an output of that time again,
  Index entry_that_makes(VirtualTime made);
  // and the last entry with an earlier anchor than this.
  Index last_entry_before(VirtualTime anchor);
  // Has the log sent as soon as it is saved, up to this entry.
  void hurry(Index through) { urgent_through_ = std::max(urgent_through_, through); }
  // A quorum of archivers can replay the guest up to here.
  Index replayable() const { return replayable_; }

  // The guest has a continuation, and must do nothing more here.
  bool is_fenced() const { return is_fenced_; }
  // Replies have waited so long that no more should pile up behind them.
  bool blocks_replies(RealTime now, bool to_sibling) const;
  ArchiveReport report(RealTime now) const;

 private:
  struct EntryNote {
    VirtualTime horizon;  // That a replay up to this entry reaches.
    RealTime seen;
  };

  struct Follower {
    enum class State { kClosed, kOpening, kFollowing };

    ArchiverAddress archiver;
    State state = State::kClosed;
    RealTime reopen_at;
    Index sent = 0;
    Index stored = 0;
    Index replayable = 0;
    Index wants_snapshot = 0;
    uint64_t prepared = 0;
    RealTime next_supply;
    RealTime caught_up_at;
    RealTime awaited_until;  // After its link was lost.
  };

  void on_message(const ArchiverAddress& from, Epoch epoch,
                  const archive::ToGateway& message) override;
  void on_link_lost(const ArchiverAddress& archiver) override;
  void on_batch_due() override;

  bool is_archived() const { return is_listed_ || sequencer_.is_archived(); }
  void copy_new_entries();
  void open(Follower& follower);
  void close_feeds();
  void send_to_all(const archive::FromGateway& message);
  bool is_prefix_of_log(const archive::StoredLog& stored) const;
  void on_stored(Follower& follower, const archive::StoredLog& stored);
  enum class Haste { kMayGather, kNow, kLastChance };
  void send_entries(Follower& follower, Haste haste = Haste::kNow);
  const archive::SavedEntries& pack_from(Index first);
  WallTime calendar() const;
  void supply_snapshot(Follower& follower);
  void count_quorum();
  bool has_quorum(const std::function<bool(const Follower&)>& counts) const;
  void hold_back_guest();
  void trim();
  Duration lag(RealTime now) const;

  const GuestSpec& spec_;
  const Epoch epoch_;
  Loop& loop_;
  ArchiveLinks& links_;
  protocol::Sequencer& sequencer_;
  const Handler handler_;

  bool is_listed_ = false;  // The spec or an assignment has said that it has archivers.
  std::vector<Follower> followers_;
  archive::Roster roster_;  // Empty while archivers may not know the message.
  std::vector<Member> seats_;
  uint64_t spec_checksum_ = 0;
  protocol::EntryLog<EntryNote> log_;
  std::optional<protocol::ApplyCursor> cursor_;  // Once the epoch has begun.
  Index urgent_through_ = 0;
  bool has_gathered_entries_ = false;  // Some that count as sent may still wait in the links.
  archive::SavedEntries last_packed_;
  Index replayable_ = 0;
  std::optional<RealTime> lagging_since_;  // When the entry after `replayable_` was seen.
  RealTime followed_at_ = loop_.now();     // By a quorum. Kept up only while the guest awaits that.
  RealTime revised_at_;
  bool is_holding_back_ = false;  // The guest's first input, or its upgrade.
  bool is_fenced_ = false;
  Epoch later_epoch_;
};

}  // namespace tercet::gateway
