// `tercet restore --from-archive`. A continuation is chosen as a new gateway chooses a log:
//
//   1. Ask every archiver what it has under the name. If that guest runs, let them catch up.
//   2. Have a quorum of that set seal the succession with a higher generation. Each call that left
//      was confirmed by a quorum, so one of these has it, and no further call can leave.
//   3. Have one with the longest log replay it, and keep the state for the hosts.
//   4. Deploy that state under the new generation.
//
// Any step may be repeated by anybody, since a later generation fences an earlier one and goes on
// from all that it did. An archiver that has yet to catch up after losing its disk is no witness.

#pragma once

#include "controller/commands/archive_wait.h"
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
  struct Job {
    ArchiveRestore order;
    Done<GuestStatus> done;
    std::string set;
    size_t set_size = 0;
    bool has_quorum = false;  // Of witnesses. Otherwise it was forced.
    uint64_t generation = 0;
    archive::AskReplay replay;
    std::vector<ArchiverAddress> replayers;  // Yet to be tried, the best last.
    std::string failures;
    std::unique_ptr<archive::ArchiverPoll> poll;
    std::unique_ptr<ArchiveWait> catching_up;
    Lifetime lifetime;
  };
  using Witnesses = std::vector<std::pair<ArchiverAddress, archive::ReplayPoint>>;

  Outcome<> check(const ArchiveRestore& order) const;
  void choose_succession(Job& job, const archive::ArchiverPoll::Answers<archive::AskSuccessions>&);
  Outcome<> check_witnesses(const Job& job, size_t count) const;
  void seal(Job& job, const std::vector<ArchiverAddress>& archivers);
  void choose_replayers(Job& job, Witnesses witnesses);
  void replay(Job& job);
  void deploy(Job& job, const ArchiverAddress& source, const GuestSpec& spec);
  void finish(Job& job, Outcome<GuestStatus> outcome);

  const cluster::Context& context_;
  const ArchiverSets& archivers_;
  const ClusterState& state_;
  CommandHandler& commands_;
  std::map<std::string, Job> jobs_;  // By name.
};

}  // namespace tercet::controller
