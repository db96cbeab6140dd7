// Copies from an archiver's peers whatever history it lacks, or has found damaged.
//
// A feed gives an emptied archiver only the guest's present state, and a stopped guest has no feed.
// So disks that are emptied or rot in turn would lose history, and stopped guests. In each round an
// archiver asks its peers what they have, and fetches what fills its gaps, one guest at a time. It
// need not ask whether a copy is whole: one that reaches the head is, whoever gave it.
//
// A peer offers the guests of each of its bundles only once, since they do not change there. So
// this archiver notes those that it is not done with, or finds damaged later, and asks for them.

#pragma once

#include "archiver/core/feed_server.h"
#include "archiver/core/site_watcher.h"
#include "archiver/core/succession_fetch.h"

namespace tercet::archive {

class Refiller {
 public:
  struct Dependencies : SuccessionFetch::Dependencies {
    const SiteWatcher& site;
    SetMembership& membership;
    const FeedServer& feeds;
    std::function<uint64_t()> spare_bytes;
    std::function<void(const std::string&)> log;
  };

  explicit Refiller(Dependencies parts);

  // False once a round has heard the whole set, and has left nothing that a sound copy could give.
  bool is_refilling() const { return is_refilling_ && !parts_.membership.peers().empty(); }
  // Its folder may be empty or old. Later on, one peer that is down makes it "refilling" too.
  bool awaits_first_refill() const { return is_refilling() && !was_refilled_; }
  // Calls `task` at the end of a round that begins now, or after the present one.
  void after_next_round(Task task);
  // The stop may have gone ahead on the others' word.
  void on_stopped(GuestId succession);
  void on_damaged(const std::string& file);
  // Even if its peers have that guest in bundles that it has read.
  void ask_again(GuestId succession) { unsettled_.insert(succession); }
  bool is_damaged(GuestId succession) const;

  // What its peers are told.
  AskCopies::Copies list_copies(const AskCopies& asked) const;
  // Calls `done`, perhaps later, once all that is wanted is in closed files.
  void read_runs(const ReadRuns& asked, std::function<void(StoredRuns)> done);

 private:
  struct PeerOffer {
    ArchiverAddress peer;
    CopyOffer offer;
    bool is_bundled = false;
  };

  bool is_sound(const LogRun& run) const;
  // Those that it can replay from sound files, in order.
  std::vector<ReplayRange> sound_ranges(GuestId id) const;
  CopyOffer offer_of(const Succession& own, bool is_stopped) const;
  bool may_get_feed(const CopyOffer& offer) const;
  std::optional<HistorySpan> wanted_from(const CopyOffer& offer) const;
  bool wants_module_from(const CopyOffer& offer) const;

  void begin_round();
  AskCopies make_question();
  void plan(const ArchiverPoll::Answers<AskCopies>& answers);
  void work();
  void end_job(GuestId id, std::span<const PeerOffer> job);
  // False if that offer has nothing to give.
  bool begin_fetch(const ArchiverAddress& peer, const CopyOffer& offer);
  Result<> adopt(const ArchiverAddress& peer, const CopyOffer& offer, StoredRuns stored);
  void end_round();

  const Dependencies parts_;
  const std::unique_ptr<Timer> next_round_;
  Duration pause_ = 100ms;  // The first rounds follow closely, since a roll waits for them.
  bool is_refilling_ = true;
  bool was_refilled_ = false;
  std::vector<Task> awaiting_next_round_;
  std::map<std::string, BundlesRead> read_;  // By peer.
  std::set<GuestId> unsettled_;

  // Of the present round, which lasts as long as `poll_`.
  std::unique_ptr<ArchiverPoll> poll_;
  std::map<GuestId, std::vector<PeerOffer>> jobs_;  // With the furthest offer first.
  size_t tried_ = 0;                                // Of the first job's offers.
  std::unique_ptr<SuccessionFetch> fetch_;
  std::vector<GuestId> asked_again_;  // In order. The next round goes on from the last.
  size_t unsettled_before_ = 0;
  bool is_incomplete_ = false;
  bool has_unread_bundles_ = false;
  std::vector<Task> awaiting_this_round_;
  Lifetime lifetime_;
};

}  // namespace tercet::archive
