#include "controller/main/backup_service.h"

namespace tercet::controller {
namespace {

using Kind = Refusal::Kind;

constexpr Duration kTenantsInterval = 1min;
constexpr uint32_t kTenantsBurst = 10;

// How long a backup took tells of a host's load, so a tenant learns only its power of two.
Duration as_told_to_a_tenant(Duration taken) {
  Duration told = 2s;
  while (told < taken) told *= 2;
  return told;
}

}  // namespace

BackupService::BackupService(node::Node& node, const Controller& controller,
                             node::Transfers& transfers)
    : node_(node),
      controller_(controller),
      transfers_(transfers),
      nodes_(node.loop(),
             {.tls = node.client_tls(), .connections = 2 * AdmissionQueue::kMaxRunning}) {}

bool BackupService::allows_tenant(const GuestSpec& guest) {
  const RealTime now = node_.loop().now();
  std::erase_if(allowances_, [&](const auto& entry) { return entry.second.is_full(now); });
  std::erase_if(paid_at_, [&](const auto& entry) { return entry.second <= now; });
  TokenBucket trial = allowance_of(guest);
  return paid_with_one_more(guest) <= now + kTenantsBurst * kTenantsInterval && trial.take(now);
}

TokenBucket& BackupService::allowance_of(const GuestSpec& guest) {
  return allowances_.try_emplace(guest.id, kTenantsInterval, kTenantsBurst).first->second;
}

RealTime BackupService::paid_with_one_more(const GuestSpec& guest) const {
  // The first of a tenant's quotas is that of guests.
  const auto uses = controller_.quota_of(guest.tenant);
  const auto guests = static_cast<int64_t>(uses ? uses->front().used.value_or(0) : 0);
  const auto owed = paid_at_.find(guest.tenant);
  const RealTime paid_at = owed == paid_at_.end() ? node_.loop().now() : owed->second;
  return paid_at + kTenantsInterval / std::max<int64_t>(guests, 1);
}

void BackupService::back_up(const GuestSpec& guest, const AdmissionQueue::Tenant& tenant,
                            Done<api::Parcel> done) {
  // Others may have taken the room, or the rest of the ration, since the caller asked.
  if (!queue_.has_room(tenant, 0) || (tenant && !allows_tenant(guest)))
    return done(refuse(Kind::kNotYet, "too many backups at once: try again"));
  if (tenant) {
    allowance_of(guest).take(node_.loop().now());
    paid_at_[guest.tenant] = paid_with_one_more(guest);
  }
  queue_.add(tenant, 0, [this, guest, tenant, done] { start(guest, tenant, done); });
}

void BackupService::start(const GuestSpec& guest, const AdmissionQueue::Tenant& tenant,
                          Done<api::Parcel> done) {
  const auto running = running_.emplace(running_.end());
  const RealTime began = node_.loop().now();
  const auto on_file = [=, this](Outcome<Bytes> file) {
    running->answer = node_.loop().make_timer([=, this, parcel = offer(tenant, std::move(file))] {
      done(parcel);
      queue_.finish(tenant);
      running_.erase(running);
    });
    running->answer->set(tenant ? began + as_told_to_a_tenant(node_.loop().now() - began) : began);
    running->job.reset();
  };
  running->job = std::make_unique<BackupJob>(node_, controller_, nodes_, guest, on_file);
}

Outcome<api::Parcel> BackupService::offer(const AdmissionQueue::Tenant& tenant,
                                          Outcome<Bytes> file) {
  TERCET_TRY(file);
  if (auto parcel = transfers_.offer(tenant, std::move(*file))) return *parcel;
  return refuse(Kind::kNotYet, "too many backups wait to be downloaded: try again");
}

}  // namespace tercet::controller
