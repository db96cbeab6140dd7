// The leader's picture of the cluster: what etcd holds, plus what is on its way there.
//
// Every change to a guest goes through here, so that its record, its hosts' replica configs and the
// placement's books change together.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "cluster/membership/mirror.h"
#include "controller/policy/observation.h"
#include "controller/state/commit_chain.h"
#include "controller/state/directory_writer.h"

namespace tercet::controller {

// A guest whose record in etcd is damaged: see Quarantine.
struct QuarantinedGuest {
  // As far as it is known. With nothing but a name, the guest is the operator's, and is protected.
  GuestSpec spec;
  std::string damage;
  std::set<HostId> hosts;               // Those for which etcd has a replica config.
  std::optional<ReplicaConfig> config;  // The newest of those that is sound.
};

class ClusterState {
 public:
  // `mirror` must hold all that earlier leaders wrote.
  ClusterState(const cluster::Context& context, const cluster::Mirror& mirror, CommitChain& chain);

  // As of now. It refers to this object, and so shows later changes too.
  Observation observe(const Health& health) const;

  const std::map<GuestId, Guest>& guests() const { return guests_; }
  const std::map<std::string, GuestId>& names() const { return names_; }
  size_t guests_of(const Tenant& tenant) const;
  std::vector<const Guest*> list_guests_of(const Tenant& tenant) const;
  const std::set<GuestId>& with_forgotten_seats() const { return with_forgotten_seats_; }
  const std::set<GuestId>& without_env_keys() const { return without_env_keys_; }
  const Guest* find(GuestId id) const;
  const Guest* find(const std::string& name) const;
  // By name. None of these is among guests().
  const std::map<std::string, QuarantinedGuest>& quarantined() const { return quarantined_; }
  // Takes up a guest that it does not have, as etcd has it: sound, damaged or absent.
  void load(const cluster::Mirror& mirror, const std::string& name);
  // Reserves its name and its hosts, in place of any that it had.
  void quarantine(QuarantinedGuest guest);
  void end_quarantine(const std::string& name);
  void delete_quarantined(const std::string& name);
  // Its record and its spec, unchanged.
  void write_again(GuestId id);
  // The guests whose specs name it: as a module, or as an origin or a key, needed or not.
  const std::set<GuestId>& guests_naming(const std::string& hash) const;

  const Guest& add(GuestSpec spec, Assignment assignment, std::optional<GatewayId> chosen_gateway,
                   bool chosen_hosts);
  // A guest that an earlier etcd knew, or that is quarantined.
  void revive(cluster::GuestRecord record);
  // `amend` is given each guest that those two are about to list.
  void on_new_guest(std::function<void(GuestSpec&, Assignment&)> amend) {
    amend_new_guest_ = std::move(amend);
  }
  // `note` may amend the step that writes a guest's settings. `before` is null for a new guest.
  using OnNewSettings = std::function<void(const GuestSpec* before, const cluster::GuestRecord&)>;
  void on_new_settings(OnNewSettings note) { note_new_settings_ = std::move(note); }
  // Likewise for the step that removes a guest.
  using OnRemoval = std::function<void(const cluster::GuestRecord&)>;
  void on_removal(OnRemoval note) { note_removal_.push_back(std::move(note)); }
  // True if that is the key of the guest's environment, and it lacked it.
  bool take_env_key(GuestId id, ByteView key);
  void choose_gateway(GuestId id, const GatewayId& gateway);
  // Gives `assignment` the next version. A learner takes the place of any standby, and if it is on
  // the same host as that or the reserve it keeps that replica. With no learner, the reserve
  // becomes the standby. This also sets its next_zone_mates.
  void reassign(GuestId id, Assignment assignment);
  // Only if it is of the guest's present epoch, and from the gateway that has that.
  void note_saved(uint64_t gateway_incarnation, GuestId id, const SavedMark& saved);
  void hand_over(GuestId id, const GatewayId& gateway, const Takeover& takeover);
  // For a record whose spec has changed. Hosts and the gateway are told. `token` is the text of a
  // callers' token that came with the change.
  void revise(cluster::GuestRecord record, Assignment assignment, ByteView token = {});
  // Empties the guest's queue of callers' tokens, if its gateway reports that the log has them.
  void forget_saved_tokens(GuestId id);
  // Either way the guest begins a new epoch.
  void set_suspended(GuestId id, bool suspended);
  // Begins a lineage that supersedes its own, and any other with up to `earlier` forced recoveries:
  // those that were forced under another copy of etcd count too.
  void force_recovery(GuestId id, uint64_t earlier);
  // Begins an epoch that no gateway process owns. The guest is given to none until the fence is
  // lifted.
  void fence(GuestId id);
  // For a guest that an earlier leader has fenced. No gateway will report its debts, but the fence
  // has noted them.
  void keep_fenced(GuestId id) {
    Guest& guest = guests_.at(id);
    guest.is_being_stopped = true;
    const Takeover& noted = guest.assignment().takeover;
    guest.ladder = {.slips = noted.slips,
                    .paid_at = context_.loop.now() + noted.slip_debt,
                    .leak_paid_at = context_.loop.now() + noted.leak_debt};
  }
  void lift_fence(GuestId id) { guests_.at(id).is_being_stopped = false; }
  void remove(GuestId id);
  // Its hosts keep their replicas, and do not serve them.
  void unlist(GuestId id);
  // For a host on which the guest is not placed.
  void write_tombstone(const HostId& host, const Tombstone& tombstone);
  // False if the report is out of date.
  bool take(const GuestReport& report, RealTime made_at);

  const std::map<HostId, cluster::HostRecord>& hosts() const { return hosts_; }
  Member member_on(const HostId& host) const;
  // For a seat whose host may have no record.
  Member member_on_or_nowhere(const HostId& host) const;
  // An empty record for a host that has none.
  void set_host(const HostId& host, std::optional<cluster::HostRecord> record, bool up);
  bool is_draining(const HostId& host) const { return draining_.contains(host); }
  bool is_drained_by_roll(const HostId& host) const {
    return is_draining(host) && rolled_.contains(host);
  }
  void set_draining(const HostId& host, bool draining, bool up, bool by_roll = false);
  void forget_host(const HostId& host);
  // Its disk is this cluster's, even if this etcd has never heard of it.
  void vouch_for(const HostId& host);
  // Has the host write its report of kept replicas again.
  void ask_for_kept_report(const HostId& host);
  // Gives a forgotten seat its replica config again.
  void reinstate(GuestId id, const HostId& seat);

  const std::map<GatewayId, cluster::GatewayRecord>& gateways() const { return gateways_; }
  // An empty record for a gateway that has none.
  void set_gateway(const GatewayId& id, std::optional<cluster::GatewayRecord> record);
  // `assignment` in its next epoch, on that gateway.
  Assignment handed_to(const GatewayId& gateway, Assignment assignment) const;

  Format format() const { return format_; }
  void set_format(Format format);

  DirectoryWriter& directory() { return directory_; }
  placement::Fleet& fleet() { return fleet_; }
  const placement::Fleet& fleet() const { return fleet_; }
  std::vector<GuestId> guests_on(const HostId& host) const { return fleet_.guests_on(host); }

 private:
  cluster::GuestRecord take_out(GuestId id);
  void load_sound(cluster::GuestRecord record);
  void reserve_hosts(const QuarantinedGuest& guest, bool is_reserved);
  Guest& admit(cluster::GuestRecord record);
  void advance(Guest& guest, cluster::GuestRecord record, Assignment assignment,
               const Takeover& takeover = {});
  uint64_t draw_nonce() const;
  void index_modules(const GuestSpec& spec, bool is_listed);
  void enter(const Guest& guest);
  void withdraw(const Guest& guest);
  void rewrite(Guest& guest, cluster::GuestRecord record);
  void write(const cluster::GuestRecord* before, cluster::GuestRecord* after);
  void append(const std::string& name, const cluster::GuestRecord* before,
              const cluster::GuestRecord* after, std::vector<Store::Write> writes);
  void sample_rate(Guest& guest);

  const cluster::Context& context_;
  const cluster::Mirror& mirror_;
  CommitChain& chain_;
  DirectoryWriter directory_;
  Format format_;
  std::function<void(GuestSpec&, Assignment&)> amend_new_guest_ = [](auto&, auto&) {};
  OnNewSettings note_new_settings_ = [](auto*, auto&) {};
  std::vector<OnRemoval> note_removal_;
  std::map<GuestId, Guest> guests_;
  std::map<std::string, GuestId> names_;
  std::map<Tenant, std::set<GuestId>> by_tenant_;
  // Of stopped guests. Each passes to the tenant's next, or a new deployment would be rid of it.
  std::multimap<Tenant, Guest::Precaution> left_precautions_;
  std::set<GuestId> with_forgotten_seats_;
  std::set<GuestId> without_env_keys_;
  std::map<std::string, QuarantinedGuest> quarantined_;
  std::map<HostId, cluster::HostRecord> hosts_;
  std::set<HostId> draining_;
  std::set<HostId> rolled_;  // Their last drain was a roll's.
  std::map<GatewayId, cluster::GatewayRecord> gateways_;
  std::map<GatewayId, GatewayLoad> loads_;
  std::map<std::string, std::set<GuestId>> module_users_;
  placement::Fleet fleet_;
};

}  // namespace tercet::controller
