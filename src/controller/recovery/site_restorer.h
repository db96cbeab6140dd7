// The first step of `tercet restore --site`: it puts a lost cluster's tenants and quotas into this
// one, and says which of its guests are still to be restored.
//
// Until those are back, gateways must not say that an unknown guest does not exist: a sibling would
// book its open call as failed. So etcd has keys::kRestoringSite from the first restore of a lost
// guest until the last, or until nobody has restored any for ten minutes.

#pragma once

#include <list>

#include "controller/state/archiver_sets.h"
#include "controller/state/lasting_writer.h"

namespace tercet::controller {

class SiteRestorer {
 public:
  struct Dependencies {
    const cluster::Mirror& mirror;
    CommitChain& chain;
    const ClusterState& state;
    const ArchiverSets& archivers;
    LastingWriter& lasting;
  };

  SiteRestorer(const cluster::Context& context, const Dependencies& parts);

  void start(Done<std::vector<ArchivedGuest>> done);
  // Gives the succession that had that name in a lost cluster, if it is still to be restored.
  void find_lost(const std::string& name, std::function<void(std::optional<GuestId>)> done);
  void tick(bool is_restoring);
  void cancel(const Refusal& why);

 private:
  using Answers = archive::ArchiverPoll::Answers<archive::AskFormerSites>;

  Outcome<std::vector<ArchivedGuest>> restore(const Answers& answers);
  void ask(std::function<void(const Answers&)> then);
  bool is_back(const archive::SiteRecords::Guest& guest) const;
  std::vector<ArchivedGuest> missing_from(const std::vector<archive::SiteRecords>& sites) const;
  void expect_guests_of(const std::vector<archive::SiteRecords>& sites);
  void put_back_records(const archive::SiteRecords& site);

  const cluster::Context& context_;
  const Dependencies parts_;
  std::list<std::unique_ptr<archive::ArchiverPoll>> polls_;
  std::map<std::string, archive::SiteRecords::Guest> expected_;  // By keys::taken_over().
  std::optional<RealTime> expected_until_;                       // While etcd has the mark.
  RealTime next_look_;
  Done<std::vector<ArchivedGuest>> done_;
};

}  // namespace tercet::controller
