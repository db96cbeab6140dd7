// The words by which the management API and the commands name a guest's rules.
#pragma once

#include <string>
#include <vector>

namespace tercet::api {

// In the order of TimingRule and ReleaseRule.
inline const std::vector<std::string> kTimingRules = {"anchored", "paper", "none"};
inline const std::vector<std::string> kReleaseRules = {"at-once", "scheduled"};
inline const std::vector<std::string> kDoneAt = {"block", "look", "exit"};
inline const std::string kOldNameOfAtOnce = "second-copy";

}  // namespace tercet::api
