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
//
// A guest that a full set has had *depends* on it: see ArchiveStage::kQuorate. Its requests are
// refused while the archive is far behind, and while a seat is down its 202s wait for the archive.

#pragma once

#include "gateway/archive/archive_pace.h"
#include "gateway/archive/epoch_claim.h"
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
  // Call it before each poll of the sequencer, which it tells whether a log may be adopted.
  void press_claim();
  // Call it whenever the sequencer may have sealed or saved an entry.
  void poll();
  // A tick's frames have left for the hosts. Until they answer, packing delays no seal or reply.
  void on_frames_sent();

  // Whether replies to clients wait for the archive.
  bool holds_replies() const { return spec_.archive.value.holds_replies && is_archived(); }
  // An input that waits for a third seat has two copies, and its client will not send it again.
  bool holds_acknowledgements() const {
    return holds_replies() ||
           (sequencer_.state() == GuestState::kPaused && sequencer_.depends_on_archive());
  }
  // Calls always wait. So do replies to siblings, whose archives are to know of nothing that this
  // guest's lacks.
  bool holds(const Output& output, const PendingRequests& pending) const;
  // If it must wait, its entries are sent now, while its deadline is yet to come.
  void on_voted(const Output& output, const PendingRequests& pending);
  // The entry up to which a replay must go to make an output of that time again,
  Index entry_that_makes(VirtualTime made);
  // and the last entry with an earlier anchor than this.
  Index last_entry_before(VirtualTime anchor);
  // An output waits for the log up to this entry, so that is sent as soon as it is saved.
  void hurry(Index through) {
    urgent_through_ = std::max(urgent_through_, through);
    awaited_through_ = std::max(awaited_through_, through);
  }
  // A quorum of archivers can replay the guest up to here.
  Index replayable() const { return replayable_; }

  // The guest has a continuation, and must do nothing more here.
  bool is_fenced() const { return is_fenced_; }
  // Replies have waited so long that no more should pile up behind them.
  bool blocks_replies(RealTime now, bool to_sibling) const;
  ArchiveWaitCause wait(RealTime now) const;
  // Unless zero, an archiver refuses this epoch for that one.
  Epoch later_epoch() const { return later_epoch_; }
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
    // The end of the last large batch, and of any that may queue behind it. See HurryEntries.
    Index unhurried = 0;
    Index stored = 0;
    Index replayable = 0;
    Index wants_snapshot = 0;
    uint64_t prepared = 0;
    RealTime next_supply;
    RealTime caught_up_at;
    RealTime awaited_until;  // After its link was lost.
    RecentSpeed speed;
    bool awaits_room = false;  // To be sent more.
  };

  void on_message(const ArchiverAddress& from, Epoch epoch,
                  const archive::ToGateway& message) override;
  void on_link_lost(const ArchiverAddress& archiver) override;
  void on_view_changed() override;
  void on_batch_due() override;

  bool is_archived() const { return is_listed_ || sequencer_.is_archived(); }
  bool goes_by_quorum() const { return archive::goes_by_quorum(sequencer_.format()); }
  bool takes_claims() const;
  bool must_claim() const { return takes_claims() && !claim_.is_granted(); }
  void on_head(const ArchiverAddress& from, const archive::Head& head);
  void copy_new_entries();
  void open(Follower& follower);
  void close_feeds();
  // Its log may be stale, and must not take the place of the archive's.
  bool is_salvaged() const { return spec_.archive.value.hold == Hold::kSalvage; }
  void send_to_all(const archive::FromGateway& message);
  bool is_prefix_of_log(const archive::StoredLog& stored) const;
  void on_stored(Follower& follower, const archive::StoredLog& stored);
  enum class Haste { kNow, kLastChance };
  bool has_room(const Follower& follower) const;
  void send_entries(Follower& follower, Haste haste = Haste::kNow);
  void hurry_large_batches(Follower& follower);
  const archive::SavedEntries& pack_from(Index first);
  WallTime calendar() const;
  void supply_snapshot(Follower& follower);
  void count_quorum();
  // The size of the set, if those followers are most of it.
  std::optional<size_t> find_quorum(const std::function<bool(const Follower&)>& counts) const;
  void hold_back_guest();
  size_t most_kept_for(const Follower& follower, RealTime now) const;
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
  EpochClaim claim_{spec_, epoch_, loop_, links_};
  bool has_opened_ = false;  // An archiver has answered an OpenFeed.
  archive::Roster roster_;
  std::vector<Member> seats_;
  uint64_t spec_checksum_ = 0;
  protocol::EntryLog<EntryNote> log_;
  std::optional<protocol::ApplyCursor> cursor_;  // Once the epoch has begun.
  Index urgent_through_ = 0;                     // It does not wait for the batch.
  Index awaited_through_ = 0;                    // By an output.
  archive::SavedEntries last_packed_;
  Index replayable_ = 0;
  ArchivePace pace_;
  std::optional<RealTime> lagging_since_;  // When the entry after `replayable_` was seen.
  RealTime followed_at_ = loop_.now();     // By a quorum. Kept up only while the guest awaits that.
  RealTime revised_at_;
  bool is_holding_back_ = false;  // The guest's first input, or its upgrade.
  bool is_fenced_ = false;
  Epoch later_epoch_;
};

}  // namespace tercet::gateway
