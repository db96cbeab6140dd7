// What an archiver does until it has a register, which is while a cluster of format 5 rolls.
//
// It copies etcd's lasting records, its list of guests and their lineages into the archive, and
// tells an old copy of etcd what that lacks. The first leader of format 6 reads those copies: see
// controller/recovery/format5_records.h.
#pragma once

#include "archiver/store/archive_store.h"
#include "cluster/membership/mirror.h"
#include "cluster/records/pruned_stops.h"

namespace tercet::archive {

class Format5Witness {
 public:
  Format5Witness(const cluster::Context& context, const cluster::Mirror& mirror, std::string id,
                 ArchiveStore& store);

  // With each batch of changes that the mirror has taken.
  void follow(const std::vector<Store::Item>& changes);

 private:
  bool is_needed() const { return !store_.catalog().kept_register().copy.exists(); }
  void begin_site(const std::string& site);
  bool follow_lasting(const Store::Item& item);
  bool follow_guest(const std::string& name);
  void note_pruned_stop(const std::string& key);
  void recall_pruned_stop(const cluster::GuestRecord& guest);
  void record_site();
  void tell_etcd();

  const cluster::Context& context_;
  const cluster::Mirror& mirror_;
  const std::string id_;
  ArchiveStore& store_;
  std::string site_;
  std::map<std::string, Bytes> records_;
  std::map<std::string, GuestId> successions_;  // By name.
  std::set<std::string> unconfirmed_;           // etcd may lack these records.
  std::map<std::string, KeptReplica> ahead_;    // By name, those with an older lineage in etcd.
  cluster::format5::PrunedStops pruned_;        // A copy is among `records_`.
  bool has_new_lineages_ = false;
  const std::unique_ptr<Timer> timer_;
};

}  // namespace tercet::archive
