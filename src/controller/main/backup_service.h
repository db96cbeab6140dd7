// Makes backups for the management API: a few at once, with tenants taking turns.
#pragma once

#include <list>
#include <map>

#include "common/base/token_bucket.h"
#include "controller/main/admission_queue.h"
#include "controller/main/backup_job.h"
#include "node/core/transfers.h"

namespace tercet::controller {

class BackupService {
 public:
  BackupService(node::Node& node, const Controller& controller, node::Transfers& transfers);

  // Each backup tells a tenant a little of one host, and is no slip. So a tenant may make only a
  // few for each of the guests that it runs, and a guest that is deployed again gets no more. Only
  // one that begins is counted.
  bool allows_tenant(const GuestSpec& guest);
  // The caller has checked that the guest is `tenant`'s, if there is one.
  bool has_room(const AdmissionQueue::Tenant& tenant) const { return queue_.has_room(tenant, 0); }
  void back_up(const GuestSpec& guest, const AdmissionQueue::Tenant& tenant,
               Done<api::Parcel> done);

 private:
  struct Running {
    std::unique_ptr<BackupJob> job;
    std::unique_ptr<Timer> answer;
  };

  TokenBucket& allowance_of(const GuestSpec& guest);
  RealTime paid_with_one_more(const GuestSpec& guest) const;
  void start(const GuestSpec& guest, const AdmissionQueue::Tenant& tenant, Done<api::Parcel> done);
  Outcome<api::Parcel> offer(const AdmissionQueue::Tenant& tenant, Outcome<Bytes> file);

  node::Node& node_;
  const Controller& controller_;
  node::Transfers& transfers_;
  http::Client nodes_;
  AdmissionQueue queue_;
  std::map<GuestId, TokenBucket> allowances_;
  std::map<std::string, RealTime> paid_at_;  // By tenant.
  std::list<Running> running_;
};

}  // namespace tercet::controller
