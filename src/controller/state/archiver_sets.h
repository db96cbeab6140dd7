// The leader's picture of the archivers. It gives each guest one set of them, for good.

#pragma once

#include <set>

#include "cluster/archive/archiver_poll.h"
#include "cluster/archive/health_watch.h"
#include "common/model/archiving.h"
#include "controller/state/cluster_state.h"

namespace tercet::controller {

class ArchiverSets {
 public:
  struct Set {
    size_t size = 0;  // That its members say it has.
    std::string tenant;
    std::vector<ArchiverAddress> members;  // Those that have registered.

    bool has_quorum() const { return members.size() >= archive_quorum(size); }
    // With an empty address for each of the others, which count towards the size of a quorum.
    std::vector<ArchiverAddress> for_assignment() const;
  };

  ArchiverSets(const cluster::Context& context, const cluster::Mirror& mirror, ClusterState& state);

  void tick();

  // By name.
  std::map<std::string, Set> sets() const;
  std::vector<ArchiverAddress> all() const;
  std::vector<ArchiverStatus> status() const;
  bool answers(const ArchiverAddress& archiver) const;
  // If it has restarted after that revision of etcd, it may have come back on an empty disk.
  bool has_run_since(const ArchiverAddress& archiver, Store::Revision revision) const;
  bool can_archive(const GuestSpec& new_guest) const;
  // For a new module of that guest, which need not exist yet. A tenant's modules and stopped guests
  // may take as much of a disk as they leave spare. So no tenant gets over half of what others
  // leave.
  // A restore is held to no share, or a planned move could end at its stop. Nor does a module
  // take room if its `hash` is given, and the archivers have it.
  Outcome<> check_room(const GuestSpec& spec, uint64_t module_size,
                       const std::string& hash = {}) const;
  bool go_by_quorum() const { return archive::goes_by_quorum(state_.format()); }
  // Whether an archiver that answers has it for a peer. It need not have registered in this etcd.
  bool is_a_peer(const std::string& archiver) const;
  // The keys of kForgottenArchivers that have done their work. In a copy of etcd that was put back
  // much later, one would drop an archiver that had returned.
  std::vector<std::string> spent_forgettings() const;
  // Not kNone if its gateway feeds an archive, or if it is still to be given a set.
  Archiving archiving_of(const Guest& guest) const;

 private:
  std::vector<cluster::ArchiverRecord> records() const;
  void amend_new_guest(GuestSpec& spec, Assignment& assignment) const;
  // The guests whose sets have no member in etcd, as just after a rebuild.
  std::vector<const GuestSpec*> guests_of_absent_sets() const;
  bool has_room(const Set& set, const GuestSpec& spec, uint64_t module_size,
                const std::string& hash) const;
  void assign_sets(const std::map<std::string, Set>& known);
  void raise_refused_epochs();
  // The set that the guest has or is to have. Null only if there is none for its tenant.
  static const std::pair<const std::string, Set>* set_for(const std::map<std::string, Set>& sets,
                                                          const GuestSpec& spec,
                                                          const Assignment& assignment);

  const cluster::Context& context_;
  const cluster::Mirror& mirror_;
  ClusterState& state_;
  RealTime next_look_;
  std::map<ArchiverAddress, archive::HealthWatch> watches_;
};

}  // namespace tercet::controller
