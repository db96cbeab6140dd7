// The first step of `tercet restore --site`: it says which live guests etcd lacks.
//
// Until those are back, gateways must not say that an unknown guest does not exist: a sibling would
// book its open call as failed. So etcd has keys::kRestoringSite while any is missing, or until
// nobody has restored one for ten minutes.

#pragma once

#include "controller/past/successions.h"

namespace tercet::controller {

class SiteRestorer {
 public:
  SiteRestorer(const cluster::Context& context, const cluster::Mirror& mirror, CommitChain& chain,
               const Successions& successions);

  std::vector<ArchivedGuest> list_missing();
  // With each record that the Register has taken.
  void on_news() { may_miss_any_ = true; }
  void tick(bool is_restoring);
  // etcd has keys::kRestoringSite, or will have.
  bool is_marked() const { return is_marked_; }

 private:
  const cluster::Context& context_;
  CommitChain& chain_;
  const Successions& successions_;
  bool is_marked_;
  bool may_miss_any_ = true;
  RealTime active_at_;
};

}  // namespace tercet::controller
