// From the body of a request to deploy, which may be hostile, to what the controller is asked.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cluster/api/requests.h"
#include "controller/state/requests.h"

namespace tercet::controller {

// What the operator has laid down for all deployments.
struct HouseRules {
  std::vector<std::string> tenant_calls;    // The origins that tenants' guests may be allowed.
  std::vector<std::string> tenant_domains;  // See check_tenant_has().
  Timing timing;                            // Unless the operator gives a guest its own.
  Bytes seal_key;                           // See cluster::decrypt_from_backup().
};

struct Applicant {
  std::optional<std::string> tenant;  // Empty for the operator.
  HouseRules rules;
  std::vector<QuotaUse> quota;  // A tenant's, for a restore.
};

Result<GuestSpec> make_spec(const api::DeployRequest& asked, const Timing& usual);

// Fails unless guests can run with the result.
Result<Timing> paced(Timing timing, const api::Pacing& pacing);

// Waits for a child process to try the module, so call it off the loop.
// For a restore, `origin` is the state that the backup holds.
Outcome<Deployment> admit(ByteView body, const Applicant& applicant,
                          std::shared_ptr<const Bytes> origin = nullptr);
// The same for an upgrade of this guest, which the applicant may manage. `past_orders` are as
// Controller::past_upgrade_orders() gave them with `guest`.
Outcome<UpgradeOrder> admit_upgrade(ByteView body, const Applicant& applicant,
                                    const GuestSpec& guest,
                                    const std::vector<uint64_t>& past_orders);

}  // namespace tercet::controller
