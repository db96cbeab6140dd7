// `tercet restore --from-archive`. A seal halts the original for good, and a deletion takes its
// hosts' copies. So whatever may refuse comes before either:
//
//   prepare  1. Choose the succession.
//            2. If this cluster lists the original, have the Stopper hold it: fenced, and archived
//               to its end. A seal stops calls, but a gateway that has not heard can still reply.
//            3. Replay it.
//            4. Rehearse the deployment of that state, in the room that the original lends.
//               Its hosts store the state. If they cannot get it, another archiver replays.
//   commit   5. Write a RestoreRecord.
//            6. Seal.
//            7. Once two of its hosts have the state on disk, delete the original and list the
//               successor, in one transaction. Cold pages are fetched only after that, so until
//               then the archivers have the only copies of those, which they reread in step 2.
//            8. Delete the record once the successor has started.
//
// A failure before step 5 changes nothing, and the original serves on. After it the restore is
// tried again from step 1, by whichever controller leads, and the original stays held. So it is if
// the successor's hosts lose the archiver that has its state. A later generation fences an earlier
// one and goes on from all that it did, so any step may be repeated. The original serves on
// if most archivers have lost the succession, and with it the seal.
//
// An order to go back in time may fail for good, since one archiver alone may have that time.
// Invariant: a failure leaves nothing serving but what served before the order. So if the original
// was archived to its end, the order becomes one for its continuation, and the caller is told of
// the failure once that is listed. Any other order keeps its time, and nothing serves meanwhile.

#pragma once

#include "controller/commands/deployer.h"
#include "controller/commands/serving_waiters.h"
#include "controller/commands/succession_replay.h"

namespace tercet::controller {

class ArchiveRestorer {
 public:
  struct Parts {
    const cluster::Mirror& mirror;
    CommitChain& chain;
    ClusterState& state;
    const ArchiverSets& archivers;
    const KeptSpecs& kept;
    Stopper& stopper;
    Deployer& deployer;
    ServingWaiters& waiters;
    const Successions& successions;
    const ModuleCourier& courier;
  };

  // Takes up the restores that earlier leaders have recorded.
  ArchiveRestorer(const cluster::Context& context, const Parts& parts);

  // Done once the guest serves.
  void start(ArchiveRestore order, Done<GuestStatus> done);
  void tick();
  bool is_at_work() const { return !jobs_.empty(); }
  // For the end of the term.
  void fail_all(const Refusal& why);

 private:
  struct Job {
    ArchiveRestore order;
    Done<GuestStatus> done;  // Null if nobody waits.
    std::optional<cluster::RestoreRecord> record;
    bool is_committed = false;                  // Otherwise any record is of an earlier order.
    std::unique_ptr<SuccessionReplay> attempt;  // From step 1 to step 7.
    std::optional<GuestId> original;            // That the attempt replaces.
    unsigned failures = 0;                      // Since it was committed.
    std::optional<Refusal> cannot_go_back;      // Why, once it is an order for a continuation.
    bool has_lapsed = false;  // A leader of an earlier release has let the original serve again.
    Store::Revision begun_at = 0;  // The attempt.
    uint64_t lot = 0;              // Likewise. See Deployment.
    bool is_undelivered = false;   // Its last deployment was refused for that.
    RealTime next_attempt;
    std::set<std::string> failed_sources;       // Of successors that did not start.
    std::optional<RestoredFrom> restored_from;  // Once the successor is listed.
    Lifetime lifetime;                          // Of the attempt.
  };
  using Step = void (ArchiveRestorer::*)(Job&);

  Outcome<> check(const ArchiveRestore& order) const;
  const Guest* find_successor(const Job& job) const;
  void hold_for_damaged_record(const std::string& name);
  RestoreVerdict judge(const Job& job) const;
  Deployment deployment_of(Job& job) const;
  void carry_on(Job& job);
  // Takes that step after a success.
  Done<> then(Job& job, Step step);
  // The same, but it goes back to `again` with another archiver if the hosts did not get the state.
  Done<> when_delivered(Job& job, Step step, Step again);
  void begin(Job& job);
  void hold_original(Job& job);
  void hold(Job& job, bool is_forced);
  void replay(Job& job);
  void rehearse(Job& job);
  void commit(Job& job);
  void seal(Job& job);
  void deploy(Job& job);
  void await_successor(Job& job);
  void answer_when_serving(Job& job, GuestId successor);
  static bool is_overtaken(const Job& job);
  void fail(Job& job, const Refusal& why);
  void end(Job& job, const Outcome<GuestStatus>& outcome);

  const cluster::Context& context_;
  const Parts parts_;
  std::map<std::string, Job> jobs_;  // By name.
};

}  // namespace tercet::controller
