// An archiver's membership of the cluster. It registers the archiver, and copies into the archive
// what a new cluster would need of etcd: LastingRecords, quotas and the list of guests.
//
// Each etcd has an id: see cluster/membership/site_id.h. So an archiver that is pointed at
// a new, empty etcd begins a new list, and does not take the old one's guests for stopped.

#pragma once

#include "archiver/core/refill_terms.h"
#include "archiver/store/archive_store.h"
#include "cluster/membership/lasting_records.h"
#include "cluster/membership/lineage_memory.h"

namespace tercet::archive {

class SiteWatcher {
 public:
  using Seal = std::function<void(GuestId succession, uint64_t generation)>;

  // `seal` is called for each continuation that etcd lists, so that an archiver that has lost its
  // disk refuses the original again.
  SiteWatcher(const cluster::Context& context, cluster::ArchiverRecord self, ArchiveStore& store,
              Seal seal);

  bool is_registered() const;
  // No node is of a release before format 5.
  bool has_current_peers() const { return has_current_peers_; }
  // It has no peers while the cluster's format lets an archiver be of an earlier release.
  OwnSet own_set() const;
  bool lists(GuestId succession) const;
  // Call it before any of that guest's log is confirmed. See WatchProgress.
  void on_fed(const GuestSpec& spec);
  // Requires: is_registered().
  void on_stopped(const StopNotice& stop);
  // The later of this machine's and the leader's.
  WallTime latest_calendar() const;
  std::vector<SiteRecords> former_sites() const;
  // Whether etcd gives that host a replica of a guest with this origin.
  bool starts_from(const HostId& host, const std::string& blob) const;
  std::vector<cluster::ModuleSource> sources_of(const std::string& module) const;

 private:
  struct ListedGuest {
    GuestId succession;
    std::string origin;
    std::vector<std::string> modules;
  };

  void follow(const std::vector<Store::Item>& changes);
  void register_self();
  void check_age_of_folder();
  void publish_last_block();
  void follow_lasting(const std::vector<Store::Item>& changes);
  void remember();
  void record_site();
  void strike_taken_over();
  void mark_lost_guests();
  cluster::PulseRecord pulse() const;
  void record_token(const GuestSpec& listed);
  std::string site() const;

  const cluster::Context& context_;
  const std::string own_key_;
  const cluster::ArchiverRecord self_;
  Bytes own_record_;
  bool has_current_peers_ = false;
  ArchiveStore& store_;
  uint64_t explained_block_ = store_.last_block();  // A higher mark in etcd is another folder's.
  bool has_checked_folder_ = false;
  std::set<GuestId> fed_at_start_;  // Before that.
  RealTime published_at_;
  const Seal seal_;
  std::map<std::string, ListedGuest> guests_;
  bool has_unseen_ = false;
  // Not read back from the disk: the next process begins with a listing, perhaps of an older etcd.
  std::vector<StopNotice> unseen_stops_;
  cluster::Mirror mirror_;
  cluster::LastingRecords lasting_{context_, mirror_};
  cluster::LineageMemory lineages_;
  const std::unique_ptr<Timer> memory_timer_;
  Store::Revision last_revision_ = -1;  // When the register timer last fired.
  const std::unique_ptr<Timer> register_timer_;
};

}  // namespace tercet::archive
