// The words by which the management API and the commands name a guest's rules.
#pragma once

#include <string>
#include <vector>

namespace tercet::api {

// In the order of TimingRule and ReleaseRule.
inline const std::vector<std::string> kTimingRules = {"anchored", "paper", "none"};
inline const std::vector<std::string> kReleaseRules = {"at-once", "scheduled"};
inline const std::string kOldNameOfAtOnce = "second-copy";
// In the order of SlipKind.
inline const std::vector<std::string> kSlipNames = {"late-step",   "late-save",  "resumption",
                                                    "late-median", "congestion", "clock-jump",
                                                    "overflow",    "upgrade"};

}  // namespace tercet::api
