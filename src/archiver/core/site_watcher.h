// An archiver's membership of the cluster. It registers the archiver, and follows what etcd says
// of its peers and of the guests.

#pragma once

#include "archiver/core/format5_witness.h"
#include "archiver/core/set_membership.h"
#include "cluster/membership/mirror.h"

namespace tercet::archive {

class SiteWatcher {
 public:
  using Seal = std::function<void(GuestId succession, uint64_t generation)>;

  // `seal` is called for each continuation that etcd lists, so that an archiver that has lost its
  // disk refuses the original again.
  SiteWatcher(const cluster::Context& context, cluster::ArchiverRecord self, ArchiveStore& store,
              Seal seal, Task on_set_changed);

  bool is_registered() const;
  ListedSet own_set() const;
  bool lists(GuestId succession) const;
  // See cluster/membership/site_id.h.
  std::string site() const;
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
  cluster::PulseRecord pulse() const;
  void record_token(const GuestSpec& listed);

  const cluster::Context& context_;
  const std::string own_key_;
  const cluster::ArchiverRecord self_;
  Bytes own_record_;
  ArchiveStore& store_;
  const Seal seal_;
  const Task on_set_changed_;
  std::map<std::string, ListedGuest> guests_;
  std::multiset<GuestId> successions_;  // Of those.
  cluster::Mirror mirror_;
  Format5Witness witness_{context_, mirror_, self_.id, store_};
  Store::Revision last_revision_ = -1;  // When the register timer last fired.
  const std::unique_ptr<Timer> register_timer_;
};

}  // namespace tercet::archive
