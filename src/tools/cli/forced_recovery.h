// What follows when `tercet recover --force` or `tercet rebuild --force` has forced a guest on.
//
// Its gateway compares the seats with the archive, and serves only if they reach its head. If they
// end before it, the guest is restored from the archive. If the archive has no head, or cannot be
// replayed, nothing shows which calls the seats lack, so their state starts a fork. The guest takes
// no request in between, and the command may be repeated at any step.
#pragma once

#include "tools/client/cluster.h"

namespace tercet::cli {

// Whether an earlier command has forced the guest on, and left the rest undone.
bool is_amid_forced_recovery(const api::GuestView& guest);

// Returns what has become of the guest, in words.
Result<std::string> finish_forced_recovery(const client::Cluster& cluster, const std::string& name);

}  // namespace tercet::cli
