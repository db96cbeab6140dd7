// Keeps this archiver's copies of stopped guests as good as the best in its set.
//
// A guest that runs refills an archiver by its feed. A stopped one has no other copies than the
// archivers', so disks that are emptied or rot in turn would lose it. In each round an archiver
// asks the others what they have, and fetches, one guest at a time, whatever it lacks, has less of,
// or has found damaged. terms_of_refill() says whether it may then vouch for that.

#pragma once

#include "archiver/core/feed_server.h"
#include "archiver/core/site_watcher.h"
#include "archiver/core/succession_fetch.h"
#include "cluster/archive/archiver_poll.h"

namespace tercet::archive {

class Refiller {
 public:
  struct Dependencies : SuccessionFetch::Dependencies {
    const SiteWatcher& site;
    const FeedServer& feeds;
    std::function<uint64_t()> spare_bytes;
    std::function<void(const std::string&)> log;
  };

  explicit Refiller(Dependencies parts);

  // False once a round has heard the whole set, and has left nothing that a sound copy could give.
  bool is_refilling() const { return is_refilling_ && !parts_.site.own_set().peers.empty(); }
  // Its folder may be empty or old. Later on, one peer that is down makes it "refilling" too.
  bool awaits_first_refill() const { return is_refilling() && !was_refilled_; }
  // Calls `task` at the end of a round that begins now, or after the present one.
  void after_next_round(Task task);
  // The stop may have gone ahead on the others' word.
  void on_stopped(GuestId succession);
  bool is_damaged(GuestId succession) const;

  // What the others are told. Runs are given only once they are in closed files.
  AskUnlisted::Answer list_copies() const;
  StoredRuns read_runs(GuestId id) const;

 private:
  struct Job {
    std::vector<PeerCopy> copies;  // The best first.
    size_t tried = 0;
  };

  std::optional<CopySummary> summarize(GuestId id) const;
  bool is_in_use(GuestId succession) const;
  void begin_round();
  void plan(const ArchiverPoll::Answers<AskUnlisted>& answers);
  void learn_of_missed_stops();
  void work();
  // False if that copy has nothing to give.
  bool begin_fetch(const Job& job, const PeerCopy& source);
  Result<> adopt(const Job& job, const PeerCopy& source, StoredRuns stored);
  void end_round();

  const Dependencies parts_;
  const std::unique_ptr<Timer> next_round_;
  bool is_refilling_ = true;
  bool was_refilled_ = false;
  bool has_missed_a_guest_ = false;  // Since the present round began.
  std::vector<Task> awaiting_next_round_;

  // Of the present round, which lasts as long as `poll_`.
  std::unique_ptr<ArchiverPoll> poll_;
  OwnSet set_;
  std::map<GuestId, Job> jobs_;
  std::unique_ptr<SuccessionFetch> fetch_;
  bool is_incomplete_ = false;
  std::vector<Task> awaiting_this_round_;
  Lifetime lifetime_;
};

}  // namespace tercet::archive
