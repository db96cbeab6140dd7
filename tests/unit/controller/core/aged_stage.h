// A Stage with three real archivers, whose register can be filled as days of churn would fill it.
#pragma once

#include "archiver/core/archiver.h"
#include "controller/policy/guest.h"
#include "unit/controller/core/stage.h"

namespace tercet::controller {

class AgedStage : public Stage {
 protected:
  struct Keeper : Node {
    using Node::Node;
    std::unique_ptr<archive::Archiver> archiver;
  };

  // Before any controller runs. Each tenant gets the pages that so many stops leave.
  void fill_register(int tenants, size_t stops_of_each);
  void start_archivers();
  void start_archiver(const std::string& id);
  void kill_archiver(const std::string& id);
  // Until the leader has claimed the register, and each archiver that runs has the same as etcd.
  void await_register();
  void change_leader();

  static GuestSpec spec_of(const std::string& name, const Tenant& tenant,
                           const std::string& token = {});
  Outcome<GuestStatus> start(Deployment deployment);
  // As the tenant. Empty if it starts.
  std::string refusal_of(const GuestSpec& spec);
  GuestId start_and_stop(const GuestSpec& spec, const std::string& final_state = {});
  // Each with a name and a token of its own.
  void churn(int guests, const Tenant& tenant);
  size_t bytes_under(const std::string& prefix);

  std::map<std::string, sim::FakeDisk> disks;
  std::map<std::string, Keeper> archivers;

 private:
  int churned_ = 0;
};

}  // namespace tercet::controller
