// One try at getting a successor's state from the archivers. A continuation is chosen as a new
// gateway chooses a log: each call that left was confirmed by a quorum, so one of any other quorum
// has it. An archiver that has yet to catch up after losing its disk is no witness.

#pragma once

#include "controller/commands/archive_head.h"
#include "controller/past/successions.h"
#include "controller/recovery/restore_verdict.h"
#include "controller/state/archiver_sets.h"

namespace tercet::controller {

// Its steps come in this order, one at a time. Destroying it ends one, also from its callback.
class SuccessionReplay {
 public:
  // An archiver that is `shunned` replays only if no other with as long a log can.
  SuccessionReplay(const cluster::Context& context, const ArchiverSets& archivers,
                   const Successions& successions, ArchiveRestore order,
                   std::set<std::string> shunned)
      : context_(context),
        archivers_(archivers),
        successions_(successions),
        order_(std::move(order)),
        shunned_(std::move(shunned)) {}

  // Asks every archiver what it has under the name.
  void choose(Done<> done);
  // Has one with the longest log replay it, and keep the state for the hosts.
  void replay(Done<> done);
  // For a state that has not reached the hosts. Requires: can_replay_elsewhere().
  void replay_elsewhere(const Done<>& done) { ask_next_replayer(done); }
  bool can_replay_elsewhere() const { return !replayers_.empty(); }
  // Has a quorum refuse every earlier generation, for good, so that no further call can leave. It
  // replays again if the log has grown. Only this step changes anything.
  void seal(Done<> done);

  GuestId succession() const { return question_.succession; }
  uint64_t generation() const { return generation_; }  // The successor's.
  // The highest generation of which an archiver has a log.
  uint64_t last_started() const { return last_started_; }
  // Whether most of `set` have answered choose() that they have nothing of the ordered succession.
  bool is_lost_by(const std::vector<ArchiverAddress>& set) const;
  // The rest require that it has replayed.
  bool has_quorum() const { return has_quorum_; }
  // The settings of the guest whose log that was.
  const GuestSpec& replayed() const { return replayed_.value().spec; }
  GuestSpec successor(const RestoreVerdict& verdict) const;
  RestoredFrom restored_from() const;

 private:
  struct Replayed {
    ArchiverAddress source;
    GuestSpec spec;
  };
  using Listings = archive::ArchiverPoll::Answers<archive::AskSuccessions>;
  using Summaries = archive::ArchiverPoll::Answers<archive::AskSeal>;
  using Witnesses = std::vector<std::pair<ArchiverAddress, archive::ReplayPoint>>;

  Outcome<> check_knows_every_namesake(const Listings& answers) const;
  bool never_served(const archive::SuccessionSummary& summary, const ArchiverAddress& holder,
                    const Listings& answers) const;
  Outcome<> choose_succession(const Listings& answers);
  // Asks the members for their heads, and calls `done` with those that have a copy.
  void ask_for_heads(std::optional<uint64_t> seal, Done<Witnesses> done);
  void rank_replayers(Outcome<Witnesses> copies, const Done<>& done);
  // These two are for format 5.
  void go_by_roster(Done<> done);
  void choose_replayers(const Summaries& summaries, const Done<>& done);
  void note_generations(const archive::SuccessionSummary& summary);
  Outcome<> check_witnesses(size_t count) const;
  void find_end_of_that_time(const Done<>& done);
  void ask_next_replayer(const Done<>& done);

  const cluster::Context& context_;
  const ArchiverSets& archivers_;
  const Successions& successions_;
  const ArchiveRestore order_;
  const std::set<std::string> shunned_;
  std::string set_;
  size_t set_size_ = 0;
  std::vector<ArchiverAddress> members_;    // Of the set. Those that are silent are left out.
  std::vector<ArchiverAddress> strangers_;  // Members that are not known to be on its Roster.
  std::set<std::string> empty_handed_;
  // Most archivers vouch for a head, which the replayers reach. Otherwise it was forced.
  bool has_quorum_ = false;
  uint64_t generation_ = 0;
  uint64_t last_started_ = 0;
  WallTime last_born_;
  archive::AskReplay question_;
  std::vector<ArchiverAddress> replayers_;  // Yet to be tried, the best last.
  archive::ReplayPoint longest_;            // Of any log, when those were chosen.
  std::string failures_;
  bool was_one_silent_ = false;  // Of the replayers.
  std::optional<Replayed> replayed_;
  std::unique_ptr<archive::ArchiverPoll> poll_;
};

}  // namespace tercet::controller
