// Keeps what has been withdrawn from a guest withdrawn: callers' tokens, secrets, certificates and
// origins.
//
// A backup, an earlier moment of the archive and an old etcd all hold the settings of their time.
// And going back is what follows a break-in, just after the stolen token has been replaced. So each
// change leaves a fingerprint of what it withdrew, under the guest's tenant and name, in the
// register. Only the tenant's own word puts such a setting in force again.
//
// A guest that goes on from its final backup under another name leaves a pointer in the record of
// the old one, since its earlier backups and its archive know only that.
#pragma once

#include <map>
#include <set>
#include <string>

#include "cluster/records/withdrawn_record.h"
#include "controller/past/successions.h"
#include "controller/state/cluster_state.h"

namespace tercet::controller {

class Withdrawals {
 public:
  Withdrawals(const cluster::Context& context, const cluster::Mirror& mirror, ClusterState& state,
              Register& records, Past& past, const Successions& successions);

  // Call it for every start. A restored guest gets the present token in place of a withdrawn one,
  // and loses whatever else was withdrawn. A file with a withdrawn secret is refused.
  Outcome<> bring_up_to_date(Deployment& deployment);
  // What the last restore of that guest has lost, for its caller.
  std::vector<std::string> take_left_out(const GuestSpec& spec);
  // With each record that the Register has taken.
  void follow(const std::string& key);
  // Gives the present token back to guests that an old etcd lists with a withdrawn one.
  void tick();
  // Moves the records of names that no guest has into pages. Requires: the register is open.
  void pack();

 private:
  using Prints = std::set<cluster::SettingPrint>;

  cluster::WithdrawnRecord read(const Tenant& tenant, const std::string& name) const;
  void merge_packed(const Tenant& tenant, uint64_t key, cluster::WithdrawnRecord& record) const;
  std::vector<cluster::WithdrawnRecord> read_later_names(const Tenant& tenant,
                                                         const std::string& name,
                                                         const GuestSpec& restored) const;
  cluster::WithdrawnRecord read_own_key(const std::string& key) const;
  void catch_up(const cluster::Mirror& mirror, const GuestSpec& spec);
  void note(const GuestSpec* before, const cluster::GuestRecord& after);
  void note_start(const GuestSpec& spec, const std::string& earlier_name);
  void note_move(const GuestSpec& spec);
  void note_stop(const cluster::GuestRecord& guest);
  void note_change(const GuestSpec& before, const GuestSpec& spec);
  void note_encrypted_changes();
  void withdraw_from_missing_shards(const GuestSpec& spec, const Prints& lost,
                                    const Prints& gained);
  void write(const GuestSpec& spec, const Prints& lost, const Prints& gained);
  void add(const GuestSpec& spec, const cluster::WithdrawnRecord& news);
  void prune_in_format_5(const GuestSpec& spec);
  bool is_in_use(const std::string& name) const;
  void note_unpacked(const std::string& key);
  void delete_packed(const Tenant& tenant, const std::string& name);
  void pack(const Tenant& tenant, const std::string& name);
  void drop_old_pages(const Tenant& tenant);
  Outcome<> apply(const cluster::WithdrawnRecord& record, Deployment& deployment,
                  bool keeps_origins = false) const;
  Prints prints_of(const GuestSpec& spec) const;
  cluster::SettingPrint print_of(const GuestSecret& secret) const;

  const cluster::Context& context_;
  ClusterState& state_;
  Register& register_;
  Past& past_;
  const Successions& successions_;
  std::set<std::string> unchecked_;  // Names.
  bool are_all_unchecked_ = false;
  // The records to pack, each tenant's by their newest versions. Some may be gone or in use by now.
  // It is made when the cluster first packs, since format 5 does not.
  std::optional<std::set<std::tuple<Tenant, uint64_t, std::string>>> unpacked_;
  std::map<std::string, std::vector<std::string>> left_out_;
  std::map<std::string, std::string> former_names_;  // By name, of guests that are being restored.
  // Changes of secrets that this leader could not read, for want of the guest's key.
  std::vector<std::pair<GuestSpec, GuestSpec>> encrypted_changes_;
};

}  // namespace tercet::controller
