// The verbs of a guest's life: deploying, upgrading, backing up, restoring and stopping it.
#pragma once

#include <memory>
#include <string>

#include "controller/main/admission.h"
#include "controller/main/admission_queue.h"
#include "controller/main/backup_service.h"
#include "controller/main/management_api.h"

namespace tercet::controller {

class GuestVerbs {
 public:
  GuestVerbs(ManagementApi& api, HouseRules rules);

  // Whether a module may be checked now. If not, this has answered.
  bool lets_in(const node::Exchange& exchange);
  // Answers a tenant only at one of the pacer's times.
  Done<GuestStatus> when_deployed(const node::Exchange& exchange, const std::string& name);

 private:
  void deploy(const node::Exchange& exchange, std::shared_ptr<const Bytes> origin = nullptr);
  // For a restore, `origin` is the upload that the exchange names.
  void check_and_deploy(const node::Exchange& exchange, std::shared_ptr<const Bytes> origin);
  void stop(const node::Exchange& exchange, const api::StopRequest& asked, bool even_if_protected);
  void back_up(const node::Exchange& exchange);
  size_t largest_upload(const node::Exchange& exchange) const;
  void upgrade(const node::Exchange& exchange);
  void check_and_upgrade(const node::Exchange& exchange, const GuestSpec& guest,
                         const std::vector<uint64_t>& past_orders);

  ManagementApi& api_;
  node::Node& node_ = api_.node();
  Controller& controller_ = api_.controller();
  const HouseRules rules_;
  AdmissionQueue admissions_;
  node::Transfers transfers_{node_.loop()};
  BackupService backups_{node_, controller_, transfers_};
};

}  // namespace tercet::controller
