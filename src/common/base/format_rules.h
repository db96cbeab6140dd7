// Where behaviour differs between formats, code asks one of these questions, and does not compare
// formats itself. When a format stops running, its questions go, with the code behind their "no".
#pragma once

#include "common/base/format.h"

namespace tercet::format_rules {

// True of the format `first`, and of all later ones.
struct Rule {
  Format first;

  constexpr bool operator()(Format format) const { return format >= first; }
};

// Entries say when outputs were held, and a guest with an open call does not count that time.
constexpr Rule marks_held_spans{Format::kFourth};
// Requests wait while a guest is near its limit of open calls or of open requests.
constexpr Rule holds_requests_near_limits{Format::kFourth};
// A guest's settings can name origins that honour idempotency keys.
constexpr Rule has_idempotent_origins{Format::kFourth};
// A former gateway lists the epochs in which it did not send a call.
constexpr Rule lists_unsent_epochs{Format::kFourth};
// No poll ends a step of an upgrade, and an upgrade has UpgradeTerms.
constexpr Rule upgrades_by_stated_steps{Format::kFourth};
// A crash is undone though the guest has taken results since the request, and it gets those again.
constexpr Rule redelivers_results{Format::kFourth};

// A request that a gateway passes on to another names the callers' token that was checked.
constexpr Rule relays_checked_token{Format::kThird};
// Nodes tell the controllers of hosts that they cannot reach, and of a leader that answers late.
constexpr Rule reports_broken_paths{Format::kFourth};
// An input's key names that token too, and gateways log the tokens that they check.
constexpr Rule logs_checked_tokens{Format::kThird};
// An input has a CallerIdentity, former tokens are in the key table, and a spec has KeyHeaders.
constexpr Rule identifies_callers{Format::kFourth};
// No idempotency key is forgotten within its lifetime. A full guest refuses new ones.
constexpr Rule keeps_keys_for_their_lifetime{Format::kFourth};
// A reply that says "nothing was done" is not recorded under its key.
constexpr Rule frees_keys{Format::kFourth};

// Hosts encrypt a replica's log and snapshots, and etcd has a new guest's environment encrypted.
constexpr Rule encrypts_at_rest{Format::kFourth};
// An assignment may name archivers, and a spec has ArchiveSettings.
constexpr Rule has_archive{Format::kFourth};
// Modules and origins are kept on hosts' disks, and etcd has only their hashes.
constexpr Rule keeps_modules_on_hosts{Format::kFourth};
// A guest's store merges sparse pages, counts its free ones, and keeps a reserve. It changes what
// commits cost, so it goes by the format of the guest's settings.
constexpr Rule manages_store_space{Format::kFourth};

}  // namespace tercet::format_rules
