// The part of a deployment or an upgrade that says whom a guest may call, and how.
#pragma once

#include "cluster/api/requests.h"
#include "common/base/result.h"

namespace tercet::controller {

// Requires: `next` has its new `allowed_calls`. Drops what was for origins that it has no longer.
// Settings that are too long are refused before any work is done on them.
Result<> change_partners(const api::PartnerChanges& asked, Revision& next);
Result<> change_partners(const api::PartnerChanges& asked, GuestSpec& spec);

// Fails unless `rules`, which are the operator's, let a tenant allow each of `origins` that is not
// `granted` already. Adds to `calls.public_only` those that only a class with any host covers.
Result<> allow_for_tenant(const std::vector<std::string>& origins,
                          const std::vector<std::string>& granted,
                          const std::vector<std::string>& rules, CallSettings& calls);

// Gives a restored guest those of its backup's secrets that `asked` does not replace or unset.
Result<> restore_partners(const api::Provenance& backup, const api::PartnerChanges& asked,
                          ByteView cluster_key, GuestSpec& spec);

// A misspelt name would leave a leaked secret in force. `labels` are of those that the guest has.
// Requires: change_partners() has accepted `asked`, for the origins `allowed`.
Result<> check_unset_are_held(const api::PartnerChanges& asked,
                              const std::vector<std::string>& labels,
                              const std::vector<std::string>& allowed);

}  // namespace tercet::controller
