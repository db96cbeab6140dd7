// `tercet restore --from-archive`. A continuation is chosen as a new gateway chooses a log:
//
//   1. Ask every archiver what it has under the name.
//   2. Have a quorum of that set seal the succession with a higher generation. Each call that left
//      was confirmed by a quorum, so one of these has it, and no further call can leave.
//   3. Have one with the longest log replay it, and keep the state for the hosts.
//   4. Deploy that state under the new generation.
//
// A seal stops calls, but a gateway that has not heard of it can still reply. So an original that
// this cluster lists is first stopped as any guest is. Its replay is done between the Stopper's
// fence and its deletion, so that it serves on if that fails. Step 3 is then needed only if the
// seal finds a longer log.
//
// Any step may be repeated by anybody, since a later generation fences an earlier one and goes on
// from all that it did. An archiver that has yet to catch up after losing its disk is no witness.

#pragma once

#include "controller/commands/command_handler.h"
#include "controller/state/archiver_sets.h"

namespace tercet::controller {

class ArchiveRestorer {
 public:
  ArchiveRestorer(const cluster::Context& context, const ArchiverSets& archivers,
                  const ClusterState& state, CommandHandler& commands)
      : context_(context), archivers_(archivers), state_(state), commands_(commands) {}

  // Done once the guest serves.
  void start(ArchiveRestore order, Done<GuestStatus> done);
  void cancel_all(const Refusal& why);

 private:
  struct Replayed {
    ArchiverAddress source;
    GuestSpec spec;
    archive::ReplayPoint at_least;
  };

  struct Job {
    ArchiveRestore order;
    Done<GuestStatus> done;
    std::string set;
    size_t set_size = 0;
    std::vector<ArchiverAddress> members;  // Of the set. Those that are silent are left out.
    bool has_quorum = false;               // Of witnesses. Otherwise it was forced.
    uint64_t generation = 0;
    archive::AskReplay replay;
    std::vector<ArchiverAddress> replayers;  // Yet to be tried, the best last.
    std::string failures;
    std::unique_ptr<archive::ArchiverPoll> poll;
    Done<> decide_removal;  // While the original is fenced.
    std::optional<Replayed> replayed;
    Lifetime lifetime;
  };
  using Witnesses = std::vector<std::pair<ArchiverAddress, archive::ReplayPoint>>;
  using Summaries = archive::ArchiverPoll::Answers<archive::AskSeal>;

  Outcome<> check(const ArchiveRestore& order) const;
  void choose_succession(Job& job, const archive::ArchiverPoll::Answers<archive::AskSuccessions>&);
  Outcome<> check_witnesses(const Job& job, size_t count) const;
  void stop_original(Job& job);
  void replay_original(Job& job);
  void seal(Job& job);
  void choose_replayers(Job& job, const Summaries& summaries);
  void replay(Job& job);
  void deploy(Job& job);
  void finish(Job& job, Outcome<GuestStatus> outcome);

  const cluster::Context& context_;
  const ArchiverSets& archivers_;
  const ClusterState& state_;
  CommandHandler& commands_;
  std::map<std::string, Job> jobs_;  // By name.
};

}  // namespace tercet::controller
