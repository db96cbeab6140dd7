// Makes the archivers the authority on the register.
//
// A new leader first *claims* it. Most of a set promise to hear no earlier term, and answer with
// their copies. Each confirmed change is on most of the *keepers*, the set that the register names,
// so one of those copies has it. The leader brings etcd up to the newest, and from then on sends
// each change to every archiver.
//
// Until the claim, etcd may be an old copy in which a revoked token works and a stopped guest is
// listed. So the leader takes no command that depends on the register. It does replace lost hosts,
// which must not wait for archivers.
#pragma once

#include <list>

#include "cluster/archive/register_reading.h"
#include "controller/state/archiver_sets.h"
#include "controller/state/register.h"
#include "controller/state/register_choice.h"

namespace tercet::controller {

class RegisterReplicator {
 public:
  struct Parts {
    const cluster::Mirror& mirror;
    CommitChain& chain;
    const ClusterState& state;
    const ArchiverSets& archivers;
    Register& records;
    // A claimed set forgets what it kept under format 5, so that must have been read.
    std::function<bool(const ArchiverSets::Set&)> was_read;
    // Reads what the register still lacks of that, and returns the origins that say so.
    std::function<std::vector<std::string>()> read_former_sites;
    // False if the operator has said that the cluster has none. See ControllerOptions.
    bool expects_archivers;
    // This process has seen an earlier leader hold the register, so etcd has not gone back since.
    bool trusts_etcd;
  };

  RegisterReplicator(const cluster::Context& context, Parts parts);

  // Call it on every tick, and after each commit.
  void advance();
  // For the end of the term.
  void fail_waiters();

  // The register is the archivers' latest, so what it lacks does not exist.
  bool is_claimed() const { return is_claimed_; }
  // Then every node has once known format 6, whatever this etcd says.
  bool has_register() const { return has_met_register_ || parts_.records.label().term > 0; }
  // It succeeds if the register is claimed, or if the cluster keeps it in etcd alone.
  Outcome<> check_open() const;
  // And most keepers answer.
  Outcome<> check_writable() const;
  // Whether a guest may be given to a gateway. An old etcd would give it a withdrawn token.
  Outcome<> check_hands_over() const;

  // Whether most keepers have the present value, and most of `set` if that is given and exists.
  bool is_stored(const std::string& key, const std::string& set = {}) const;
  // Calls `done` once that is so of all that has been written, or when that has taken too long.
  void when_stored(Done<> done, const std::string& set = {});

 private:
  using Sets = std::map<std::string, ArchiverSets::Set>;

  // What is known of one process of an archiver.
  struct Peer {
    Store::Revision registered = 0;
    std::unique_ptr<archive::ArchiverPoll> poll;
    std::unique_ptr<archive::RegisterReading> reading;  // The rest of what it has granted.
    RealTime ask_at;
    std::optional<archive::RegisterCopy> granted;  // Until its set has been claimed.
    bool was_silent = false;
    bool is_foreign = false;  // It has refused a change, since its copy must be merged first.
    archive::SetView view;    // That came with its last answer.
    std::optional<archive::RegisterMark> stored;
    std::optional<archive::RegisterDigests> draft;  // See OfferRegister.
  };
  struct Waiter {
    archive::RegisterMark mark;
    std::string set;
    RealTime until;
    Done<> done;
  };

  void follow_archivers();
  void begin_claim(uint64_t above);
  void claim(const ArchiverAddress& archiver);
  void take_grant(const ArchiverAddress& archiver, archive::ReadRegister::Answer first,
                  archive::RegisterEntries known);
  template <class Question>
  void ask(const ArchiverAddress& archiver, const Question& question,
           std::function<void(Peer&, typename Question::Answer)> take);
  // Whether the members of `set` for which `holds` is true are most, and agree on their starts.
  bool are_most(const ArchiverSets::Set& set, const std::function<bool(const Peer&)>& holds) const;
  bool has_granted(const std::string& set) const;
  std::string choose_keepers(const archive::RegisterCopy& chosen) const;
  bool awaits_foreign_copy(const ArchiverSets::Set& set) const;
  void doubt_foreign_minorities(RegisterCopies& copies) const;
  void weigh_grants();
  void take_in_former_sites();
  void ask_again_if_views_differ();
  void send_changes(const ArchiverAddress& archiver);
  void count_confirmations();
  void answer(const Waiter& waiter) const;
  bool has_stored(const std::string& set, archive::RegisterMark mark) const;
  bool is_without_archivers() const;
  std::string explain_wait() const;

  const cluster::Context& context_;
  const Parts parts_;
  Sets sets_;
  std::map<ArchiverAddress, Peer> peers_;
  uint64_t term_ = 0;  // Zero while it only looks whether a cluster of format 5 has a register.
  std::string awaited_keepers_;
  std::string foreign_keepers_;         // Of another register, if the claim waits for them.
  std::set<std::string> claimed_sets_;  // In this term.
  std::map<std::string, archive::RegisterMark> confirmed_;  // By set.
  bool has_met_register_ = false;                           // On an archiver.
  bool is_claimed_ = false;
  std::list<Waiter> waiters_;
};

}  // namespace tercet::controller
