// The first step of `tercet restore --site`: it puts a lost cluster's tenants and quotas into this
// one, and says which of its guests are still to be restored.

#pragma once

#include "controller/state/archiver_sets.h"
#include "controller/state/lasting_writer.h"
#include "controller/state/quotas.h"

namespace tercet::controller {

class SiteRestorer {
 public:
  struct Dependencies {
    const cluster::Mirror& mirror;
    CommitChain& chain;
    const ClusterState& state;
    const ArchiverSets& archivers;
    Quotas& quotas;
    LastingWriter& lasting;
  };

  SiteRestorer(const cluster::Context& context, const Dependencies& parts)
      : context_(context), parts_(parts) {}

  void start(Done<std::vector<ArchivedGuest>> done);
  void cancel(const Refusal& why);

 private:
  using Answers = archive::ArchiverPoll::Answers<archive::AskFormerSites>;

  Outcome<std::vector<ArchivedGuest>> restore(const Answers& answers);
  void put_back_records(const archive::SiteRecords& site);

  const cluster::Context& context_;
  const Dependencies parts_;
  std::unique_ptr<archive::ArchiverPoll> poll_;
  Done<std::vector<ArchivedGuest>> done_;
};

}  // namespace tercet::controller
