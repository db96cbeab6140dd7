// No host may delete a snapshot without the word: that etcd, in the ordinary course of its
// revisions, took the guest off that host, or that an operator discarded it. An etcd that merely
// does not list the guest, because it was restored from an old copy, is no such word.
#pragma once

#include <set>
#include <string>

#include "sim/census.h"

namespace tercet::sim {

class Retention {
 public:
  Retention(World& world, const Narration& narration, Fleet& fleet, Census& census);

  // As an operator would, if a controller leads.
  void discard(GuestId guest);
  // Those that some host reports, and for which `is_expected` holds of that host.
  std::set<GuestId> kept(const std::function<bool(const Machine&)>& is_expected);
  // No host keeps a replica that it does not serve, and no tombstone is left in etcd.
  bool is_settled();

  // The guests that etcd has taken off each host. A story puts it back with the newest copy.
  std::set<std::pair<GuestId, HostId>> released;

 private:
  void check_removal(const Machine& host, const std::string& file) const;

  const Etcd& etcd_;
  const Narration& narration_;
  Fleet& fleet_;
  const Census& census_;
  std::set<GuestId> discarded_;
};

}  // namespace tercet::sim
