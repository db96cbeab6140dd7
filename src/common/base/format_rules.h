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

// No poll ends a step of an upgrade, and an upgrade has UpgradeTerms.
constexpr Rule upgrades_by_stated_steps{Format::kFourth};
// A crash is undone though the guest has taken results since the request, and it gets those again.
constexpr Rule redelivers_results{Format::kFourth};

// A request that a gateway passes on to another names the callers' token that was checked.
constexpr Rule relays_checked_token{Format::kThird};
// Nodes tell the controllers of hosts that they cannot reach, and of a leader that answers late.
constexpr Rule reports_broken_paths{Format::kFourth};

}  // namespace tercet::format_rules
